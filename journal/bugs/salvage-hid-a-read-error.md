# Salvage called an unreadable file no database

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** While every read gave `EIO`, salvage said that the file held no page.

**Cause.** It dropped each read error as damage.

**Fix.** If it finds no page, it reports the error that the header gave.

**Test.** Only the tester's script.

**Cost.** None.

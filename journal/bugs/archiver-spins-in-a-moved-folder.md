# An archiver spun for ever if its folder was moved during a write

**Found by** a model, when `Archivers.BeginAgainInAPlaceThatWasEmptied` failed once under load.

**How it showed.** The archiver logged nothing, and archived nothing more.

**Cause.** It renamed the new head within the folder that it had open, but looked for the old head by its path. The name was taken, and nothing was there to replace, so it kept trying.

**Fix.** Both use the open folder.

**Test.** `Archive.InAFolderThatIsMovedAwayAWriteStillEnds`, which hangs without the fix.

**Cost.** None.

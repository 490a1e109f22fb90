# Pruning left the partial files of killed archivers' notes

**Found by** a model, before release 0.7.3.

**What happened, by the code.** An archiver that was killed as it stored a reading left a small partial file under `clock/` for good. So it did under `database/`, `reign/` and `yield/`.

**Cause.** Pruning looked only in the catalogue's folders and in `hold/`.

**Fix.** It lists those four too.

**Test.** `Pruning.RemovesAnUnfinishedBaseOnlyOnceItsHoldHasLapsed`, seen to fail without the fix.

**Cost.** Four more listings for each pruning.

# A power cut could bring back an empty log for good

**Found by** the simulator, with seed 1090038522 at commit 94baca68.

**Cause.** Paused removers had driven an empty log to its third name. The next session removed it with no sync, since it held nothing, and recorded the first name again. A power cut undid the removal. Closers look only
one name past the recorded one, so the file stayed.

**Fix.** A first opener syncs the directory before it records an earlier name.

**Test.** `sim.regression.APowerCutBringsBackNoForgottenLog`.

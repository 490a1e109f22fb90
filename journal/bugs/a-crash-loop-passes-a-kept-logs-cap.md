# A crash loop took a kept log past its cap

**Found by** the simulator, with the focus `archive` and seed 561 at commit 0de57e7e.

**Cause.** Each session needs a new generation, even for a checkpoint's record. So a first opener that finds the log full checkpoints alone, names its roots in the header, and closes the file.
A log that is kept for standbys or an archive must not be closed, and so got no such checkpoint at all.

**Fix.** The first opener makes the same checkpoint there, as far as commits are confirmed, and leaves the file in use. A recovery now takes its horizon from the root if that is higher than the log's.
So the session's first generation names the new horizon, and the older ones count as kept log, which has its own limit.

**Test.** `sim.regression.ACrashLoopStaysUnderTheCapOfAKeptLog`. Its scenario catches the old code at its first seed.

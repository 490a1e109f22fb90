# A crashed copy that was put back at once confirmed a ticket

**Found by** a fixer, which is a model, in trying to break [the skips](skips-do-not-always-keep-histories-apart.md). A crashed database was copied and used once more, and the copy was written over the files within half a second.
It then confirmed the ticket of that use. An increment on a backup from that use took its base for its own.

**Cause.** A recovery skips to the end of the clock's current lap. A second recovery of the same state within that lap gets the same positions.

**Fix.** No position is given out as a ticket or a backup's until that lap has ended, so any later recovery takes a later one. The session's records already bear that time, and each handle reads it when it opens.
Nothing new is written, and the wait holds no lock.

**Cost.** After a recovery, deferred commits and backups wait a quarter of a second on average, and at most a second. Opens, reads and other commits do not. Each deferred commit tests one more word of its handle.

**What failed.** A first version spared positions from before the session. But an earlier session in the same lap may have made them.

**Left.** The wait ends with the call's timeout, so a shorter one keeps the bug: `operator/short-timeout-lets-a-crashed-copy-confirm-a-ticket`. To wait longer would break the promise about timeouts.
To give `busy` would stop a job that never closes for good, since each of its runs is a recovery.

**Tests.** `History.ACrashedCopyThatIsPutBackAtOnce*`, which both fail without the wait.

**Left at first, and gone with that wait** (`everyday/wait-for-the-clock-ignores-ctrl-c`), found by a tester (a model). `Outcomes::await_clock` never asks `Options::interrupted`. To end the wait early would give out the ticket that it guards, and it lasts under a second, so no fix was built.

# Openers that waited for a lock or an upgrade polled

**Found by** a model that listed [every loop that waits](../every-wait.md).

**How it showed.** An opener looked every 5 ms, with several calls on the file's locks, for as long as another program had the file locked or another process was upgrading it. The turnstile thins neither wait, so a crowd took the upgrade's cores. This was seen by counting looks, and no crowd was timed.

**Fix.** Those naps grow to an eighth of the wait, and so do those of an opener that waits for its host's relay. A wait of 2 s makes about 50 looks, where it made 400. The looks that lead to a refusal keep their pace, since their number is what proves that the other handle is no dead process's.

**A wrong step.** At first the naps between knocks at the door grew too. The simulator then found an open from another container that gave `busy` with no fault to excuse it, so those stay short.

**Cost.** An opener may go on up to 0.1 s after the lock has gone, or 0.4 s after the relay has come.

**Tests.** `Turnstiles.AnOpenerBehindAnotherProgramsLockLooksEverMoreSeldom` and `AnyUpgrade.AnOpenerThatWaitsForItLooksEverMoreSeldom`. The wait for the relay has no such count.

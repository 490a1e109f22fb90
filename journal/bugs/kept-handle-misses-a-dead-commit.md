# A handle that was kept missed a dead process's commit

**The problem.** A supervisor reaped a worker that was killed in its sync, and read "not billed". A second later the commit appeared. Billing again on that answer bills twice.

| option | verdict |
|---|---|
| Every snapshot waits for all that is ordered | Under load that is a flush for each read |
| Test the lock of each owner of a pending commit | System calls in each read. And a dead process's locks can outlast `waitpid` |
| A robust futex for each writing handle, on a thread of its own | The kernel marks it before `waitpid` returns. But 4,096 handles would need 4,096 more threads |
| The same on the tender's thread, which every handle has | Taken |

The futexes lie in one array that changes only as handles come and go, so a snapshot reads it from its own cache. With over 64 it first looks whether anything is unflushed.
In an `-O1` build on a busy machine, an empty snapshot took 128 ns beside one handle and 228 ns beside 48; a scan with a branch for each seat took 425 ns.
A cut futex only makes readers wait for that handle's last commit. A handle with no thread, or whose sandbox refuses the futex, always counts as dead in that way, since its lock can outlast `waitpid` (`Outcome.AKeptHandleNoticesADeathWithNoLifelineBeforeItsLocksGo`).

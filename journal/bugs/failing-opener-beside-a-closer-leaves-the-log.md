# An open that failed beside the last closer left the log

**Found by** the simulator, once in 580,000 runs. It has not been shown on the real system.

**Cause.** The closer locked `-shm`, and could not lock the log, which an opener held. The opener was interrupted, could not lock `-shm`, and left the log since `-shm` still named a session with it. The closer then removed only `-shm`.
That rule came with the fix that keeps the log while a dying process keeps its session joinable, whose bug was worse.

**Fix.** A closer that is about to remove `-shm` alone first ends the session in it, which it did anyway, and then judges both files afresh. An opener that looked before that has already let go of the log, and one that looks later takes the log itself.
The closer holds `-shm` exclusively throughout, so a pause there is one more in the few calls for which openers wait. If it dies there, the files stay as after a crash of a closed database.

**Cost.** About ten system calls, only for a closer that found `-shm` free and the log held.

**Test.** `LastClose.RemovesTheLogOfAnOpenerThatGivesUpMeanwhile`. Seed 8500233740 of the simulator showed it, and passes.

# An open that failed beside the last closer left the log

**Found by** the simulator, once in 580,000 runs. It has not been shown on the real system, and is open.

**Cause.** The closer locked `-shm`, and could not lock the log, which an opener held. The opener was interrupted, could not lock `-shm`, and left the log since `-shm` still named a session with it. The closer then removed only `-shm`.
That rule came with the fix that keeps the log while a dying process keeps its session joinable, whose bug was worse.

**What to try.** No fix was built. A closer that has ended the session in `-shm` could try the log's lock once more.

**Test.** `core/failing-opener-beside-a-closer-leaves-the-log`, which replays the seed.

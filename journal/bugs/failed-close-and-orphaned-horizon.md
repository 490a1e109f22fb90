# Two faults that each showed once in 400,000 simulated runs

Both were in 0.4.0, and 440,000 earlier runs had shown neither.

## A close that failed to flush left its commit to appear later

Seed 523437862 at 6fb5aaae. A handle deferred a commit, its close failed to flush that, and the process died. A handle that was already open then took two snapshots without the commit, and a later flush made it appear.
A program that had looked for the commit would have done its work twice.

A closing handle passes on its unflushed commits in two steps: its lanes note them as they give up their slots, and then its death watch publishes the note. The close gave up the idle lanes by a call, which an error skipped.
They then went with the other members, and so after the death watch. The members' order now does what the call did, on every path. The test is `Outcome.EveryHandleSeesTheCommitOfACloseThatFailedToFlushIt`.

## A recovery mended less than the next one needed

Seed 523023534 at 077b345e. A power cut tore a flush before the segment that it had opened. That orphan's header was the only one to name the newest horizon. The recovery began at that horizon, and mended the copies from there on.
The session then wrote over the orphan and was cut too, so the next recovery began at an earlier horizon. There one copy had rotted before the first recovery and the other after it, and the database did not open.

The recovery already knew that it must *keep* the segments from the earlier horizon. It now uses the same position for keeping and for mending. A scenario that aimed at the case hit it in only 4 of 1,500 seeds, so the test
builds the log by hand: `LogTwin.ARecoveryMendsWhatLiesBelowAHorizonThatOnlyAnOrphanNames`. Its first two versions passed without the fix, because both horizons lay in one segment.

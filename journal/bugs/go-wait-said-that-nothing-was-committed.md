# Go's Wait said that nothing was committed

**Found by** an independent tester (a model). With a context that had ended since `UpdateDeferred`, `Wait` gave `ErrInterrupted`. A program that tried again committed twice.

**Cause.** Every call looked at its context first, and answered without the library.

**Fix.** `Wait` always asks the library, which gives success or `ErrOutcomeUnknown`.

**Cost.** None.

**Tests.** `TestAWaitNeverSaysThatNothingWasCommitted`.

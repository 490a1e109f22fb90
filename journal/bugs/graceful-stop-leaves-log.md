# A service that was stopping interrupted its own last close

Script: `graceful-stop-leaves-log`. A model found it, in a trial of a new user's work.

**How it showed.** With `Options::interrupted` tied to a SIGTERM flag, the destructor left the log, and a copy of the main file was refused.

**Cause.** The flag was still set during the close, so the last checkpoint ended after one step.

**Fix.** The last closer asks once before it starts. If the answer is already yes, only the timeout ends its checkpoint. So a stop may now take that long.

**Test.** `LastClose.IgnoresAnInterruptionFromBeforeItBegan`. `PagerTest.ACloseThatIsOutOfTimeOrInterruptedLeavesTheLogAndLosesNothing` now interrupts once the close has begun.

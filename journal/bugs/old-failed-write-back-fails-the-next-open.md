# An old failure of the disk refused the next open

Found by a tester, who is a model.

**How it showed.** A service was killed, the disk briefly refused the kernel's write-back, and the next start failed on a sound disk.

**Cause.** Linux tells a new description's first sync of a failure that nobody has heard of. Recovery took that for a failure of its own write.

**Fix.** Recovery writes the marks and the log's tail a second time after a failed sync (`log/rewrite.h`). A second sync alone would prove nothing, since the pages are
then clean.

**What failed.** An opener that gets `io` while it empties the log could often still read. Letting it go on was tried and undone: in the scenario `failed-emptying`, each
such session took a segment of the reserve, and the log passed its cap.

**Test.** `OldFailure.OfTheMainFileOrTheLogDoesNotFailARecovery`.

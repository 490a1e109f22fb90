# An old failure of the disk refused the next open

Found by a tester, who is a model.

**How it showed.** A service was killed, the disk briefly refused the kernel's write-back, and the next start failed on a sound disk.

**Cause.** Linux tells a new description's first sync of a failure that nobody has heard of. Recovery took that for a failure of its own write.

**Fix.** Recovery writes the marks and the log's tail a second time after a failed sync (`log/rewrite.h`). A second sync alone would prove nothing, since the pages are
then clean. Likewise, an opener that cannot empty the log for a bad sector now goes on without.

**Tests.** `OldFailure.OfTheMainFileOrTheLogDoesNotFailARecovery` and `Damaged.AMapThatCannotBeReadDoesNotRefuseAnOpenThatWouldEmptyTheLog`.

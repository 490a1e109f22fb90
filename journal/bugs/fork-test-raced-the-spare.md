# A test of the fork raced the spare

`LostEtcd.AForkHasTheCommitsThatWereStoredAndNotKnownToBeConfirmed` failed once under `scripts/shake`, with `not_primary`.

**Cause.** The test killed both standbys, and then wrote on a primary whose record etcd had lost. By the logs, that primary's spare had made no link yet, so it rightly ended its run at once.

**Fix.** The test pauses the standbys, puts its commit in doubt, and only then kills them. It checks the same.

# An increment lacked commits after a host left its cluster

**Found by** a reviewer (a model): `seams/increment-after-leave-lacks-commits`. One host was backed up while lone. Another followed it, took over and left. Its increment on that backup restored an old row, and nothing failed.

**Cause.** The list of epochs is replicated, with the first host's positions in it. The second host compared those with the stamps of its own pages.

**Fix.** A token from before a cluster's epoch, or from before a gap in the list, asks for every page.

**Cost.** One increment of full size.

**Test.** `BackupOrder.AnIncrementOnAnotherHostsBackupFromBeforeTheClusterHasEveryCommit`.

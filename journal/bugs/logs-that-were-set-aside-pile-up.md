# Logs that were set aside piled up, and kept erased rows unannounced

**Found by** a tester (a model): `everyday/swapped-database-logs-pile-up`. Each database that was renamed over an open one left a log of full size.

**Cause.** Such a log may hold the only copy of some commits, so it is never deleted. Most of it is zeros that were written ahead.

**Fix.** If nobody else holds it, those zeros become holes, under a lock that keeps out anyone who puts it back. Its bytes and its length stay. `wharf compact` names such files.
One that is still in use when it is set aside keeps its space.

**Tests.** `Whereabouts.ALogThatIsSetAsideKeepsItsCommitsButNotItsEmptySpace`, `command.maintenance`.

**Purged rows stay in them** (`everyday/deleted-cache-stays-in-logs`), and no opener can safely do better. `rm data.mdb` and `mv data.mdb` to another disk leave the same directory: the inode is freed either way, and
nothing in the log says where its main file went. After the move, those rows are confirmed commits with no other copy. A checkpoint at exit would not help, since the log names the roots. Closing at exit would, but
the program's other threads and later exit handlers may still use the environment, as LMDB allows.

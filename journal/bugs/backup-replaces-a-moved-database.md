# A paused backup destroyed a database that was moved onto its target

**Found by** a tester (a model): `suspected/backup-replaces-a-database-moved-onto-its-target`, for a backup and for a restore.

**Cause.** A rename replaces whatever has the name, however long ago that was judged.

**Fix.** `PendingFile` exchanges the two names, looks at what came back, and undoes the exchange unless that is the file which it judged. A restore keeps openers out of its new file until then.

**What is left.** Network and FUSE file systems still get a plain rename. A process that is killed between the two exchanges leaves the moved file as `NAME.wharf-partial`, which the next output of that name removes.

**Cost.** Four system calls for each file that is replaced.

**Test.** `BackupOrder.ADatabaseThatGetsTheTargetsNameAtTheLastMomentIsKept`. The simulator's directory can exchange names too.

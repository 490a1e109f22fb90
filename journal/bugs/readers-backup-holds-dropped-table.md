# A backup that could not commit held dropped rows

**Found by** testers (models): `admitted/readers-backup-holds-dropped-table`, `admitted/full-disk-backup-holds-dropped-table`, `operator/backup-beside-exclusive-holds-dropped-rows`.
After a drop whose process was killed, about half of the table's values were in a later backup.

**Cause.** The rows stay in use until cleanup frees them, and cleanup is a commit. A reader, a full disk or an exclusive transaction prevented that, and the backup went on.

**Fix.** `TidyPages` runs the engine's own drain and freeing on private copies of the snapshot's pages, and the backup stores the result. It also frees the finished trees of a transaction that
is not published yet, which may never be. No second piece of code decides which rows are dead, and the catalogue agrees with the pages.

| other way | why not |
|---|---|
| refuse the backup | it is needed most when the database cannot be written |
| leave the trees out | the catalogue still leads to them |
| blank the rows in the copy | under a layer set, dead and live rows share leaves, and a mistake blanks live ones |

**Cost.** The next increment stores every page, since this backup has pages that the database never had. So the commit is still tried first. Freeing takes little memory, but draining copies each
leaf that it changes. It used to stop at 1 GiB, and the rows under what was left of that layer set were in the backup. Such copies now go to a file with no name, which takes room beside the backup.
If there is none, the backup fails before its first byte and names the cause. That denies nobody a backup, since a stream can be given another `TMPDIR`. With no limit on memory, the system might kill the backup.

A read error in that work fails the backup. If it were passed over, one that had gone by the time of the copying would leave erased rows in it, as a tester (a model) showed.

**Tests.** `BackupWithNoCommit.*`, `StuckLayer.FailsABackup...`, and the planted bug `increment_builds_on_private_pages`.

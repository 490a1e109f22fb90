# A paused backup destroyed a database that was moved onto its target

**Found by** a tester (a model): `suspected/backup-replaces-a-database-moved-onto-its-target`, for a backup and for a restore.

**Cause.** A rename replaces whatever has the name, however long ago that was judged.

**Fix.** `PendingFile` exchanges the two names, looks at what came back, and undoes the exchange unless that is the file which it judged. A restore keeps openers out of its new file until then.

A process that was killed between the two exchanges left the moved file as `NAME.wharf-partial`, which the next output of that name removed.
Since 0.9 the exchange goes through `NAME.MARKS.wharf-aside`, whose marks are those of the new and the judged file. Any other file of that name is never removed.

**What is left.** Network and FUSE file systems get a plain rename, as `operator/backup-on-a-share-replaces-a-moved-file` shows. bindfs was tried, and refuses an exchange.
A hard link before the rename only moves the gap. Renaming the old file away first would close it, but a kill or a reader would then find no backup under that name, which is far likelier than this race.
A tester, which is a model, pointed out that an open could refuse to create a database while the old file lies aside. That would turn the loss into a stop, on shares that have links. It was not built, since every replacement there would still leave the name free for a moment.

**Cost.** Five system calls for each file that is replaced.

**Test.** `BackupOrder.ADatabaseThatGetsTheTargetsNameAtTheLastMomentIsKept`, and `BackupOrder.OneThatIsKilledAfterItsExchange…`, which was seen to fail without the second fix. The simulator's directory can exchange names too.

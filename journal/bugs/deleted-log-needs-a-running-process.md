# A deleted log was saved only by a process that went on running

**Found by** models, from [an earlier fix's](deleted-log-loses-idle-commits.md) own limits: `admitted/log-deleted-just-before-a-crash` and `suspected/deleted-log-is-not-saved-for-good`.

**How it showed.** `DB-commits` was deleted, and the processes were killed. All 20 confirmed commits were lost if the kill came at once, if all were paused, or if the disk was full.

**Cause.** The only cure was a copy, which takes a running thread, time and room.

**Fix.** A first opener makes a hard link to the log, `DB.wharf-link`. A running handle, or else the next recovery, links the first name again.
A recovery takes the link only if it is the log's one remaining name. Otherwise the log may have been moved away with its main file, and two databases would write to it.

[An earlier look](../losses-that-stay.md#a-deleted-log) saw only two kinds of name: one that goes with the log, and a hidden one that outlives a deleted database. This one is between them. `rm DB-*` and `rm *-commits` miss it, `rm DB*` takes it, and `ls` shows it.

**Cost.** One more file name, and a link and an unlink for each session. A copier that knows no hard links copies the log twice.

**What is left.** If both names are deleted, or the file system has no hard links, the copy is still the only cure, with its limits. Whoever deletes a crashed database's files one by one can leave the link, and its rows, until a new database has that name.
The simulator's file system has no hard links, so it does not try this.

**Tests.** `LogLink.*`. Tests of a missing log now delete both names.

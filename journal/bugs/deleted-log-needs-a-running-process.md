# A deleted log is saved only by a process that goes on running

This is open. A fix was built, and taken out before any release had it.

**Found by** models, from [an earlier fix's](deleted-log-loses-idle-commits.md) own limits: `admitted/log-deleted-just-before-a-crash` and `suspected/deleted-log-is-not-saved-for-good`.

**How it shows.** `DB-commits` is deleted, and the processes are killed. All 20 confirmed commits are lost if the kill comes at once, if all were paused, or if the disk is full. The next open is refused.

**Cause.** The only cure is a copy, which takes a running thread, time and room.

**The attempt** (bf57b86c). A first opener made a hard link to the log, `DB.wharf-link`, which `rm DB-*` misses and `rm DB*` takes. A running handle, or else the next recovery, linked the first name again.
That saved the commits. But testers, which are models, then broke it with ordinary moves and copies of a crashed database:

| what the user did | what the link did |
|---|---|
| `mv db db-* aside/`, and then `cp saved/* .` | The copy wrote through the link into the log that was set aside, and destroyed its confirmed commits |
| renamed `db` and `db-commits`, as the refusal asks | It stayed a name of the live log, and kept rows that were later written, erased and compacted |
| deleted the log after such a rename | The third name hid the deletion, so the open was refused where 0.6 had copied the log back |
| deleted the log, moved `db` away, and made a new `db` | The opener removed the last name of a needed log |
| reused a teammate's path in a sticky folder | The old link could not be replaced, so the new log had none |

Three repairs were built: an opener removed former links from its folder, went on in a copy of a log with a stray name, and passed by a link that it could not remove. None reaches the first row, where no code of Wharf's runs.
Any name that a careless `rm` misses is also missed by a careless `mv`, and is then a way into a log that its owner believes to be elsewhere. That is worse than a loss that needs the log to be deleted and is reported.

**Left to try.** Only [a log inside the main file](../losses-that-stay.md#a-deleted-log), which is another format.

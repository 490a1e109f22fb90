# Four ways round the skips that keep histories apart

**Found by** two testers, which are models, in trying to break [that fix](put-back-database-confirms-absent-commit.md). In each a ticket of a lost history was confirmed, or an increment succeeded and never restored.

| script | cause | fix | test |
|---|---|---|---|
| `crash-loop-outruns-the-skip` | Each recovery rounded its skip up to a lap of 0.51 s, so a worker that crashed more often ran ahead of the clock. A copy that was put back landed among its positions | A recovery dates its records at the time that it has skipped to, so a crash before then skips no more | `History.CrashesInARowDoNotOutrunTheClock` |
| `older-releases-last-commit-confirms-a-ticket` | "Nothing is known" is stored as a run from the log's end to the log's end, which still held that one position | Nobody confirms that position. A deferred transaction that read there and wrote nothing opens the session's first generation, and gets a ticket in that | `History.NorOfTheLastCommitBeforeItsCrash` |
| `increment-behind-its-base-never-restores` | A base that overlapped a bulk load names the load's start, not its own position. So a copy from that start was not seen to be behind it | Such an increment is refused between a break and the next commit, which is what takes the position past the skip | `History.ACopyFromBeforeABulkLoad*` |
| `rolled-back-disk-confirms-a-ticket` | Within one boot, a disk that stays attached has the same tag | The tag takes in the inode number of the file system's folder in `/sys/fs`. The kernel makes that anew when it reads the file system from its disk, and not for a container's further mount | `Remounted.ADiskHasAnotherTag` |

**Cost.** Three more system calls at a first open and a last close. Unmounting a disk now ends a run, as a restart does, which [costs no tickets](restart-makes-tickets-unknown.md). So does a change between this release and 0.2.2, whose tags differ.
A sound increment on a base that overlapped a load is refused after a restart, until something commits.

**What failed.** Telling crashes in a row by a log that holds several sessions: a recovery often empties the log. A far, random skip after each crash was only worked out: two of them meet once in 512 times, and a program that
never closes would use up the positions within a day. A restore that took an increment from behind its base would also take increments in the wrong order.

A fixer (a model) then broke these fixes in five ways:

| way | cause | fix | test |
|---|---|---|---|
| A transaction that wrote nothing got the older release's last position for its ticket, and its handle then confirmed the lost commit | One number named both | As in the table. That one transaction waits for the syncs of a session's first commit | `History.NorOfTheLastCommitBeforeItsCrash` |
| A handle joined a session that an older release had begun, and trusted all that it had inherited. This one is from reading | Only a first opener looked at the note | Each handle reads it when it opens | `History.NorByOneWhoJoins*` |
| Crashes that alternated with clean closes still outran the clock | The first fix rounded down only if the crashed session had begun with a skip | As in the table. Records' times can be a second ahead, and decide nothing else | `History.NorDoCrashesThatAlternateWithCloses` |
| A crashed copy took the files' place within half a second | It and its original skipped the same lap | A main file that was born after the newest opening skips one more | `History.ACopyOfACrashedDatabaseKeepsClearOfItAtOnce` |
| `rolled-back-btrfs-confirms-a-ticket` | Its devices have no name in `/sys/dev` | The tag takes in the folder that the file system's UUID names, and the subvolume's id. Who may not list the database's directory gets another tag, which costs a skip. F2FS is treated as ext4 is, untested | `RolledBackBtrfs.*` |

**Left.**

- A crashed copy that was written over the files within half a second. That has [a fix of its own](crashed-copy-put-back-at-once-confirms-a-ticket.md).
- `operator/long-crash-loop-fills-the-random-skips`. After 262 s a skip is random, and crashes that last longer fill its range. A later job then runs into one of them: the 534th, in the first try.
- `operator/two-snapshots-put-back-at-the-same-age-confirm-a-ticket`, from a further tester, also a model. A skip counts from the copy's own generation, and a history that never crashes falls behind the clock. So two copies that are put back at the same age
  land in the same lap.
- `upgrade/older-release-on-a-copy-that-was-put-back-confirms-a-ticket`. 0.2.0 skips nothing, and its first write hides from a joiner that the file was a copy. No fix was built: a joiner would have to disown every ticket of a session that 0.2.0 began.
- A rollback under a mounted ZFS, or of a machine with its memory. Neither could be tried here, and nothing that the kernel shows is known to change.
- A ticket past the head gives `invalid_argument`, since nothing tells a lost history's from another database's. The message now names both.

## One clock for all copies: built, and taken out

The crash loop and the two snapshots have one cause: a skip counts from the copy's own state, and is bounded. A ticket is only a position, and copies share nothing but the clock. So to pass all that any other copy has used,
a skip must end at a function of the time alone, which grows faster than any history does.

A fixer (a model) built that: each skip went to 4,000 generations for each second since 2027 began. Both scripts passed. It was taken out for what it does to plain use:

| what breaks | seen |
|---|---|
| 0.2.0 can no longer share a database. Its `stats`, which its drop-in calls too, loops over each skipped generation | `wharf stat` took 15 s on a busy machine, after a skip of a week. A year's would take 50 times as long |
| One crash or restart takes positions past 2^53, where JSON's readers round them | jq 1.6 and Node.js both rounded a next `since` of a year's size. That gives wrong increments and tickets with no copy involved |
| Positions run out | The skips' share lasts under nine years, and one start with the clock years ahead spends it for good. This is arithmetic, and was not run |

These were only worked out:

- A clock slow enough for 2^53 to last ten years gives 7 generations a second. Four sessions a second outrun it, and one recovery needs 2,048.
- Bounded skips that land on the clock's phase part the two snapshots. But each crash then spends up to 2^20 generations, so a few ordinary crashes reach the range of a copy from last week, which is safe today.
- Skipping only up to the files' last change spares a crash loop, but misses a copy whose folder is renamed into place.

So neither bug has a fix while a ticket is a bare position and 0.2.0 shares the files. Tickets and backups that carry their session's tag would cure both, in a new format.

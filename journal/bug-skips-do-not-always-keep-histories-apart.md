# Four ways round the skips that keep histories apart

**Found by** two testers, which are models, in trying to break [that fix](bug-put-back-database-confirms-absent-commit.md). In each a ticket of a lost history was confirmed, or an increment succeeded and never restored.

| script | cause | fix | test |
|---|---|---|---|
| `crash-loop-outruns-the-skip` | Each recovery rounded its skip up to a lap of 0.51 s, so a worker that crashed more often ran ahead of the clock. A copy that was put back landed among its positions | A recovery rounds down if the session that crashed had itself begun with a skip | `History.CrashesInARowDoNotOutrunTheClock` |
| `older-releases-last-commit-confirms-a-ticket` | "Nothing is known" is stored as a run from the log's end to the log's end, which still held that one position | A handle confirms that position only if it gave it out itself, for a transaction that wrote nothing | `History.NorOfTheLastCommitBeforeItsCrash` |
| `increment-behind-its-base-never-restores` | A base that overlapped a bulk load names the load's start, not its own position. So a copy from that start was not seen to be behind it | Such an increment is refused between a break and the next commit, which is what takes the position past the skip | `History.ACopyFromBeforeABulkLoad*` |
| `rolled-back-disk-confirms-a-ticket` | Within one boot, a disk that stays attached has the same tag | The tag takes in the inode number of the file system's folder in `/sys/fs`. The kernel makes that anew when it reads the file system from its disk, and not for a container's further mount | `Remounted.ADiskHasAnotherTag` |

**Cost.** Three more system calls at a first open and a last close. Unmounting a disk now ends a run, as a restart does, which [costs no tickets](bug-restart-makes-tickets-unknown.md). So does a change between this release and 0.2.2, whose tags differ.
A sound increment on a base that overlapped a load is refused after a restart, until something commits.

**What failed.** Telling crashes in a row by a log that holds several sessions: a recovery often empties the log. A far, random skip after each crash was only worked out: two of them meet once in 512 times, and a program that
never closes would use up the positions within a day. A restore that took an increment from behind its base would also take increments in the wrong order.

**Left.**

- `operator/crashed-copy-put-back-at-once-confirms-a-ticket`. Skips go in laps, so two recoveries of one state within the same lap get the same positions. Smaller steps would need another table of segments in `-shm`.
- `operator/rolled-back-btrfs-confirms-a-ticket`. The devices of btrfs and ZFS have no name in `/sys/dev`, and both can be rolled back while they are mounted.
- A ticket past the head gives `invalid_argument`, since nothing tells a lost history's from another database's. The message now names both.

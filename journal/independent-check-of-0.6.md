# An independent check of 0.6 on one host

Checked by a tester, who is a model and had written none of the engine. It then wrote the three fixes below. The whole check was repeated after them, at **6e0aa8ba5**.

**The problem.** Large transactions, short sessions, the recovery and the flush's looks at the files had all been made quicker. Changes to the rights and names of live files had never been tested independently.

**The result.** Two losses and a crash were found. Both losses are in 0.5.0 too. At 6e0aa8ba5 every run passed but one: seven databases in short sessions on ext4 with no journal still lose a log now and then. No read gave a wrong answer.

## Finds

| what | outcome |
|---|---|
| A live file's own copy, put back during a checkpoint, went unnoticed. Commits were confirmed, and pages were missing | [Fixed](bugs/own-copy-undoes-a-checkpoint.md) in 6e0aa8ba5. A copy that is itself torn stays a known issue |
| On ext4 with no journal, 15 of 42 cuts left one of seven databases unable to open | [Cut to 8 of 184](bugs/power-cut-without-journal-wipes-main-file.md#short-sessions-found-in-06) in 2a7eb73f1, and **not cured**. The known issue and the assumption in promises.md now name deletions too |
| Under a limit on address space, Python exited with 127 when one of Wharf's threads first threw `std::bad_alloc`. The C library allocates a thread's state for exceptions only then, if the C++ runtime came by `dlopen` | Fixed in c6fddcc33. A program's own thread can presumably still meet it, but none did |
| The disk failed to store what `cp` had written. Wharf's first sync of that copy failed, and its second passed. It confirmed commits, and after a cut the copy was damaged | Not changed, since Wharf cannot write again what it never wrote. promises.md now says to sync a copy. See the first excuse below |

## The method

The checkers of histories, floods and disk faults, and the load whose rows follow from counters, are [those of 0.5](independent-check-of-0.5.md), with the stricter judge. Four loads are new.

- **Shapes.** Four writers make sorted, scattered and cursor-driven changes with savepoints, and compare each move with a `std::map`. Each commit stores that model's digest, so snapshots, backups, the feed and recovered files can be judged. Small transactions read among them, and must conflict if what they read has changed, and not if nothing has.
- **Short sessions.** Seven programs each open a database, commit a little, and close or exit. A third are set to die at one of their writes or syncs, and an eighth go on in an unsynced copy.
- **Live files.** Commands are run on the files of a loaded database. Who can read the log is asked of the kernel, as each of four users.
- **The drop-in.** A random load with row counts and long scans is replayed on the real LMDB.

## Each promise, and what judged it

The counts are of 6e0aa8ba5 alone. It had 615 power cuts: 326 of ext4, 188 of XFS and 101 of ext4 with no journal, besides the 184 above.

| promise | the load | how much |
|---|---|---|
| Success is durable, nothing older replaces newer, and a crash leaves a prefix | The checker of disk faults, with failed writes, reads and flushes, and full disks; the load of counters | 157 cuts and 133,000 confirmed calls; over 170 cuts and 134,000 commits |
| So it is for short sessions and their recoveries, after failed syncs and in copies | Short sessions | 183 cuts, 10,500 sessions, 947 failed syncs, 498 copies; 3,726 recoveries that relied on a note. **One run failed**, at its second cut with no journal |
| One order, exact conflicts, and outcomes that mean what they say | A record of every request, replayed with no engine code | 4 rounds, 8,716 commits, 217 kills |
| So it is for large transactions | Shapes | 101 cuts, 2,130 commits, 11 million cursor moves, 11,726 grafts, 758 rewrites erased as ranges, 878 widened buffers, 293 deaths at those steps; 8,008 small transactions judged, and 883 watches |
| Nobody waits for a paused or dead process, and nobody starves | The flood, which allows no error | 173,000 commits, 320 kills, 563 pauses; the longest stall was 341 ms, on a crowded machine |
| A long reader keeps its snapshot, and large values are whole | Scans of old and new snapshots | 15,000 scans; about 880,000 pages read together |
| Backups restore, the feed has exactly the commits, and onlookers see all that returned | Counters and shapes | 387 restores, 53,000 commits fed, 54,000 onlookers' snapshots |
| Damage is reported, not served, and no mirror is stale | Harm to a live file; one damaged block after both releases have written; `allow_damage` | 1,040 harms; 140 files, 43 of them read around it; 36 restores that lack exactly the rows that their sources lack |
| A commit that follows harm to the files is refused or kept | `cp` over the main file or the log, and either deleted, replaced or cut | 90 rounds |
| The note may be harmed | It is cut, deleted or punched, and no call may fail | 159 times |
| Rights reach the log before the next commit is confirmed | `chmod`, `chown`, `chgrp` and `setfacl`, with writers of up to four users | 984 changes, 928 of them followed by a commit and judged |
| Overwrites go on on a full disk | Sessions on 1 to 30,000 rows, while ext4 or XFS fills before or between their commits | 532 sessions, 32,776 overwrites, none refused |
| A limit on address space gives right answers or errors, and harms nobody else | Three limited processes beside three that make large commits | 7,463 commits. The limited ones often got `io` or `outcome_unknown` |
| Handles stay with their directory | Six databases in three directories that swap names | 620 opens, 311 swaps, 74 forks, 31 chroots |
| The drop-in answers as LMDB does | The replay; row counts after other programs' commits, restores and salvages | 3,046 commits and 1,250 read transactions; 334 comparisons of counts |
| 0.5.0's files open whole, closed or crashed | It makes the file, and this release goes on with it | 6 under load, and 15 of its turns against a dictionary. Each release refuses the other's session, and names the layouts. An open onlooker of 0.5.0's gets `incompatible` once we have checkpointed |

The judges can fail. Six bugs were planted in the engine, and each was caught: a graft over other rows, freed leaves that raise no conflict, a rewrite that ignores a rollback, a recovery that trusts any tail, no look at the rights, and no look at the files.
So were eight doctored histories, a flood with a false floor, and a disk that ignores flushes.

## After the last fixes

Three more fixes followed, in the recovery, the feed and the standbys' tickets. Only a shorter check fitted before the final build: 100 s at **48c568b01**, with 202 power cuts of ext4 and XFS. All of it passed.
It had the histories, the flood, the disk faults, shapes, short sessions on failing disks, 0.5.0's files, and harm to live files, their note and their rights.
It had no full disk, failed flush, damaged page, limit on address space, renamed directory, drop-in or ext4 with no journal.

## Every excuse

- **The load of short sessions was changed once after a failure.** It now gives up a copy whose first sync fails, which happened once in the last runs. With the old behaviour the failure came again, in one of the two such copies among 132.
- A backup that ends after ext4 has turned read-only need not outlive a cut. There were 14 in the load of counters.
- After a crash that follows a change of rights, the documented refusal is accepted. The log is then given the rights, and every commit must be there. That happened 3 times. The log's owner may always read it.
- After harm to the files, a refusal to open is accepted, unless a later commit was confirmed or a deleted log's handles all closed. That happened 26 times. A file that was copied or moved into place may open with its own older state.
- `allow_damage` may fail as `corrupt`, and so may the open before it. That happened 4 times in 40.
- Errors of the injected kind are accepted while a disk fails or is full. The loads of counters and shapes accept `corrupt` while reads fail.
- Five early runs failed because the supervisor took the clients' planned `SIGKILL` for a crash. They now call `_exit`.

## Not tried

Erased data; erases, as opposed to overwrites, on a full disk; the time to notice a dead exclusive holder, beyond the histories' timeouts; Node and SQLite; real containers and overlays; the sanitizers; files of gigabytes; more than 26 processes; zeros that land after their process has died.
Writers died in the middle of drains, but nothing counted how often a background thread finished one, or whether the flood had a resident flusher. The builds were at `-O1`.

## The released engine

Both sets of checkers ran again, unchanged, after the last fix to the engine (commit 0a644807). One run failed, again that of short sessions on ext4 with no journal: after its first cut, one database had another's log, and was refused.
Two runs on ext4 with failing flushes ended early, because the file system would not mount. All others passed.

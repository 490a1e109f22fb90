# What one turn of SQLite's writer costs, and why a crowd stays short of ten times

With 48 writers on a fast disk, Wharf made 1.1 to 1.3 times the commits of SQLite at `FULL`, against a target of ten. The [first budget](sqlite-vfs.md) came from a machine with no idle core, and
blamed the hand-over for 185 of 430 µs. So we measured again on idle cores.

## The budget

Clock readings were put around each part of the turn, from taking the gate to letting it go. These are means in µs over turns of under 0.9 ms, from nine runs of 3 s on an idle 32-core guest. The lone
writer's are from one run on a busy one.

| | in a crowd of 48 | a lone writer |
|---|--:|--:|
| SQLite's own work | 43 to 50 | 17 |
| reading pages: 12 in the crowd, since SQLite drops its cache after another's commit | 47 to 52 | 7 |
| ... of which the two or three that this process had not cached | 35 to 39 | |
| taking a snapshot, and reading the file's head | 9 to 11 | 1 |
| putting 4.4 pages, and the journal | 10 | 3 |
| building and ordering the commit | about 36 | 16 |
| **the gate is held for** | **144 to 159** | 45 |
| the gate stands open, or a turn is very long | about 20 | |

Two of the three cures that we had in mind were already in place. The next writer was spinning in 99% of hand-overs, and nobody holds the gate through a flush: the rate is the same on a disk whose syncs take 1 ms.

## The limit

Ten times `FULL` on this disk is 40,000 commits/s, or 25 µs a turn. SQLite's own share is 43 µs or more, because each durable commit waits for its flush, so the next turn is always another process's, on a core
whose caches are cold. **With a storage engine that cost nothing, a crowd would make about 21,000 commits/s, or five times `FULL`.** `NORMAL` gets 13,000 to 18,000 only because one process keeps the lock for seconds, with warm caches.
Where a sync takes 1 ms, `FULL` falls to 620 to 780 and Wharf does not, so the same turn gives seven to nine times.

## What we tried

The variants were alternated turn by turn within a run, since two runs of one build differ by 10% on an idle guest and by 50% on a busy one.

| change | µs off a turn, by itself | verdict |
|---|--:|---|
| While next in line, read the keys that earlier turns kept reading | 9 to 15 | Built whole in be763931, and reverted. In three alternated pairs of runs it made 5,200 to 5,440 commits/s, against 5,060 to 5,610 without |
| Also prefetch the buffers that SQLite last read into | 4 | Too little for a new public callback |
| Also run a dummy transaction on a hidden connection in memory, to warm SQLite's code | 7 to 10 | The connection would run the program's automatic extensions, and count against its memory limits |
| Keep four waiters awake, and not two | about 5 | It adds 150 µs of processor time to each commit |
| Spin even when the cores seem taken | 0 | |
| Run every process on one core | 58, of 175 on a busy guest | The hand-over and the flushes then share that core, and the rate is the same. A library cannot move its caller's threads anyway |

I had expected the reading ahead to remove most of the 50 µs of reads. But the pages that can be foreseen were already cheap, at about 1.3 µs each. The dear ones are the leaves that a statement's own keys choose,
which cost 13 µs each in system calls, page faults and log entries.

Keeping SQLite's cache valid was not built. SQLite has no call to drop single pages, and its page cache can be replaced only before it starts, which an extension is too late for. It would save only the cheap reads, 13 µs at most.
Nor did we let the next writer start before the last one's commit is built, which would overlap 36 µs. It needs a second shared copy of the changed pages, with its own rules for deaths and pauses.
All of these together would reach about 11,000 commits/s. More needs rows, not pages, which is what [records](records.md) are for.

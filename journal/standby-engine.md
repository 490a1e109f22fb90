# The engine's side of standbys

The protocol in `cluster/` asks the engine for commits by number, a confirmed position that can lag the durable one, an undo with workers
attached, and a role that the files remember. [protocol.md](../docs/internals/protocol.md#standbys) describes what was built. This is why.

All times are from a 32-core guest that eight other jobs kept at a load of 35 to 70, so only the alternation within a row means much.

## Where a node's state lives

| option | verdict |
|---|---|
| A new kind of record, carried forward by each root and by both marks | The first plan. A recovery starts in the middle of a generation, so every root would have had to repeat the last commit's epoch and digest, in a format that was being changed for other reasons |
| A file beside the database | It can be lost or put back by itself |
| **A trailer of 40 bytes on every record** | Chosen. A recovery takes the last one. It is shorter than an entry's header, so every loop over entries passes it by unchanged. It costs a node about 8% more log |

The log has to outlive a close, for standbys and for the tail. The format had foreseen a flag for that. It was simpler not to mark the file closed at all: the next open is an ordinary recovery, and
no new state exists. The price is that a node's main file is never whole by itself, which the guide says. A compaction lifts that for one close, or erased rows would stay in the log for good.

A lone database pays a few loads. Under callgrind, 10,000 deferred commits of one row took 145.3 million instructions before 4bf83aed and 146.8 million after it (+1.0%). A snapshot and a get went from 2,025 to 2,039 (+0.7%).

## Numbers that go back

An undo appends records, so the log's numbers are no longer in order, and a relay that starts must not read 8 GB to find that out. So an undo ends with a segment header, which costs a segment each
time. Within a generation numbers then only rise, and the headers alone give the index. Joining a cluster and ending a copy use the same record.

The design had a transaction fail whenever the epoch changed. But each change of voters is a new epoch, and would have killed every bulk load. What matters is whether anybody else's commits came
in between, which is the *tenure*.

## The kept log

Kept segments are simply free ones that the pool is told not to take yet. A reader needs no protocol, since a record names its position under its checksum. Counting the bytes of commits, and not of segments,
takes one number in each header. Lone commits are up to 95% padding, so each copy is also limited to three times the setting. With eight, one writer of small commits took 4.6 GB of disk to keep 256 MiB.

The table of generations has 2,048 places, which is six minutes at the main job's peak. Enlarging it would have changed how many generations a session skips, which older logs depend on. Kept segments
need no place in it, so only the pool grew, to 4,096. A log of 2,058 kept generations was closed, recovered and replayed once. That takes a minute, so it is no test.

## Catching up

600,000 commits of 425 bytes, on a table of 2 million rows, were read from one database's kept log and appended to another by one thread, on the shared disk. Three runs each, in turn:

| | thousands of commits a second | µs of processor for an append |
|---|---|---|
| at first | 33; 58; 23 | 6.3; 5.7; 6.9 |
| with the staging buffer widened | 180; 183; 145 | 2.5; 2.5; 2.7 |
| and with buckets and old entries preloaded (249eeea5, reverted) | 218; 163; 130 | 2.2; 2.4; 2.6 |

Reading takes 0.8 µs, so processors would allow about 300,000 a second, and the rest is the disk. I had guessed that the cache misses of linking were the cost. It was a wait for a flush after every 60 commits.

## Waking

A writer slept until its flush, and then again until *each* confirmation. The gateway at 14,000 commits a second, on a quorum of three in memory, for 4 s:

| | p50, ms | p99, ms |
|---|---|---|
| at first | 1.5; 1.5; 5.2 | 16; 62; 138 |
| a futex channel for each commit number | 11; 1.2; 2.0 | 243; 20; 30 |
| and sleeping through a resident's flush | 0.66; 0.96; 1.3 | 7.1; 12; 12 |

The channels alone show no clear gain in these times. At 25,000 a second, which the loaded machine could not hold, they cut the processor time of a commit from 139 to 183 µs to 120 to 129.

A standby's relay could also sync small batches itself, and spare three wakings. The p50 fell in six runs of six, but mostly by under 0.1 ms at 1,000 commits a second. A stalled disk would stop the relay's loop, so it was
reverted (see "Let a standby's relay sync small batches itself").

## Reads

With a quorum a plain snapshot takes a round trip, since a deposed primary cannot otherwise know that it is stale. `Options::local_reads` saves that trip, and lets a node with no relay be read. It is off
because its answers can be old.

## What went wrong

- **Confirmed ran through undone commits.** It is the lower of *durable* and *released*. The header that ends an undo raised *released* as it was indexed, so until its sync the lower of the two was a point in the tail. A test
  caught it in half of its runs. A reader that paused between its two loads could see the same, so it now reads *durable* again.
- **A relay waited for checkpoints that only it could allow,** three times over: for room in the log, for the throttle, and for damage to be left behind. A tail stops the horizon, and only the relay's next record ends the tail. The simulator found the last two.
- **A commit did not fit a standby's record,** which had more links to keep than the primary's. The standby now checkpoints and tries again.
- **A follower tried to undo confirmed commits,** in one seed of 15,000. It had noted *confirmed*, which then rose by itself, and with no kept log the commits in between could no longer be matched. The engine refused. Both the simulator's follower and the real one now look again first.
- **The index of commits read staged records twice,** when a new generation began between two looks.
- **A commit in doubt could appear after a read,** while a primary was handing over. I had skipped the wait for it whenever writes were forbidden, and not only on a standby.

Fourteen bugs were planted, and each was caught. One that skips the second check of a staged copy survived 500 seeds until a named step gave the faults something to aim at, and then fell at the fourth.
Seven that ordinary tests also cover were not kept, to spare CI: a tenure that never ends (10 to 478 seeds), an answer without a quorum, a read that joins an old round, an empty transaction with no round (976 seeds), a closed mark that forgets the node, a snapshot inside a copy, and a gate
that is read only before the head (113 seeds).

## What is left open

- A machine that is restored with its memory can give one point to two commits. A token has no room for a digest, so only that machine can tell: it gives
  `outcome_unknown` for the numbers that it undid, until its session ends. Another host that is asked about such a ticket would confirm the other commit.
- Backup tokens on a node name its session, so the first increment after a restart of the host stores every page. They first named its file, on the guess that a restore
  would refuse an increment of files that were put back. That was wrong: increments had lost their digests meanwhile, and the restore mixed the two histories in silence.
  To keep increments small across sessions, a node would need a list of its own sessions' positions outside the pages.
- A copy leaves out free pages, so a standby that takes one never gets the zeros that a compaction wrote there. A trial found a dropped table's value in such a standby's
  file after both had been compacted, and no longer after a second round. Sending the free pages that have changed would cure only a copy that has a landmark.
- A standby stores deltas unread, so a damaged page there shows only when it is read or checked.

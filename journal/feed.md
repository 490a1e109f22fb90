# A feed of changes

## The problem

Tried as a new user would, a bad deploy's writes could not be undone. Nothing mapped a time to a position, and `watch` said only "changed". The log cannot give
rows, since it holds page deltas, and splits, drains and compaction move rows that did not change. So each commit writes its own events into the pages. That makes the
feed atomic, and recovery and standbys need to know nothing of it.

## Where the events go

| option | what is known | verdict |
|---|---|---|
| One more table, with a plain put | A split lays the full leaf out again, and logs the rows that it moves. Measured below | lost, narrowly |
| The tree's right edge: no key is compared, and a full leaf is left alone | | **built** (`tree/right_edge`) |
| A tail for each process, so that no committer has to catch up with a hot page | Commit 920a9d42, reverted in 1cb405f7. A reader would have to merge 48 tails | no clear gain |
| A fixed page that names the tail | It changes as often as the last branch does, so it saves two cached reads | not tried |

The saturated gateway ran on 0.25 GB in memory, while the variants took turns every 130 ms. The machine had 32 cores and a load of 60 to 75, so processors were the limit.
These are two runs of 22 s. The figure is the rate over that with no table fed, and in brackets the median of the rounds.

| | first | second | CPU a commit, µs |
|---|--:|--:|--:|
| no table fed | 87,100/s | 64,600/s | 58; 60 |
| keys only | 0.85 (0.85) | 0.79 (0.84) | 71; 75 |
| values, at the right edge | 0.81 (0.85) | 0.78 (0.78) | 75; 77 |
| values, with a plain put | 0.82 (0.81) | 0.75 (0.79) | 78; 81 |
| values, with a tail for each process | 0.87 (0.85) | 0.78 (0.83) | 72; 78 |

On a disk at a load of 55, values gave 0.76 (0.80), and old values 0.80 (0.73). In the machine's quietest moments, at 110,000 to 120,000/s, three periods of 2 s gave 0.91 to 0.95,
two of them with a consumer; five noisier ones in that run gave 0.63 to 1.00. **So the aim of at most 15% is missed when processors are the limit, and is not settled on an idle machine.**

We had guessed that the descent was the cost, and then that the hot tail was. Neither is. A gateway commit edits two pages, and the feed makes that three. Each page is copied,
compared, checksummed and logged in every build: by `perf`, copying went from 2.8 to 5.3 µs a commit, checksums from 1.8 to 3.5, and reading the log from 1.5 to 2.8. The log grows by about 500 bytes a commit
with values, 250 with keys and 750 with old values. To do much better, the events would have to ride in the log's record and reach pages later, which standbys and recovery would then have to know.

At 25,000/s with faults, a consumer of all tables had a commit 0.03 to 0.15 ms after it returned at the median. Its p99 was 1.7 to 3.6 ms, in six periods of 8 s at a load of 50 (`--situation feed:faults`).

With no feed, a build tests one flag that the catalogue has cached.

## How old commits go

A range erase reads and edits every leaf, and 4 GiB later those are cold. At 100,000 commits/s that is 11,000 leaves a second in the serial section, and someone must have the job.
Instead the feed is about 16 to 32 trees. The commit that starts a new one discards the oldest, and cleanup frees it from its branches alone. For that a volume's commits must have no large values, so those
are in a second tree. This was reasoned, and the range erase was not timed.

## Large transactions

The plan was one more hidden tree for each, owned by the feed's row. Every handle lists the hidden trees ten times a second, and compaction waits for them, so a day's worth would have been ruinous.
The events are large values instead, which check, compaction and backups already know.

Old values made blind writes into reads. In the first version a large range erase conflicted if its rows changed, and the simulator objected within 30 seeds: an operator's switch must not give a program
errors that it never had. Now a change gets a correction, as a counter's does. That took two more fixes, both found by the simulator:

- Priority claimed those reads, and held up others for nothing (seed 407).
- Validation stopped at a range's first difference, since a difference had always been the end. The range then lost its later leaves, and a second change went unseen (seed 1481; now the planted bug `feed_forgets_leaves_of_old_rows`).

A range erase or a drop lists its rows, because the worst deploys are those. It does not if they would take over a quarter of the feed, since to drop one large table would otherwise expire every consumer.

## Choices in the interface

- A commit's changes can be read again. A consumer that applies them in the body of an `update` would otherwise see none on a rerun, and commit its point all the same.
- A change to a table's detail is itself an event. Otherwise a table that was left out for an hour would pass for one that did not change.
- The drop-in's count of commits is fed only in commits that have other events. Otherwise a consumer that stores its point would feed itself for ever.
- Backups leave the feed out, since erased rows must reach no later backup. They free it in private pages, which reads its branches: with 270 MB of feed, an increment of one row took 0.15 s and 860 KB, against 0.02 s and 20 KB with none.
- The root's flag is never cleared. That would race with a second `enable`, and a backup gives a file without it.

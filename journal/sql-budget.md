# Where the gateway's time goes in SQL

The gateway in SQL took 200 µs of CPU a commit where Wharf's own calls took 110. ORM style made about half as many commits as arithmetic in SQL, and its p99 at 25,000/s was 24 ms.

## Figures

All are from an otherwise idle 32-core guest with ext4, with 48 processes and 0.25 GB. They are bursts of 3 to 8 s, and **none is at S=40**. The hottest row has 5% of the
work here and 3.6% there. "Before" is one run of 5 s on another such guest, before [the locks were rewritten](sql-writers.md) and the flusher and the commit changed too, so the difference is not this entry's alone.
In runs marked †, the guest's processors waited 11 to 14 s in all for the host's.

| | before | after | target |
|---|--:|--:|--:|
| Wharf's own calls, saturated, commits/s | 92,200 | 85,000; 91,700; 82,800† | |
| arithmetic in SQL, with `many` | 70,600 | 68,600; 75,500; 50,500† | 80,000: missed |
| its CPU a commit, µs | 201 | 198; 189; 239† | |
| ORM style, with `many` | 31,800 | 36,600; 41,200; 26,100† | 55,000: missed |
| PostgreSQL 15's functions | 18,800 | 14,900† | |
| p99 in ms at 25,000/s with faults: `many`; ORM style; the default with plain `BEGIN` | 3.0; 23.6; 4.8 | 2.5; 2.5; 1.9, one run of 8 s each | 3: met |
| Python's `sqlite3`, commits/s | | 35,500 | 40,000: missed |
| Django 3.2 | | 6,200† | 8,000: missed |

In the round that had PostgreSQL, the two styles made 3.4 and 1.8 times its rate, against targets of 2.5 and 2. Against its better run, the two quiet rounds give 3.7 to 4.0, and 1.9 to 2.2.
The first second of each run at 25,000/s has a p99 of 11 to 13 ms, and the others 1.5 to 2.8. On another machine, a trace showed every worker waiting up to 37 ms in its first commit, so shorter runs mostly measure that.

One connection, on that disk, took 1.00 times SQLite's time for a commit (and 1.64 times its CPU), 0.96 for a point query, 1.31 for a scan and 4.1 for `count(*)`, in one run.
In memory on a busy machine, under the profiler, those were 2.4, 1.5, 1.5 and 5.8 times its CPU. A third of a point query is beginning a transaction that could go on to write.

## The budgets

[A trial patch](trials/sql-trace.patch) records when each phase of each transaction begins. Its marks add to what they time.

**Arithmetic in SQL.** Each of 47 writers waits for its commit, so 80,000/s needs a mean wait of 587 µs. It is 623 to 685, and that of Wharf's own calls is 513 to 553.
At 25,000/s a move spent 20 µs in `BEGIN`, 65 in its two statements, 43 in being ordered and 448 waiting for the flush. Another 4% were replayed, for 27 µs, and 1% waited for a lock.
So SQL's own work is about the whole difference, and it is flat: SQLite's VM is 2.4% of the samples, and no function of the store is above 1%. Each statement runs from cold caches, just after a sleep.

**ORM style is bound by the hottest row,** which nobody may see until its last write is durable. At 34,800 commits/s that row passed on once in 570 µs.

| from one holder's commit to the next's | µs |
|---|--:|
| the next holder wakes | 52 |
| it finds the row changed, moves on and runs its query again | 70 |
| it waits for the flush | 329 |
| its other statements | about 60 |
| its commit is ordered | 61 |

A flush began every 320 µs, of which its write and sync took 267. So a holder nearly always misses the flush that follows the one that it waited for. With the same hand-over, S=40 would give 51,000 to 57,000/s, which has not been tried.
Python and Django have the same chain, with the interpreter in it: the row passed on once in about 560 and 3,200 µs, going by its share of the commits.

## What each change gained

| change | gain |
|---|---|
| The data version goes by the commit's number, and looks up no nonce | 8% of the samples. Nonces have since become cheaper |
| That, one allocation for each logged statement, a quicker digest, and the next row, together | 146 to 133 µs of CPU a commit, on 8 cores with 20 processes |
| A count of changes spoils a steady kind only if the program asks for it | Customs no longer waits for a flush while it holds a hot row. Not timed alone |
| A holder waits for the flush under way, and then compares again | ORM style went from 29,500 to 34,800/s. On 8 cores with syncs of 1 ms, from 9,700 to 11,700 |
| In one table, holders of cold rows take no turn | On 8 cores at 25,000/s, 3% of the transfers waited for a turn where 12% had. Saturation did not change. On the guest, 74% had waited at saturation, for 720 µs each |

## What failed

**Holding the next flush back for a hot row's holder** ([the patch](trials/expected-commits.patch)). The holder says which flush it waits for, and the next flusher waits for its commit, so that the row passes on once in each flush.
ORM style made 38,900, 37,500 and 27,200/s with it, in turn with the three runs above, and everybody's median wait rose by a sixth to a third. The holder needs 170 µs from the flush's end to its commit, so the longer flush costs what the
saved one gains. With syncs of 1 ms it gained nothing in one pair of runs and 28% in another, on 8 busy cores. It may be worth another look for slow disks.

## Wrong guesses

- That SQLite's VM was the cost.
- That the report's scan through SQL slowed the writers. Without it they made 71,200/s against 70,600.
- That the simulator would catch a holder that does not compare again after the first flush. That bug survived 1,500 seeds, so a test of the API stages it.

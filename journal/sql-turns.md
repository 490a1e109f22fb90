# Which SQL writers take turns

**The problem.** [The first design](sql-writers.md) refused almost nothing, but `shop` ran at 1.1 to 2 times SQLite's rate, where the target was 5. I wrote a second application, `forum`, in which every request begins with the same
query, rows are read and written back, and pairs of rows are taken in any order. It ran at about SQLite's rate. With writers on three hosts, 10% of `shop`'s transactions were refused.
[The manual](../docs/internals/interactive.md) describes the result.

## What made them wait

A trace of every statement, wait and commit showed four causes.

| cause | cure |
|---|---|
| A kind was its first statement, so all of `forum` was one kind, and its own rival | Each step learns which tables follow it. Rivalry is between what two transactions hold and may yet want |
| A turn lasted until the commit | It ends at the last step after which a lock could close a cycle |
| Turns went in one line, so each rival drained all holders | They go to groups |
| Inserters queued for `sqlite_sequence`. Four in ten checkouts waited 1.2 ms at their commit | The commit merges that row |

## Options

| question | options | chosen, and why |
|---|---|---|
| What predicts a deadlock | A matrix of pairs of tables, learnt from near misses. Two tables that are both waited for | The second. In a crowd the first near miss of a pair is often the deadlock itself. Only within one table is a near miss still needed, since most programs go through a table in one direction |
| `sqlite_sequence` | Reserve ids ahead. A row for each process. A callback in the commit. A declared merge | The merge. A reserve shows in `seq`, and must survive ids that programs name. More rows change the format. A callback cannot be forwarded |
| Locks across hosts | Host claims, which help only a transaction that can run again. Locks on each host and on the primary. One table, on the primary | One table. Two levels can deadlock where neither sees it |
| One mechanism for locks and priority claims | | Not done. Claims are timed, bind plain commits and are posted once, so little of either would be shared |
| To show a row before it is durable | | No. It would take the flush out of each hand-over, but the promise forbids it |

## Measurements

Commits a second with 48 processes, on an idle 32-core guest and its disk. Each cell has three runs of 2.5 s, made in turn. Every answer was right. SQLite is 3.40 in WAL mode with `FULL` syncs and `BEGIN IMMEDIATE`.
"After" is commit f8a949b9, so it includes others' work on the CPU and the flush.

| | SQLite | before | after | refused in each run | target |
|---|--:|--:|--:|--:|---|
| `shop`, `many` | 3,864; 3,381; 3,317 | 6,484; 6,940; 6,216 | 8,210; 9,212; 8,151 | 2 | 5 times: **missed**, at 2.4 |
| `shop`, default | the same | 4,110; 4,000; 3,975 | 4,124; 4,409; 4,179 | 1 | 2 times: **missed**, at 1.2 |
| `shop`, `many`, 1 ms of waiting | 995; 1,002; 908 | | 3,768; 3,759; 3,762 | 1; 6; 2 | 5 times: **missed**, at 3.8 |
| `forum`, `many` | | 4,445; 4,836; 4,325 | 36,720; 38,868; 36,672 | 0; 0; 1 | |
| `forum`, default | | | 4,864; 5,063; 4,895 | 0 | |
| the gateway with `many` on three hosts at 0.1 GB, round trip of 1 ms | | | 11,574; 11,579; 11,762 | 0 | 10,000: met |
| the same at 0.2 ms | | | 18,725; 18,113; 17,824 | 0 | 25,000: **missed** |

Refusals in the traces came in the first 0.1 s, while steps and tables were unknown. Longer single runs on 8 cores had 2 in 89,000 (`shop`), 1 in 21,000 (`shop` at 3,000 requests a second) and 1 in 212,000 (`forum`).
So the target of 1 in 10,000 is met by runs of that length, and not by those of 2.5 s.

Each change by itself, in single runs on 8 cores beside other work, in memory with syncs of 0.15 ms. The same build varied by a factor of 1.6 between minutes, so only large steps count. SQLite made 4,100 to 4,900.

| `many` | `shop` | `forum` |
|---|--:|--:|
| before | 4,600; 5,700 | 5,500; 6,300 |
| steps, early ends and groups | 8,900; 14,100 | 10,100; 16,300 |
| and the merge, with the two wrong guesses below mended | 14,700 | 42,700 |
| three hosts on loopback, with locks on each host | 11,000, with 3,718 refused of 36,700 | |
| the same with locks on the primary | 5,500, with 8 refused of 16,600; later 3,500, with 6 of 17,400 | 11,300 to 11,700, with 2 to 12 refused of 34,000; later 8,000, with 2 of 40,000 |

So locks across hosts cost half of `shop`'s rate or more, and are worth it only because programs do not retry.

## The roofline, and where the time goes

**`shop` with `many`.** Its hottest store has 31% of the checkouts, and each must be shown the number that the last one stored. With the cancellations that is a chain of one hop for every 10 commits.
On 8 cores, at 13,800 commits/s:

| part of a hop | µs |
|---|--:|
| from the last commit's ordering until it is durable, and the next holder is awake. Its own wake and its second run overlap this | 420 |
| the statements after the number | about 150 |
| the commit, until it is ordered | 100 |

That chain was busy 82% of the time, and the rest went to the turns of cancellations and restocks. Five times SQLite's rate needs a hop of about 2 of SQLite's commits, and a flush alone takes about 1.5, since one is always under way.
An earlier build waited 290 µs. The likely cause of the rise is that flushes are now spaced out on scarce cores, but I did not bisect it. On the 32-core guest the rate implies a hop of 1 ms, which I did not trace.
With 1 ms of waiting a hop took 2.2 ms there. The next steps would be a flush that starts at once for a waiter who holds a lock, and a quicker commit of a dozen tables.

**`shop` by default.** Two chains follow each other. Checkouts hold the line of rowids for about 330 µs each, and are 28% of the commits. Exclusive transactions take about 200 µs each, and are 17%. That allows 8,000/s, and 6,600 were measured.

**Three hosts.** The hottest row passes on once in a round trip, plus a replay and the relays' wakes. At 0.1 GB it has about 5% of the commits, so the rates imply hops of 1.7 and 1.1 ms. Wharf's own calls avoid that with chains, which
interactive transactions do not use. The row's waiters make the p99 130 and 63 ms when saturated.

## Wrong guesses

- That a lock which is made sole later is a later lock. One such upgrade, as a crowd started, made every request of `forum` a rival of every other for good. So did the ways of empty tables, and habits now age.
- That a step could learn at its transaction's end. Those behind the first writer were taken for readers meanwhile, kept their views, and were refused: up to eight at each start.
- That hosts could choose their remainders at random, and that two tables' ids seldom meet. Two tables that grow at one rate have the same ids, so their stamps refused up to 0.5%.
- That only a host which may forward needs to stamp its ids. An independent check found an id used twice where the primary was not named as a writer.
- That a longer spin would speed the hand-overs. With 800 µs in place of 150 the rates rose by 2% to 5%, which is within the noise, for up to a tenth more CPU.

## Not done

[A later entry](sql-refusals.md) takes up the first two.

- Mixes that lock the same tables in many orders have had 0.1% to 0.6% refused. One of them deadlocks inside `COMMIT`, where FTS5 writes its segments.
- A step that has never run is taken for a reader's, so the first writers to make it can be refused.
- All tables with `AUTOINCREMENT` still share one line by default.

# Why SQL was refused

**The problem.** Programs do not retry, and the target is under 1 refusal in 10,000 with no pauses. `shop` met that in long runs, but [a check](check-of-0.9-sql-histories.md) found up to 0.6% in its own mixes, and nobody had studied why.

## The applications

[A patch](trials/sqlref-desk-and-mix.patch) adds two to the harness of `shop`. Both were written before any cause was known.

- `desk` is a help desk as an ORM would run it. Every request, reading or writing, begins with the same two queries. It has a text index, counters on hot rows, and rare branches.
- `mix` is another application for each seed: 3 to 12 kinds of transaction, each of up to six random steps over ten tables, some of them rare.

The check's mixes are those of `tests/sqlite_rows/histories`, here with 10 processes and no faults, schema changes or second connections. They are much the hardest: any statement may follow any other, on as few as one to six hot keys.

## The causes

Each refusal was traced to what its transaction had lost, and to the call that its replay could not repeat. Ten of the check's mixes, under both settings, had 308 refusals in 146,600 transactions.

| share | cause | cure |
|--:|---|---|
| 56% | It had lost no lock. Most were **a query that goes on between writes**, as in `for row in query: update(row)`. Its next row had changed, and it could be run again neither alone nor by a replay | A replay steps the query itself back to its place |
| | **A replay beside FTS5 or an R-tree dropped its locks,** since the module's open blob passed for a query that outlives a rollback. That was most of `desk`'s 0.3% to 0.75% with `many` | It keeps them |
| | The number in `sqlite_sequence` grew by a byte, so the commit could not merge it, and lost its drawn id with its locks | Within 4,096 of such a step the row is locked |
| 25% | It was taken for a reader, kept an old view, and then wrote | By default, [tables are locked ahead](sql-first-read.md#by-default-no-reader-moves), and a new kind starts slowly. With `many` it remains, once for each new step of a kind |
| 19% | A deadlock at a step that had seldom run | Such a step is taken to want every contested table. Alone, that took these from 43 to 11 in five mixes |
| | In `mix`, deadlocks went on for good. Two transactions that waited for each other's turn **skipped it alternately,** so each took rows that the other wanted. And rivals were found only in pairs, so rings went unseen | The one with the most locks skips, and only for that one rival. Rivalry follows chains of holders |

The last two cures, in twelve seeds of `mix` with `many`, of which ten were new. Each cell is about 470,000 commits, in runs of 3 s.

| | refused |
|---|--:|
| neither | 27 |
| the same one always skips | 18 |
| and only for that rival | 15 |
| and chains count | 6 |

Chains cost no rate there, and about a fifth of `desk`'s. They made needless the rule that a deadlock's member is taken to want all its tables.

## The result

Five of the check's worst mixes, before the slow start's last change, for 6 s each from a new file, old and new at the same time on an overloaded machine:

| refused | before | after |
|---|--:|--:|
| default | 161 of 52,328 | 35 of 48,827 |
| `many` | 149 of 43,437 | 43 of 42,373 |
| the worst single mix | 0.70% | 0.13% |

So those mixes **still miss** the target, at 7 to 10 in 10,000 over their first 10,000 transactions. What was left, in a trace from before the last two cures:

- Learning. A kind that meets a step for the first time pays with a refusal or two, and these mixes have hundreds of pairs of a kind and a step. What is learnt is lost when the last process closes the file.
- A transaction that has shown `sqlite_sequence` under `many`, or `PRAGMA user_version`, since neither is locked against its writers.

Runs of 25 s with 48 processes, on the last commit (cd764f7e) and overloaded cores, met it. `shop` had 1 refusal in 46,000 by default and none in 79,000 with `many`. `desk` had none in 35,000, and 2 in 26,000.

## The rates, and what they cost

[This script](trials/sql-figures.sh) ran on an idle 32-core guest with ext4, with 48 processes, three times for 2.5 s. Commits 31f3ec33 and 094931b9 ran in turn, so others' changes are in the difference. Every answer was right.
SQLite is 3.40 in WAL mode, with `FULL` syncs and `BEGIN IMMEDIATE`. Refusals are in brackets, for the three runs together.

| commits/s | SQLite | before | after | target |
|---|--:|--:|--:|---|
| `shop`, `many` | 3,163; 3,385; 3,394 | 9,990; 9,863; 10,697 (5) | 9,816; 9,539; 9,326 (2) | 5 times: **missed**, at 2.9 |
| `shop`, default | | 4,831; 4,661; 4,693 (4) | 3,006; 3,348; 2,991 (86†) | 2 times: **missed**, at 0.9 |
| `shop` with 1 ms of waiting, `many` | 1,034; 992; 1,016 | 3,950; 3,852; 4,015 (10) | 3,650; 4,105; 3,997 (9) | 5 times: **missed**, at 3.9 |
| the same by default | | 1,636; 1,706; 1,686 (2) | 1,105; 1,164; 1,113 (3) | |
| `desk`, `many` | 3,176; 3,265; 3,040 | 1,759; 1,314; 1,983 (116) | 1,092; 1,220; 1,159 (2) | |
| `desk`, default | | 1,451; 1,194; 1,382 (3) | 1,289; 1,340; 1,303 (6) | |
| `mix` 26, `many` | | 7,309; 6,427; 5,907 (46) | 5,758; 5,784; 5,704 (4) | |
| `mix` 26, default | | 6,712; 6,102; 5,678 (49) | 2,382; 2,379; 2,289 (10) | |
| the gateway in ORM style at 0.1 GB, `many` | | 38,287; 38,970; 39,100 (2) | 36,654; 35,077; 29,968 (0) | 55,000: **missed** |
| the same by default | | 42,576; 39,459; 39,284 (0) | 24,762; 26,221; 24,434 (2) | |

† The slow start then let a kind's first 64 runs go strictly one at a time. They met no conflict, and the whole crowd was then let go at once. Busy cores hid that, since their waits ran out. With those waits lengthened,
8 cores had 17, 18 and 31 refusals, and 1 in each run once one more run went side by side after every eight. That cure (cd764f7e) has not been timed on the idle guest.

No rate rose. The fall by default is the price of [a right answer](sql-first-read.md#by-default-no-reader-moves). That in ORM style with `many` was not traced, and the further turns are its likely cause.

**What stands in the way.**

- With `many`, `shop` and ORM style are still bound by their hottest row, which passes on once in a flush and a half. The budgets of [the one](sql-turns.md#the-roofline-and-where-the-time-goes) and [the other](sql-budget.md#the-budgets) were not measured again.
- By default a kind that locks tables ahead passes them on once in a flush. `shop`'s checkouts are 28% of its commits, so one takes 1.15 ms, or nearly four of SQLite's commits. Without the wait for the flush, 8 cores made 1.4 to 2.1 times as many commits.
- `desk` is **slower than SQLite** under both settings. With `many` every request locks its user, and nearly any two are then rivals. Of 96 s of its workers' time in one traced run, 56 went to lines for rows, which the waiters joined before they had any lock, and 30 to turns.
  Those took 107,000 sleeps for 5,800 requests, since a turn's end wakes a whole group of which one can go. Finer rivalry than by tables, or one line where all are rivals, would be the next steps.

## The other checks of SQL

| check | how | seen |
|---|---|---|
| Django's and SQLAlchemy's suites | `tests/sqlite_rows/orm-suites.sh 4`, in 18 minutes, on the code of 4553e38c | Yes. Django ran 14,725 tests on each side, and SQLAlchemy passed 13,646 on SQLite and 13,647 on rows. 12 failed on SQLite and 10 on rows, and none only on rows |
| The recipes for Python, Django, Rails and better-sqlite3 | `ctest -R sqlite_rows.recipes` | Yes, with none skipped |
| Backups, restores, the archive and standbys | `sqlite_rows.hosts`, `sqlite_rows.copies`, and `histories.quorum` with seeds 1 and 4 by default and 2 and 8 with `many`, on the code of 4553e38c | Yes. 17,785 commits, 20 faults of hosts and 11 restores fitted a serial run |
| One connection, in SQLite's time | `wharf-bench sql-alone --gb 0.05 --seconds 2`, in the runs above | A commit: 0.60; 0.69; 0.66, against 1. A point query: 0.97; 1.03; 1.25, against 1.3. A scan: 1.42; 1.53; 1.61, against 1.5, so **missed** in two. `count(*)`: 2.5; 2.6; 3.3, against 5 |
| A migration of 5 GB in 512 MB | | **No.** It needs about 15 GB of disk. One of 1.5 GB, in a memory cgroup of 512 MB on a busy machine, rebuilt its table in 130 s and indexed it in 23, with at most 172 MB of anonymous memory. Its count and sums were right |

## Wrong guesses

- That the mixes were refused because they lock tables in many orders. That was under a fifth.
- That rings of three caused the lasting deadlocks. Following chains changed nothing by itself, at 15 refusals against 15, until the skipping had an order.
- That skipping only one rival must help. By itself it made 23 refusals of 13, since the two then alternated more often.
- That a fixed delay would do for a slow start. On overloaded cores the first runs take longer than any short delay, so they now wait for each other's ends.

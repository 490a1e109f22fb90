# When a first read fixes the snapshot

The gateway's report in SQL once failed with "saw 4 moves of a container but lacked event 3". That was put down to a snapshot that had moved, and
the report's first read was changed. Nobody had shown the cause.

## The cause

The report makes one read, takes that to have fixed its snapshot, and then asks the workers' shared board who is in the middle of a commit. In ORM style
that read is also billing's first. So the report was of a kind that writes, and moved on when it met a changed row. It then held events of
workers that the board had shown as idle. Its view was of one moment, but not of the moment that SQLite would have given it.

It needs idle workers, so no saturated run showed it. With the old first read, 8 processes at 300 commits/s and a new report every 5 ms, 5 of 32 runs of 3 s
failed. With the same program and the rule below, none of 32 did. `test_so_does_one_that_only_begins_as_a_writer_did` is the same in three statements. The report has its old first read again.

## The options

A transaction reads `a`, another commits a change to `b`, and the first reads `b`. If it is shown the old `b` and then writes it, it must be refused. If it is
shown the new one and then only ends, its first read has not fixed its view. The library must answer before it can know which will follow, so no design has both.

| until it writes, a transaction moves | `shop`, refused | the gateway in ORM style, refused | readers that can move |
|---|--:|--:|---|
| never, as on SQLite | 372 of 5,653 | 453 of 40,781 | none |
| if its first query has ever led to a write (before) | | | all that begin as some writer does |
| **if each of its queries has, in its kind** | 0 of 5,229 | 0 of 19,511 | those that have so far made only a writer's queries |

These are single runs with the default setting, and 48 processes on overloaded cores. The price of the third row is that the first transactions to make a new query may be refused, until one of them has written.
A connection with `PRAGMA query_only` now takes a plain snapshot, as one that is opened for reading always did, so it never moves and takes no locks. The shape of a statement
used to be only its tables and columns, and now also tells a scan, an aggregate and a count from a look-up.

## One moment

`moments_test.py` puts a rival's commits between random queries: points, absent rows, ranges both ways, scans that read ahead and stay open, counts, joins, FTS5, an R-tree, blobs and the schema.
One state of SQLite's own b-tree had to give all of a transaction's results. In 46 seeds, 2,309 of 13,800 transactions moved, and none was wrong. It fails if moving skips the check of ranges.
Its first form did not, since a rival that takes a reader's locks also ends its moving. So some of its transactions now begin with a write.

## By default no reader moves

The third row above is a wrong answer. Strict serializability allows it, since all that the reader is shown is of one moment within its life. SQLite forbids it: a reader sees no commit
that follows its first query, and the report above relied on just that. `test_by_default_so_does_one_that_makes_only_a_writers_queries` read 110 where SQLite gives 100.
The third row now holds only with `wharf_writers = many`, whose operator gives up SQLite's habits by name.

"No design has both" overlooked a third choice, which is that the other's commit waits. Nothing else is possible. At its first result a transaction has not said which rows it will read, so whoever might change one
must wait, or it may be refused. What is known by then is the tables that its kind has read. So [it locks those](../docs/internals/interactive.md#keeping-a-view), if they are contested.

There is a second way to tell that a view has moved. A first query that is run again begins on commits that are ordered but not durable. A second connection that begins afterwards sees only durable ones, and so
sees less than the first will. So a first result now waits for its whole snapshot. That puts a flush into each hand-over of the tables, and is most of the cost.

These are single runs of 2 s with 48 processes on 8 cores, in memory with syncs of 0.15 ms, beside other work. SQLite has `BEGIN IMMEDIATE`. [The other applications](sql-refusals.md#the-applications) are new.

| commits/s by default | SQLite | readers move | tables are locked | **and the first result waits** |
|---|--:|--:|--:|--:|
| `shop` | 4,154 | 6,036 | 5,402 | 3,841 |
| `desk` | 3,872 | 2,124 | 3,291 | 1,967 |
| `mix` 1 | 5,184 | 6,432 | 8,221 | 3,878 |
| `mix` 6 | 5,006 | 11,184 | 8,734 | 5,444 |

| not chosen | why |
|---|---|
| Refuse a transaction that moved and then only read | It has been shown the answer by then, and a rollback cannot fail |
| Stop a kind from moving once one of its readers has | That one is still wrong |
| Lock the tables whether contested or not | Processes that each keep to their own rows would run one at a time |
| Let later readers wait for the flush, in place of this one | Under such writers every query would wait for a flush |
| Begin later readers on the ordered commits too, and let each wait only for a row that differs | It would win the last column back. But every query, on every sort of connection, would need the notes and checks of a writer's. Not built |

**What remains.** `BEGIN IMMEDIATE` also begins on commits that are not durable yet, since it is meant to share their flush. It never moves. But a second connection can lack such a commit, which has not been acknowledged, for one more flush.

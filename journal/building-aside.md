# One way to build data aside

## The problem

Much data could be written in six ways: in one commit; as a layer, row by row; as a layer built bottom-up, through the log or
around it; as a bulk load with its own publishing commit; and, in compaction, by appending to a scratch tree. Each had its own
account of who owns the pages if the process dies. The row-by-row writer was a state machine of five functions that could stop
after any row, and a large value's pages were laid out by two separate pieces of code.

## Options

Only the last was built.

| option | why not, or why |
|---|---|
| give every tree its own `Aside` | three or four commits for each table, so some 20,000 for a transaction on 5,000 tables |
| one `Aside` for a whole layer set | the format has a hidden entry for each tree. Thousands cannot be made in one commit, and until all are, pages would have two owners or none |
| **one builder, two sources of pages** | a small tree takes its pages from the chunk that it is built in, and a large one from an `Aside`. Nothing stops half-way through a tree |

`tree::PageSink` is that seam. `put`, the builder and compaction all lay out a large value through it with one function, so
`Writer::append` went too. The engine lost 181 lines.

A bulk load is now a transaction that reads its table as empty and commits a finished tree as a layer. That opened a gap: the drain
adopts a layer only if the table is still empty, so one put between publishing and draining would have had it copy the whole load.
A put now goes into the layer while the table under it is empty.

We first committed the load through `update`. The simulator objected in three of five searches of a few thousand seeds: a load that had
lost, and so could only fail, asked for priority on its whole table. It now tries once.

## Figures

One process, milliseconds, medians of three alternate runs on an otherwise quiet 32-core guest. Times include the drain. Rows have
100 bytes unless stated. "After" has all of the changes above together.

| | tmpfs, before | after | ext4, before | after |
|---|---|---|---|---|
| one transaction creates 5,000 tables of 10 rows | 133 | 120 | 209 | 146 |
| one writes 10 rows to each of them | 152 | 140 | 244 | 178 |
| one writes 2,000 rows to each of 100 | 316 | 205 | 421 | 262 |
| one writes 1,000,000 rows to one table | 523 | 550 | 676 | 716 |
| 500 bulk loads of 10 rows | 19 | 26 | 78 | 104 |
| a bulk load of 2,500,000 rows of 200 bytes | 728 | 733 | 730 | 745 |
| compaction moves 100 MB of 30 KB values | 427 | 469 | 1,207 | 1,257 |
| the same, of 1 MB values | 223 | 224 | 537 | 410 |

Many small tables gain. A bulk load takes a few more commits, 14 to 52 µs in all, which shows only in tiny ones. The million rows
lose 5%; the likely cause, not profiled, is one more pass over the write set. Bystanders' latency was not measured again.

The format is the same. Each engine was killed at 30 moments of such work, and the other opened, drained and checked the file.

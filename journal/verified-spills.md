# Verifying all that a large transaction reads back

A transaction that outgrew memory kept its arenas in [a mapped file](spilling-transactions.md). Nothing can verify a page as it arrives through a mapping. So silent damage gave
the transaction wrong reads, a value that was misread once could be copied and committed, and an unreadable page ended the process. Five new tests in
`tests/platform/scratch_file_test.cpp` fail on that design.

| option | verdict |
|---|---|
| Verify in a fault handler, with `mprotect` or `userfaultfd` | Not built. A handler cannot throw, and containers often forbid the second |
| A private B+tree with checksummed pages | Not built. Scattered inserts would still read and write a page each, and savepoints would need shadow pages |
| Remove spilling | Not needed. It was the way out if nothing else was sound in time |
| **Sorted runs of blocks that never change, with their checksums in memory** | Chosen. One function reads the file, and it verifies. The page map, the count of faults, the page sums, frozen maps and the commit's last check are gone |

A checksum in memory also catches a write that was lost or misplaced, which one inside the block would not. The file is still synced before rows leave memory.
Safety does not need that, but it lets a transaction that fits in memory outlive a failed write.

## Savepoints

Undo steps point into the map, so they end with it at each spill. A savepoint is never released, and record tables take one for each row.

| option | verdict |
|---|---|
| Write the undo steps out too, and replay them | Not built. A rollback would read the disk, and could fail half-way |
| End a run at each savepoint | Not built. There would be a run for each row |
| **Give each write the depth of savepoints, and hide the deeper ones** | Chosen. The depth fits in padding. A rollback changes only the index, so it cannot fail |

Savepoints with only rows between them become one entry at a spill. The price is that the count of bytes written stays too high after a rollback into such a stretch, which only steers estimates.

## Figures

SQL on rows of 260 bytes, in a control group, with `BEGIN EXCLUSIVE`. The rebuild copies the table into one with a unique index on scattered text. Others were using the disk and the cores, at
load averages of 30 to 190, so only large differences count. The first table's runs were taken alternately.

| 2 million rows in 512 MB, in seconds | mapped (31f3ec33) | runs |
|---|--:|--:|
| load | 13.5, 8.6, 7.2 | 9.3, 9.9, 9.3 |
| of which the commit | 3.4, 2.6, 2.7 | 4.2, 5.6, 3.8 |
| rebuild | over 56, 43.4, 30.8 | 29.1, 27.5, 31.1 |
| `CREATE INDEX` | not reached, 6.4, 6.2 | 4.1, 3.7, 3.2 |
| peak anonymous MB | 177 | 122 |

| in 160 MB, single runs side by side, in seconds | mapped | runs |
|---|--:|--:|
| load 3 million rows | 11.4 | 10.7 |
| rebuild them | over 188 | 103 |
| 1.1 million into a unique index that allows nulls | over 120 | 14.5 |
| the same after a plain `BEGIN` | not run | 12.2 |

A load's commit is slower. It walks the rows two or three times, and each walk now reads and verifies the values too. Keeping each run's totals would spare one walk.
The migration of 20 million rows was not run again.

| instructions a commit, by callgrind, in the calling thread | before | after |
|---|--:|--:|
| one put | 38,535 | 38,457 |
| 8 gets and 8 puts | 104,255 | 104,428 |
| the same with 8 savepoints and a scan | 114,967 | 115,798 |

Repeats differed by up to 160. The last row pays for a larger savepoint, and for keeping the rows that it overwrites.

## What it costs

- Memory is no longer constant: the index takes about 2% of the rows' size, and the filters two bytes a row. Keys of 2,000 bytes make the first a quarter.
- Erased ranges no longer spill.
- Erasing a range that has spilled rows writes an erase for each of them, as it did for frozen rows, and walks those again the next time. Ranges that hide parts of a run would cure that.

## What failed

- `std::stable_sort` takes its buffer from the `nothrow` form of `new`, which the tests' own allocator does not replace. Only ASan showed it.
- Giving a failed batch's space back with `fallocate` raised `SIGXFSZ` under a limit on file sizes. It is now truncated.
- A plain `BEGIN` in 160 MB was still killed, by the notes of its reads. SQL now takes the turn after one write for each 512 bytes of memory, if that is under a million.

# What a cursor on rows costs

`wharf-bench sql-alone` times one connection on rows and on SQLite's own file in turn, with 100,000 rows of 230 bytes. SQLite has WAL, full
syncs and a cache that holds the whole table. These are ratios of CPU time, in memory, each the median of five rounds. The machine was
at a load average of 90 to 300, and runs of one build differed by about a fifth.

| after | point query | by an index | scan | `count(*)` | commit |
|---|--:|--:|--:|--:|--:|
| the first build | 0.92 | 1.02 | 2.39 | 1,592 | 1.9 |
| memory and trees kept, reading ahead, counting by leaves | 0.71 | 0.84 | 1.71 | 3.9 | 1.9 |
| the engine stepping through a run of rows in one call | 1.06 | 0.84 | 1.46 | 3.9 | noise |
| the same, with locks, twice | 1.18; 0.84 | 1.00; 0.98 | 1.11; 1.27 | 4.5; 4.8 | 1.8; 1.8 |

The four changes of the second row were not timed apart. Only counting by leaves touches `count(*)`, and only reading ahead and the kept
memory touch a scan.

**The lone writer misses its target of 1.** In a profile of it, 52% of the samples were in the kernel, for the log's writes, waking
threads and reading pages that had left the cache. The library had 33%, engine included, with no function above 1.3%. On the shared disk a
commit took 1.3 times SQLite's time, at 4 to 5 ms each. So the rest of that gap is the engine's commit, and not SQL.

## Choices

- **A copy of each row stays.** Pointing into the engine's page would save about 7% of a scan, by the profile. But SQLite keeps that pointer across
  other cursors' writes, rollbacks and commits, and each would then need a copy made just in time, which can fail where SQLite takes no error.
- **Reading ahead grows with the scan.** Each call into the store disables cancellation and counts itself for an exit, which a step
  to a row that has been read ahead avoids. Rows that are read ahead are validated like any others, so an optimistic transaction reads ahead only after
  512 steps, and by under 1%.
- **Trees are remembered under the schema's stamp.** An index's count of key fields used to be erased with its entries, and set again by the next
  one, with no change of schema. Now it stays, and the rare change of it, by `REINDEX` after an edit of the schema, draws a new stamp.
- **A blob's writes wait in its cursor.** Each used to store the whole row, and a transaction keeps every version until it ends. So writing
  64 MiB in pieces of 1 KiB would have needed 4 TiB. Every other call stores them first, so there is no second place to read from.

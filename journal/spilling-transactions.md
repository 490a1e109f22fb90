# Transactions that are larger than memory

A transaction kept its writes in the heap, and was refused past 2 GiB. A SQL migration rebuilds a table in one transaction, so it failed at
about 1.2 GB of rows, and needed more memory than that. The target was a table of 5 GB in 512 MB.

| option | verdict |
|---|---|
| Build layers aside as the transaction goes, as a bulk load does | Not built. Every savepoint would have to cut a layer, and SQL has one for each statement |
| A private B+tree in a scratch file | Not built. Its pages move, and cursors, claims and the feed all rely on a write's bytes staying where they are |
| **Take the arena's further blocks from a mapped file with no name** | Chosen. Pointers stay valid, so no reader of the write set changed, and the system decides what stays in memory |

Values and undo steps got an arena of their own, so that a search touches only keys. The undo steps had been a vector of `std::function`
in the heap. A transaction that fits in memory falls back to the heap if the file cannot be had, so nothing that worked needs more disk.

## A disk that fails writes

A shared mapping hides write errors: a page that could not be written out is dropped all the same, and then reads as zeros. At first the commit asked
the kernel for the file's failures. [A check](check-of-0.9-features.md) found two holes in that. The transaction's own reads gave the zeros, and on an
overlay `sync_file_range` reports nothing, so the zeros were committed.

| option | verdict |
|---|---|
| Ask with `msync` on an overlay | Written and dropped. It mends only the commit, and flushes the disk inside the serial section |
| Ask after each read | Not built. A cursor lends bytes, which can be lost after the question |
| Checksums | Not built. The maps' nodes change in place, and every search would have to verify them |
| **Map the file privately. Write changed pages out, sync, and only then free them** | Chosen. The kernel never has the only copy of a page that is not on the disk, so nothing is left to ask |

`/proc` tells which pages have changed, and the count of page faults tells when to look. Both are hints, since only pages that were written are freed. With no
`/proc`, a page that changes after its block went out stays in memory. An error in reading a page back ends the process with `SIGBUS`, as it would with swap.

It costs time and memory. These are single runs of the puts alone from Python, on a shared disk, with values of 200 bytes. The engine was told that it had 512 MB,
but **nothing enforced that**, so the old design never waited for the disk. Private mappings also count towards `ulimit -d` and strict overcommit.

| shared mapping, then private | seconds | CPU seconds | peak anonymous MB | MB written |
|---|--:|--:|--:|--:|
| 3 million keys in order | 2.3, 3.3 | 2.4, 2.9 | 69, 151 | 684, 638 |
| 2 million at random | 7.0, 9.0 | 7.0, 7.8 | 69, 189 | 940, 950 |
| 1.2 million at random, with seeks | 4.3, 5.3 | 4.0, 4.6 | 107, 171 | 635, 507 |

## Figures

These are of the shared mapping, and were not taken again. They are single runs in a control group, on a disk and cores that others were using, at load averages of 60 to 200. Rows had about 260 bytes.

| 20 million rows, 512 MB | seconds |
|---|--:|
| load in one transaction | 80 |
| rebuild the table | 250 |
| `CREATE INDEX` | 93 |

Those three peaked at 117 MB of anonymous memory.

| 4 million rows, in seconds | load | rebuild | rebuild with a unique index on random text |
|---|--:|--:|--:|
| 64 GB, so nothing spills | 11 | 6 | 32 |
| 512 MB | 16 | 25 | 116, with `NOT NULL` |
| SQLite in 512 MB, where the column allows nulls | 11 | 22 | 275 |

## What failed

- **The first load was killed at 512 MB.** The writes had spilled, but the notes of its reads took 100 bytes a row. SQL now takes the turn at
  its millionth write. A caller of the engine's own API should use an exclusive transaction.
- **Random inserts thrash.** The unique index had not finished after 350 s. An insert into a large map touches a dozen pages, and dirties one. So
  a map that has spilled is now frozen in sorted runs with Bloom filters (`written_rows.h`).
- **The runs alone did not cure it,** and it again had not finished after 330 s. The likely causes were that the commit fetched each small value from
  where it was first written, and that this disk reads 8 MB around each missing page. Small values now move with their run, and reading ahead stops
  at the first freeze. The two were not timed apart.

A unique index on a column that allows nulls is still slow. SQLite probes it with a seek and not a get, which no filter answers, so it is not frozen.

## Damage that the disk does not report

A changed byte in the scratch file was committed like any other. Its pages are read through a mapping, where nothing can verify them as they arrive. So the file is verified after the commit has copied the rows,
which reads it once more, and takes 2 MB of memory for each GB. A transaction's own reads before that are not verified, and nor is a read that goes wrong only once.
To cure those, spilled rows have to be read out of checksummed blocks, and no longer be reached by pointers. [That design](verified-spills.md) has replaced all of the above.

# The page index: a fixed hash table, not an array

**The problem.** The first design was an array of positions by page number: 80 MB for 40 GB, 8 GB for 4 TB. It is the simplest
thing that is lock-free. But the shared file has to live beside the database, because containers may share nothing else, so it
is an ordinary file on the disk. Three costs follow. They were reasoned, not measured; the array was never built.

- Random commits dirty all 20,000 of its pages. The kernel writes them back every 30 s by default, in one 80 MB burst ahead of
  the log's syncs.
- Each write-back write-protects them again in every process. With 48 processes that is about a million faults per 30 s: one
  for nearly every commit, often inside the serial section.
- It must grow with the file, and a hole touched on a full disk is a `SIGBUS`.

| option | verdict |
|---|---|
| set-associative table, page tag and position in one word | A set can overflow, and then someone must checkpoint before anyone can commit. |
| one chain through the log for each bucket | A cold page that shares a bucket with a hot one walks the hot page's whole history. |
| the same with a link to "the newest entry of another page" | Two hot pages in one bucket alternate, and the walk is long again. |
| **each entry lists the newest entries of its bucket's other pages** | Chosen. One hop at most, no overflow, and buckets still only grow. |

The table is 2^19 buckets of 16 bytes, 8 MB at any database size. A bucket also holds its entry's page number and whether it
has neighbours, so most collisions are settled without touching the log. At an estimated 100,000 live pages the load is 0.2.

**What it costs.** "Has this page changed?" can be a false alarm, which sends validation to compare keys. An entry is 16 bytes
longer for each neighbour. And the lists depend on the horizon, which caused the one serious bug in this design
(log-records.md, "A wrong guess").

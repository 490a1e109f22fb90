# After a failover, SQLite's cache erased a confirmed commit

A tester, which is a model, found this in release 0.6.0. A connection went on showing a commit that had been undone. Its next write erased the new primary's commit on every host. Loading an old dump over a live database did the same.

**Cause.** SQLite keeps its pages while a counter in the header is unchanged, and its schema while another is. Two histories count to the same numbers, and so did our own count of commits.

**Fix.** That count is now two random stamps of 32 bits, one for the pages and one for the schema. `Caches` compares them at each lock, and shows SQLite other counters if they differ. `wharf load` refuses a `sqlite.pages` that has rows.

**Test.** The first three of `sqlite.Histories`. They fail on 0.6.0.

**Cost.** One random number for each commit, and one read of the head row for each transaction. The row keeps its layout. Two histories with equal counters are confused once in 2^32 times.

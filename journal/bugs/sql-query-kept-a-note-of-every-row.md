# A query kept a note of every row that it looked up

**Found by** an independent tester (a model). One `SELECT` that joined 3 million rows took 636 MB, where SQLite takes 17 MB.

**Cause.** Any query may be followed by a write, so it notes its reads. Only the count of writes bounded the notes.

**Fix.** The notes are counted too. A transaction that has only read becomes a plain snapshot at half a million, and one that has written takes the turn at a million. That join now peaks at 188 MB. The first try gave writers half a million too, which made 300,000 inserts run alone. Making every single query a plain snapshot would refuse the common loop that writes under its query.

**Cost.** A transaction that writes only after that many reads is refused if anything has been committed meanwhile, as on SQLite.

**Tests.** `test_a_query_takes_no_memory_for_each_row_that_it_looks_up` and the two before it, in `tests/sqlite_rows/limits_test.py`. The checker of histories was also run on a build whose bound was 4 notes, and found [an older bug](sql-autoincrement-after-a-turn-in-mid-statement.md).

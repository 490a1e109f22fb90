# A blob handle showed a commit that was not durable

**Found by** an independent tester (a model). Inside `BEGIN IMMEDIATE`, a blob gave a value whose flush was under way, and a power cut took it back.

**Cause.** `sqlite3_blob_open` steps its statement before its parse has ended, so the shim took the step for one of SQLite's own. It did not wait for the disk, end the log or heed a refusal.

**Fix.** That step is the program's if its parse is the outermost. So nothing is replayed under an open blob either, in any database.

**Cost.** Opening a blob can wait for a flush.

**Tests.** `test_nor_does_a_blob` in `durable_test.py`, and `test_nothing_is_replayed_under_an_open_blob` in `tests/sqlite_rows/transactions_test.py`.

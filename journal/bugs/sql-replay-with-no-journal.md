# A replay wrote twice to a database with no journal

**Found by** an independent tester (a model). With `temp.journal_mode=OFF`, an addition to a temporary table was made twice, and the wrong sum was committed to the main file.

**Cause.** A replay begins with a rollback, which undoes nothing there.

**Fix.** A statement that writes such a database is never run again. If its transaction has written the main file, it takes the turn first, so that no later refusal needs that rollback.

**Cost.** Such transactions run alone.

**Tests.** `test_a_database_with_no_journal_is_written_once_and_in_turn` in `tests/sqlite_rows/transactions_test.py`.

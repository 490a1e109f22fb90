# Two pragmas on rows missed attached files

**Found by** an independent tester (a model). It was a lead from reading: `PRAGMA journal_mode` and `secure_delete` with no database's name did not reach an attached file of SQLite's own.

**Cause.** The main file answered them, and SQLite then does no more.

**Fix.** That answer passes the value on to the other databases.

**Cost.** None.

**Tests.** `test_those_that_name_no_database_reach_an_attached_file_of_sqlites_own` in `tests/sqlite_rows/limits_test.py`.

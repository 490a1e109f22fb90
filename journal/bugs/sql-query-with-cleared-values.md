# A query was run again after its values had been cleared

**Found by** an independent tester (a model). After `sqlite3_clear_bindings` and a rival's commit, a query gave two of its four rows and no error.

**Cause.** To go on with a query on newer data, the library runs it again past the rows that it has shown. It did so with nulls.

**Fix.** Clearing the values of a running statement counts as a change of what queries would find, as a write does. Nor is a query run again once SQLite has expired it.

**Cost.** Such a transaction is refused if a later row of the query has changed.

**Tests.** `test_a_query_whose_values_were_cleared_is_not_run_again` in `tests/sqlite_rows/transactions_test.py`.

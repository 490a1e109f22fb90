# A replay ran a statement under other settings

**Found by** an independent tester (a model). An update ran under an authorizer that ignored one column. The program took the authorizer off, and the replay wrote that column. A function, a collation or a limit that was replaced in mid-transaction did the like.

**Cause.** A replay prepares the text again, and put back only the connection's flags.

**Fix.** `shim/settings.c` ends the log when a function, a collation or a limit changes, and at any pragma with a value that is not known to be harmless. A statement of which the authorizer ignored a part is never replayed. [The decision](../sql-what-is-replayed.md) has the options.

**Cost.** Such transactions take the turn at their next write, and are refused if they are out of date by then.

**Tests.** `test_nothing_is_replayed_under_other_settings` and `test_what_an_authorizer_left_out_stays_out` in `tests/sqlite_rows/transactions_test.py`.

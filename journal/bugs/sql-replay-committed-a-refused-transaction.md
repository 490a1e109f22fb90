# A refused transaction was committed by its own replay

**Found by** an independent tester (a model). A `COMMIT` failed on a deferred foreign key, and a rival then supplied the parent. The program's next statement was refused, and its retry stored the charge twice.

**Cause.** The failed `COMMIT` was in the log. The replay stepped it, it succeeded, and only then was its result compared.

**Fix.** The b-tree's commit refuses any write during a replay, whatever statement asks for it.

**Cost.** None.

**Tests.** `test_a_commit_that_failed_does_not_succeed_in_a_replay` in `tests/sqlite_rows/transactions_test.py`.

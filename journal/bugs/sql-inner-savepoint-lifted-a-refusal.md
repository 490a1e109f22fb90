# An inner savepoint with the outer one's name lifted a refusal

**Found by** an independent tester (a model). In `SAVEPOINT s; debit; SAVEPOINT s; credit`, the credit was refused. `ROLLBACK TO s`, the credit again and `RELEASE s` committed it without the debit.

**Cause.** A refused transaction kept only its outer savepoint, so that name meant the whole.

**Fix.** It keeps every savepoint of that name. The inner ones can be rolled back to and released, and the transaction stays refused. Failing those calls too would have left a wrapper with one fixed name no way to reach the outer one.

**Cost.** None.

**Tests.** `test_an_inner_savepoint_of_the_same_name_does_not_pass_for_it` in `tests/sqlite_rows/transactions_test.py`.

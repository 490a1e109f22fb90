# The drop-in lost a failed commit's cause

This was a lead from a tester, which is a model. After a failed `mdb_txn_commit`, `mdb_strerror` said only "Input/output error".

**Cause.** A failed commit aborts, and an abort waits for earlier writers. That wait failed, since the transaction had ended, and its failure replaced the thread's last.

**Fix.** The abort, which returns nothing, leaves no note of that wait's failure.

**Test.** `lmdb.DropIn.AFailedCommitKeepsItsCause`. It fails without the fix.

**Cost.** None.

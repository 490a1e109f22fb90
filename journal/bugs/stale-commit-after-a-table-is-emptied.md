# A stale transaction committed after its table was erased whole and reloaded

**Found by** a tester, which is a model, in plain use. A worker read a row; another process erased the whole table and loaded new rows; the worker's commit succeeded. Only 0.2.1 does it.

**Cause.** Validation takes a read to hold while its table's root is the same page and its leaves are unchanged. The fix for [damaged tables](damaged-table-stops-all-cleanup.md) had every large erase of a whole table
swap in a new base and free the old leaves unchanged. The freed root was the first page to be reused, so the table often got it back.

**Fix.** A table is erased leaf by leaf again. Its base is replaced only when that fails, and then the old root's page is leaked, so that the table cannot get it back. Compaction frees leaks only once older snapshots have ended.
An id for the base, as layers have, would not protect the transactions of 0.2.0, which validate by the old rule.

**Cost.** Erasing a large table whole takes as long as in 0.2.0.

**Elsewhere.** A layer that becomes the table replaces a base of one empty leaf, which is changed if it is reused. Dropped tables' ids and layers' ids are never used again. The mover retires each leaf that it copies.
A backup that cannot commit still replaces the base, in pages that no transaction sees.

**Tests.** `EmptiedTable.*`. Without the fix the first commits in 7 of its 8 rounds.
The simulator's stand-in for a failed read (`txn.passes_layer`) now leaks roots too. A compaction that meets new leaks three times says so with `io`, in one run of 15,000, and the simulator accepts that message only after such a leak.

The simulator also found a slip in this fix, once in 300,000 runs: a failed lock test in a chunk's wait was blamed on its layer, which was tried again with a new timeout. Only the steps' own errors now count against a layer.

## A moved root came back

**Found by** a second tester, also a model, once in 833 random runs. A compaction moved a damaged table's root beside an open transaction. The table was then erased whole, and got that earlier root. Only the present root was leaked.

**Fix.** Validation no longer goes by page numbers across a leak. The root record's version of the leaks rises with each one and never goes back, so if it has changed, every read is compared by value. It does not matter how a root comes back.

**Cost.** Transactions that are open as pages are leaked or freed again compare their reads once. Only damage brings that about.

**Test.** `EmptiedTable.ConflictsWithEarlierReadsThoughItsRootComesBack`, which commits the stale write without the fix.

**Left** (`upgrade/older-transaction-commits-after-a-moved-root-comes-back`). Earlier releases validate by their own rule. Only a change to each leaf would tell them, and the leaves below a damaged branch cannot be found.

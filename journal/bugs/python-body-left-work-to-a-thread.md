# Python committed half beside a thread that had not ended

**Found by** testers, which are models, and shown by a script of the known issues.

**How it showed.** A body made a debit, and left the credit to a thread that it did not join, or that failed, or to a pool. The debit was committed alone.

**Cause.** Threads and pools pass on no context, so nothing showed that the body had started them.

**Fix.** [The calls that start them tell the transaction](../python-bodies.md#threads-and-pools).

A second tester found that a block skipped all its checks unless a third reference held its transaction, though a closure, a global or `self.txn` shares the block's own. That shortcut is gone.
It also found that 300 jobs which never touch the transaction cost a commit 4.4 s. Jobs of one function now share a search.

**Tests.** `python.slips`, `test_work_that_is_left_to_other_threads_is_refused`, and `test_other_threads_may_do_part_of_the_work_or_other_work` for what must still commit.
`python.disk`'s `test_another_thread_may_end_the_transaction` did what is now refused, so it gives its transactions to the reader through a queue.

# Python committed half beside work that would find the transaction by a name

**Found by** testers, which are models, and shown by a script of the known issues.

**How it showed.** A body or a `with` block made a debit, and left the credit to a generator that it never iterated, a callback, a timer, or a task that had begun or failed. The debit was committed alone.

**Cause.** Only work that held the transaction itself was refused, since nothing showed who had started a task, or what it would use.

**Fix.** [A context variable shows the first, and the names in its code the second](../python-bodies.md#work-that-finds-the-transaction-by-a-name).

**Tests.** `python.slips`, `test_work_that_would_find_the_transaction_by_a_name_is_refused` and `test_work_that_is_meant_to_be_left_is_not_refused`.

# Python's search missed a transaction in common containers

**Found by** a tester, which is a model.

**How it showed.** A `with` block committed its debit beside a pending task that had the transaction in a named tuple, a list of 300 items, an asynchronous generator or a wrapper's `__setitem__`.
So it did beside a task's callback, and a `gather` that nobody had awaited and whose tasks had failed.

**Cause.** The search took anything that it did not know for something that leads nowhere. `gather` asks its tasks for their failures, and is no task itself.

**Fix.** [The search enters whole kinds of object](../python-bodies.md#work-that-finds-the-transaction-by-a-name), and a `gather` is judged as a task is.
Python 3.14 also hid a failed task that something still held, since asyncio no longer lists it. Tasks are now noted as they are made. The tests pass on 3.10, 3.11 and 3.14.

The tester also found that only the end of a block made the check, so an explicit commit escaped it, as did every transaction of `wharf.aio`. A commit now makes it too, if the task or thread that began the transaction calls it.
Any other is itself unfinished work for which the block waits, so sound programs would be refused. `python.aio` tests both.

**Still open.** One of the nine cases starts a timer on another thread's loop. That loop runs meanwhile, so no look at it is sure. The README lists it.

**Test.** `python.slips`, `test_work_is_refused_however_it_carries_the_transaction`.

# A Python body committed half of its work

**Found by** an independent tester (a model). A body made a debit, and left the credit to a task that found the transaction in a context variable, or to a coroutine that it dropped. Only the debit was stored.

**Cause.** The search went by what a coroutine held, three references deep, and guessed after a collection. A dropped coroutine was gone before the search.

**Fix.** [A body's coroutines are known by their origin](../python-bodies.md), and none may be unfinished. A `with` block is refused if a coroutine is dropped with its transaction, and both are refused if the loop has a callback or a new task that was given it.

**Test.** `python.slips`: `test_a_coroutine_that_a_body_leaves…` and `test_work_that_is_queued_or_dropped…` fail without the fix. `test_the_coroutines_of_another_thread…` guards sound bodies.

**Cost.** A body that starts a task which has nothing to do with its transaction is refused too, as in Node.

# A `with` block committed half when its unfinished work was wrapped

**Found by** an independent tester (a model), with a decorator, a closure, `to_thread` and `wait_for`.

**Cause.** Dropped and queued work had a search each, and neither looked past a bare argument or two.

**Fix.** One bounded search, `transactions_given_to`, serves both. It goes through tuples, lists, dictionaries, closures, partials and inner coroutines.

**Test.** `python.slips`, `test_work_that_is_queued_or_dropped_with_a_transaction_is_refused`.

**Cost.** A block is also refused for a new task that is given a dictionary with the transaction in it, and never uses that. Attributes and globals are not searched, which the README lists.

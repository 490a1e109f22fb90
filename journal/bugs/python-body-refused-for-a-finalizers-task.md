# A sound Python body was refused for a finalizer's or a signal handler's task

**Found by** an independent tester (a model), before the release. A body that only put rows got `TypeError` at random.

**Cause.** Both run on top of the body's frames, so their coroutines held its mark.

**Fix.** Tracking pauses during a collection, and a coroutine with `__del__` or a signal handler above the mark is passed over. See [the design](../python-bodies.md#finalizers-and-signal-handlers).

**Test.** `python.slips`, `test_the_coroutines_of_a_finalizer_or_a_signal_handler_are_not_the_bodys`.

**Cost.** One entry in `gc.callbacks`.

# Python's second `close` could hang, or hide lost commits

**Found by** a tester (a model): `python-exit-hangs-behind-a-daemon-threads-close`, and a lead from reading. A finalizer that closed a handle which a daemon thread was closing kept the
process alive for good. 0.2.0 did not, since its second close never waited. Also, a second `close` returned normally after the first had raised `OutcomeUnknownError` in another thread.

**Cause.** The second close waited until the first had taken the GIL again, which no daemon thread does once the interpreter is exiting. It ran no signal handlers meanwhile,
and never learned how the first had ended.

**Fix.**

- A close outside the main thread, where no signal handler runs anyway, does not ask for the GIL until the engine has closed, and leaves its result in the handle.
  The thread that ends the interpreter waits only for that, and then goes on from where the other was stopped. To return at once instead could have lost deferred commits.
- Each thread that closes raises `OutcomeUnknownError` once. A repeat in the same thread stays quiet, so a `with` block around a handled `close` does not raise again.
- A second close that cannot wait, since it is inside a call, flushes the deferred commits itself.
- The wait runs signal handlers.

**Tests.** `test_a_finalizer_may_close_what_a_daemon_thread_was_closing`, `test_each_thread_that_closes_is_told_so_once` and `test_so_is_a_callback_that_closes_while_another_thread_waits_to`.

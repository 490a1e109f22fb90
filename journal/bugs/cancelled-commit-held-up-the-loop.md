# In asyncio, a read after a cancelled commit held up the loop

A tester, which is a model, found this in 0.7.0. On a stalled disk, or with no majority, each snapshot stopped the loop for up to twice the timeout.

**Cause.** [That read must be final](read-after-a-cancelled-commit-was-not-final.md), and `snapshot` is no coroutine, so it waited for the commit.

**Fix.** All reads together wait at most 1 s for a cancelled commit's flush, or 2 s for it to stop. After that they raise `BusyError` at once, until its fate is known.

**Cost.** A flush of over a second now gives such reads an error, where they used to wait. To delay the cancellation instead would defeat `wait_for`.

**Test.** `python.aio`, `test_reads_do_not_wait_for_the_timeout_after_a_cancelled_update`, which hangs without the fix.

# In asyncio, a read just after `cancel()` was not final

**Found by** an independent tester (a model). The snapshot lacked a bill that was committed a moment later.

**Cause.** The handle learnt of the doubt when the task heard of its cancellation, a turn of the loop later.

**Fix.** A task awaits one future for its whole commit, and that future notes the doubt in its own `cancel`. A task group, and `wait_for` before Python 3.12, cancel the update's task only in a later turn, so the guide says to await them first. Following their private callbacks upwards was rejected: a cancellation that is predicted wrongly would strike the update twice, or for nothing.

**Test.** `python.aio`, `test_a_read_is_final_before_the_task_has_heard…`.

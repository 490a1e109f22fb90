# An update that was cancelled through `wait_for` still committed

**Found by** a model that tested [an earlier fix](asyncio-misreports-commits.md).

**Cause.** `wait_for` before Python 3.12, and any task group, passes a cancellation on in a later turn of the loop. The handle's thread went on meanwhile.

**Fix.** After a body, that thread looks for tasks that are being cancelled. If there is one, it waits for 16 turns of the loop. It always waits on Python 3.10, which cannot say, and while that is quicker than to look. To wait always would tie every commit to a busy loop's pace.

**Test.** `python.aio`, `test_a_cancellation_that_is_on_its_way…`, which fails without the fix.

**Cost.** In one run on a busy machine and a tmpfs, 1 and 16 tasks made a fifth fewer commits, and 100 and 2,000 tasks under half as many (8,200 and 5,300 a second).

At first it chose by the number of commits. Another model found 60 updates a second beside 10,000 idle tasks, and that a backlog, or a task that had once caught a cancellation, tied every update to the loop. It now times both ways, and passes over tasks that sleep again. `test_updates_do_not_each_look_at_a_crowd…` and `test_a_backlog_and_an_old_cancellation…` fail without that.

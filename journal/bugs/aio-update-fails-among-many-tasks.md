# An asyncio update failed among many tasks

**Found by** an independent tester (a model). With 150,000 tasks it hung for seconds, and raised `RuntimeError: Set changed size during iteration`.

**Cause.** `asyncio.all_tasks`, on the handle's thread, starts again whenever the loop makes a task, and gives up after 1,000 tries.

**Fix.** The set is copied in one step, under the GIL.

**Test.** `python.aio`, `test_an_update_commits_though_tasks_are_made…`.

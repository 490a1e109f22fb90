# Node's scans read their range late

A tester, which is a model, found this, and release 0.7.1 has it. A program that reused one Buffer or `where` object for two walks got the second range's rows from both.

**Cause.** `keys`, `scan` and `find` were generators, whose code runs at the first step and not at the call.

The same mistake was in five more calls:

- `batch` copied its bytes after the whole iterable had ended, so a generator that reused a Buffer stored only its last row.
- Node's `feed`, and asyncio's `feed` and `wait_for_change`, read their point or keys at the first step.
- Level's `clear` read its bounds in the body, and so erased another range. A `seek` read its iterator's bounds again too.

A generator that has thrown also says that it is done. So a loop that went on after an error took part of a range for the whole.

**Fix.** Each call copies its arguments at once. Node's walks, and a feed commit's changes in Node and Python, throw their failure again at every later step.

**Tests.** In `node.api`, `node.abstract_level` and `python.aio`, those that end in "that it was called with"; and "a batch takes each write as it is yielded" and "a walk that has failed never says that it is done". Also `test_a_large_commit_can_be_read_again_until_it_expires` in `python.feed`. Each fails without the fix.

**Cost.** `batch` copies each Buffer once more. asyncio's two calls are now plain functions that return a coroutine and a generator.

# Node's close failed after two million puts

An independent tester (a model) found it.

**How it showed.** After 2,200,000 calls of `put` that were not awaited, `close` gave a `RangeError`. Every row was stored.

**Cause.** `Promise.allSettled` takes at most about two million promises.

**Fix.** The close awaits each in turn.

The tester's script shows it. That needs 5 GB of memory, so the suite has no test of its own.

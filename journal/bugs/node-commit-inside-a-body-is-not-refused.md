# Node did not refuse a commit from inside a body

A tester, which is a model, found this, and release 0.7.1 has it. A body called a helper that committed through the same handle. The update ran twice and was rolled back, and both inner commits took effect.

**Cause.** The engine's check goes by thread. Node's body runs on the main thread, and the inner commit was only queued behind it.

**Fix.** While a body runs, its handle rejects `put`, `erase`, `batch`, `update` and `commit` with `WHARF_INVALID_ARGUMENT`. It still queues `table`, `records` and `sweep`, which do no more if they are repeated.

**Test.** "a commit from inside a body is refused" in `node.api`. It fails without the fix.

**Cost.** A program that did this now gets a rejection.

## Through another handle

That fix was a flag on the handle, so each rerun still repeated a commit through a second handle of the same database. The flag is gone. The main thread now enters the engine's own list of running bodies, and asks that before it queues a commit.
So the rule is the same as in C++: another handle is refused in a rerun. "a rerun's commit through another handle is refused" fails on 0.7.2. It costs two small allocations for each body, and a native call for each commit.

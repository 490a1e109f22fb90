# `close` could do nothing, and say nothing

**Found by** a tester (a model): `clients/forked-worker-close-does-nothing`, `close-beside-a-watcher-loses-deferred`, `close-beside-a-watcher-leaves-log`,
`ctrl-c-in-close-hides-the-log` and `python-close-only-warns-of-lost-commits`. Deferred commits were lost after a close that had returned, or the log stayed with no warning.

**Cause.** Closing was a side effect of the last reference, and `close` returned at once unless it held that. Inherited snapshots counted, and so did the copy that each
Python call took. Python also turned every error of a close into a warning, which cannot be given while `KeyboardInterrupt` is set.

**Fix.**

- `close` on any copy waits for the handle's deferred commits, or gives `outcome_unknown`. That wait is its cost.
- Transactions and loaders hold the engine, not the handle, so inherited ones do not keep a child's engine open. Of two threads that close at once, the one that ends the engine reports.
- Python's calls share one copy (`bindings/python/handle.h`). `close` waits up to 2 s for those of other threads; a longer wait could deadlock with a body. It raises `OutcomeUnknownError`,
  and becomes the context of a signal's exception. A handle that is only garbage-collected now warns too.

A C++ copy on the stack of a thread that a fork left behind still keeps the child's engine open. Its deferred commits are flushed all the same.

**Tests.** `Handles.ClosingOneCopyFlushesDeferredCommits`, `Handles.AnInheritedSnapshotDoesNotKeepAChildsHandleOpen`, `python_closing_test.py`, and `test_close_raises_if_deferred_commits_may_be_lost`.

# A second task was not told of its lost commits

**Found by** a tester, which is a model, in the first fix for [lost deferred commits](fate-of-an-ordered-commit-was-misreported.md).

**How it showed.** Two asyncio tasks each deferred 100 commits across a failover and back. One was told. The other's wait succeeded with 80 gone.

**Cause.** The handle reported a loss once to each thread, and tasks share a thread.

**Fix.** The engine cannot know who shares a handle, so it no longer guesses. The handle gives out no ticket while it has a lost one that nobody has asked about. At first it refused every commit, and the simulator showed that this stops a cluster whose workers never reopen. Node and asyncio ask about each of theirs, and records no longer defer any.

**Test.** `Nodes.NoCommitFollowsALostDeferredOneThatNobodyHasAskedAbout`.

**Cost.** A program that waits for only its last ticket must reopen after such a loss. Defining and sweeping records wait for a flush for each batch.

# A feed held up the event loop while a standby installs a copy

This was a lead from a tester, which is a model. It repeated in asyncio and in Node, with a copy that the tests' `set-role` begins: the loop stood still until the handle's timeout.

**Cause.** Both read the feed's next commit on the loop. That pins a snapshot, which waits in `Lane::pin_on_node` until the copy is whole.

**What failed.** In eb65add9, asyncio read each commit on another thread on a standby. The next tester found that feed 10 to 75 times slower, and stopped while the loop's executor was full, so it was undone.

**Fix.** Before each read, both ask whether a copy is being installed. If so they wait through the notifier, which already asked that, and needs no thread.

**Tests.** "a feed leaves the loop free while a standby installs a copy", in `node.api` and `python.aio`. Both fail on 0.7.2.

**Cost.** A few loads for each commit. Such a feed no longer ends with `busy` at the timeout, but sleeps like an idle one.

**Still open.** A copy that begins between the question and the read still holds the loop, as it can for any of the notifier's waits.
A local snapshot and a walk over a large commit's changes wait in the same place, as `standbys/node-read-holds-the-loop-during-a-copy` shows for the first. Neither is asynchronous, so each can only wait or fail.
To fail at once would turn every short install into errors for programs that now wait it out. A handle with a short `timeout` has that.

# A feed holds up the event loop while a standby installs a copy

This was a lead from a tester, which is a model. It repeats in asyncio and in Node, with a copy that the tests' `set-role` begins: the loop stands still until the handle's timeout.

**Cause.** Both read the feed's next commit on the loop. That pins a snapshot, which waits in `Lane::pin_on_node` until the copy is whole.

**What failed.** In eb65add9, asyncio read each commit on another thread on a standby. The next tester found that feed 10 to 75 times slower, and stopped while the loop's executor was full, so it was undone.
A read that refuses to wait for a copy is left to try.

**Still open.** Both do it yet, as `standbys/node-feed-holds-the-loop-during-a-copy` shows for Node. No fix was tried there. `inOwnThread` would start a thread for each commit, and neither `close` nor a signal can end its wait.
From reading, a walk over a large commit's changes and a local snapshot wait in the same place, in both languages. Neither is asynchronous.

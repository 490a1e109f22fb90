# A feed holds up the event loop while a standby installs a copy

This was a lead from a tester, which is a model. It repeats in asyncio and in Node, with a copy that the tests' `set-role` begins: the loop stands still until the handle's timeout.

**Cause.** Both read the feed's next commit on the loop. That pins a snapshot, which waits in `Lane::pin_on_node` until the copy is whole.

**Fix, for asyncio.** On a standby it reads the next commit on another thread.

**Test.** `test_a_feed_leaves_the_loop_free_while_a_standby_installs_a_copy` in `python.aio`. It fails without the fix.

**Cost.** On a standby, each commit of the feed takes a trip to a thread.

**Still open.** Node's feed does it yet, as `standbys/node-feed-holds-the-loop-during-a-copy` shows. No fix was tried there. `inOwnThread` would start a thread for each commit, and neither `close` nor a signal can end its wait.
From reading, a walk over a large commit's changes and a local snapshot wait in the same place, in both languages. Neither is asynchronous.

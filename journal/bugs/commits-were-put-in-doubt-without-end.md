# A primary with no majority kept putting commits in doubt

A tester of 0.6.0, which is a model, found this. Only a commit that had waited for a whole second stopped further ones. So a shorter timeout never did, and nor did Node or asyncio.

Now any wait for a majority that times out stops them, until the next confirmation. Test: `Nodes.OnceAWaitForTheMajorityHasTimedOut…`, which fails without the fix.

Node and asyncio order their commits one at a time, so each in a queue then waited for a timeout of its own. Those that were queued through another's whole wait now fail with it. `node.api` and `python.aio` each have a test that fails without that.

Deferred commits for which nobody waits still go on up to 16 MiB.

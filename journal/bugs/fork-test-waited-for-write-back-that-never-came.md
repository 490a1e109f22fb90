# A test of forks waited for a write-back that never came

**Found by** a fixer, which is a model. `WriteBack.AChildForkedWhileTheThreadRuns…` waited in vain in 5 of about 145 runs under load. In another 300, one ran out of time.

**Cause,** by reading. The test forks while another thread is held in a write-back. A load once had its own thread for that, and now does it on the caller's.
So the test passed only when one of the handle's threads happened to write back too.

**Fix.** The test starts a checkpoint on another thread, which always writes back. Its assertions are the same, and it passed 600 runs under load. The engine is unchanged.

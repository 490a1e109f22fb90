# A test hook starved the commit that begins an epoch

Found by `HungryLane.NeverServesAKeptPageOfAnOldValue`, which once timed out waiting for its turn under the shaker. 1,500 more runs had passed. A model traced it, by counting the named steps of 500 runs made beside tests that attach loop devices. Several failed, and their counts showed `history.renews_epoch` and then 1,500 new generations with no commit.

**Cause.** A device event together with a reseed is a [sign of a rollback](../../docs/guide/exactly-once.md#machines-that-are-rolled-back). The next commit begins an epoch, and must lie just where it was built, so it is built again if a generation has to be opened first. That test takes every unusual path, and one of those opens a generation before each commit. So it was sent back for good.
The library that is shipped has no such path: there the second build fits. The first guess, that `Committer::admit` lets a commit be displaced too often, was wrong.

**Fix.** That path is not taken for such a commit once it has been displaced.

**Test.** `HungryLane.CommitsAfterASignOfARollback` times out every time without the fix.

# Node's update gave `snapshot_expired` on a full disk

A tester, which is a model, found this. `update` ran a body again only if it had thrown after an expired read, but Node and asyncio turn a body's error into a rollback. A body that rolls back after such a read is now run again too.

Test: `SmallDisk.ThatIsFullRunsABodyAgainThatRolledBackAfterAnExpiry`, which fails without the fix.

Another model read that these reruns ignored `update`'s limit. They now heed it. Test: `SmallDisk.ThatIsFullRunsNoUpdateAgainPastItsLimit`, which fails without that.

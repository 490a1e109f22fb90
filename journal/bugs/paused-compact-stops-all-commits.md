# A paused compaction stopped every commit

Found by a tester, which is a model.

- **Seen:** `wharf compact` was paused at its `ftruncate`, and a worker's commit gave `busy`.
- **Cause:** it held an exclusive transaction there, so that no commit's new room would be cut off.
- **Fix:** it takes none. Room is allocated again after the call, as it is after a punch.
- **That was not enough.** Checkpoints still waited, so commits stopped once the log was full: `admitted/paused-compact-stops-commits-at-the-cap`. The fix also caused
  [another bug](truncate-takes-the-room-of-commits.md).
- **Second fix:** only a handle that finds itself alone truncates. Beside others the space goes back as a hole, and a shared hint asks the last closer to cut the file.
  It costs this: `ls -l` shows the old length while others have the database open. If the session ends in a crash, or Wharf 0.2.0 closes last, that lasts until the next compaction.
- **Left:** a handle that opens during the pause of a lone truncate waits for it, once the log is full or the file must grow: `admitted/paused-truncate-holds-up-newcomers`. A first opener and a last closer
  hold up more than that. And on a file system without holes the truncate is made beside others too, since nothing else gives space back. A late truncate cuts all that lies past its offset, and nothing can take back a paused
  process's next call. Truncating through a link that a waiter can remove fails too: the call may have followed the link already.
  A prototype of that cut off the waiter's new bytes in 227 of 148,256 races on ext4 and tmpfs. Unlike a write, a truncate reads nothing of its caller's once it has the file's lock.
- **Tests:** `Compact.BesideAnotherHandleGivesTheSpaceBackAndLeavesTheTruncateToTheLastClose`. Three that pause a compaction at its truncate now open their handle during the pause.
  The simulator excuses `busy` only for such a handle.

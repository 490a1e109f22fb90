# One failed write-back of `-shm` keeps openers out until every handle has closed

Found by a tester, who is a model. **It is still open.** The refusal named the wrong cause; it now says what happened and what to do
(`UnusualHost.ANewcomerHearsThatAFailedWriteBackKeepsItOut`).

Three cures were worked through, and none was built:

- **Carry the session on.** The failed pages count as clean, so any may have been evicted and read back old before the failure is heard of. Nothing tells which.
- **Start a new session beside the old handles.** One may be paused between its last check and a write to the log, the header or a block. Its announcement of that is in the memory that
  was lost, and it would wake to overwrite confirmed commits. A read-only handle is no exception: it flushes commits in doubt, and checkpoints if it closes last.
- **Let a handle prove by a file lock that it is not writing.** That would be safe, and 0.2.0, which takes no such lock, would count as writing. But the paused handle still holds the presence and user locks.
  Every first opener, last closer and restore needs those to be free, in 0.2.0 too, so each would need a second way to exclude the others. That is a new membership protocol,
  in which a slip loses data, to cure a stop that loses none.

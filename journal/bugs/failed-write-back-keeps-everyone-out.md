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

A fourth was then built, as a prototype, and not kept:

- **Prove that no page has left memory.** Each handle maps `-shm` a second time, faults all of it in, and never touches it again. An eviction clears that mapping's entry for good, which `/proc/self/pagemap` shows.
  On hearing of a failure the handle dirties every page, and goes on if all entries are still there. The script passed 3 times of 3.

  | on ext4, best of 60, on a busy machine | before | with it |
  |---|---|---|
  | a first open, a read and a close | 1.0 ms | 15 ms |
  | the same beside a holder | 0.3 ms | 5.6 ms |
  | resident memory of a handle | under 1 MB | 28 MB |

  It also takes an `fstat` at each check, to follow the file's growth. And it cures only the script's case: one page evicted at any time since the open, even an unused one, leaves the same stop.
  Evictions are what makes a failed write-back harmful, and the unused pages that it brings in are the first to go.

A second look, by another model, found no small cure. The check that a joiner makes of the index against the log (`log/index_check.h`) cannot stand in for that proof: slots, announcements and staged records have no other copy to be compared with.
The script is `admitted/one-failed-write-back-keeps-everyone-out`.

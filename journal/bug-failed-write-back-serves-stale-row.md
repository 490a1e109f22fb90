# After a failed write-back of `-shm`, reads were stale, and a newcomer could lose a commit

**Found by** a tester (a model), from what the documents admitted: `admitted/failed-write-back-serves-stale-row` and `admitted/partly-failed-write-back-misleads-newcomer`.

**Cause.** A page whose write-back failed comes back old once it is evicted. Reads asked the kernel about failures only once in each tick, for speed. And the kernel does not tell a
newcomer of a failure that another program has heard of, so the newcomer compared the head with the log. It did not compare the index, whose pages can go back alone.

**Fix.**

- Each snapshot asks the kernel, and so does each read that consults the index. Pages that the lane has already checked need no call.
- On an overlay the only call that answers also flushes the disk's cache. There it is made whenever the process has had a page fault since the last one, since an evicted page cannot be read without one.
- A joiner checks every record since the horizon against the index, and every generation against the table of segments (`log/index_check.h`). It stops once a member has flushed a later commit.
  Checking only the newest generation would not do: a page may have been dirty for 30 s.

A sum over the index would be cheaper for a joiner, but a kill between the two updates would spoil it for good, and 0.2.0 would not keep it.

**Cost.** COST

**What is left.** On an overlay, another thread's page fault is counted an instant after its page is readable. A newcomer cannot check the other pages of the state, such as a paused member's announcement;
that member fails at its next check.

**Tests.** `FailedWriteBack.EndsTheVeryNextSnapshotOrReadOfAPage` and `OfTheIndexAloneIsFoundByANewcomer`. The first replaces `SoundSharedMemory.ReadsAskTheKernelAboutItOnceATickAtMost`, which demanded the window.

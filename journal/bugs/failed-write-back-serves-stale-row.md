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

**Cost.** Three runs each, in turn with 0.2.0, on 32 cores with a noisy host. The build also had the other fixes of its day.

| | 0.2.0 | with the fix |
|---|---|---|
| a cached snapshot and get, from Python | 0.56, 0.60, 0.90 µs | 1.27, 1.33, 1.98 µs |
| gets a second on 1 GB, each in a new snapshot | 534,000, 632,000, 684,000 | 410,000, 446,000, 454,000 |
| joining an idle session with 21 MB of log | 0.25, 0.27, 0.31 ms | 4.1, 5.4, 5.9 ms |
| the gateway's p99 at 25,000/s with faults | 1.0, 1.5, 16 ms | 1.6, 1.9, 2.2 ms |
| the gateway, saturated | 36,000, 53,000, 108,000/s | 59,000, 61,000, 68,000/s |

Threads that share a handle take turns at the system call. That, and reads on an overlay, were not timed.

**Overlays.** There a read asked the kernel only after a page fault, and another thread's is counted an instant after its page is readable. A script had a parent make the fault, to hold that instant, and got a stale row.
The failure, the eviction and that fault must all come within 10 ms, with no other fault in the process. And the index must go back alone, since a snapshot now checks that the head has not.

The cure removes the counting of faults, so that every answer asks. The script then passed, and `UnseenWriters.OnAnOverlayTheVeryNextSnapshotHearsOfAFailedWriteBack` took its place. But each question is a flush of the disk's cache, and every snapshot and every read of a page that the lane has not checked asks one. On a busy machine a cached snapshot and get
took 146 to 263 µs in place of 5 to 6, and 5 to 7 ms at p99 (three runs each). Every read in a container's own layer now waits for the disk. It was kept, since speed is no reason for a wrong answer. No cheaper call that reaches the file beneath is known.

**What is left.** A newcomer cannot check the other pages of the state, such as a paused member's announcement;
that member fails at its next check.

**Tests.** `FailedWriteBack.EndsTheVeryNextSnapshotOrReadOfAPage` and `OfTheIndexAloneIsFoundByANewcomer`. The first replaces `SoundSharedMemory.ReadsAskTheKernelAboutItOnceATickAtMost`, which demanded the window.

## A copy put back behind a reader's `wait`

**Found by** a tester, which is a model. A deferred commit began a generation, a read-only handle confirmed its ticket, and an earlier `-shm` was put back. An idle handle read the old row, and the writer's close spun for ever.
Once, the commit was gone after reopening. Twice, a copy that was put back in the middle of a call aborted the process.

| cause | fix | test |
|---|---|---|
| Only the header's note shows a new generation, and only handles that write made it before they confirmed | any handle does, at the cost of one write for each generation | `JustPutBack.HidesNoCommitThatAReadOnlyHandleHasConfirmed` |
| A background thread opened a generation on the older state, which took *durable* past the note, and recovery past the commits | a flusher writes no opening whose previous end has a record, at one more read for each generation | `PagerTest.SoDoesANewGenerationThatWouldPassOverCommits` |
| A wait for a position past the head kept flushing nothing | it ends the session | `PagerTest.AWaitForAPositionPastTheHeadEndsTheSession` |
| A broken invariant of the shared state was taken for our own bug, if the salt was right | it ends the session, but in the simulator | `PagerTest.SoDoesAHorizonThatHasGoneBack` |

The tester's fuzzer lost a confirmed commit in 7 of 1,057 tries before the second fix, and in none of 1,162 after it. In 3 of those the database was then refused as newer than its log, which was not traced: the copy had gone in while a checkpoint was at work.
A deferred commit that begins a generation, and that a reader has seen but nobody has confirmed, is still noted only within two seconds.

**Left at first, and gone with `-shm`** (`admitted/shm-put-back-during-a-checkpoint-refuses-opens`): the refusal as newer than its log. The script repeats the race. No fix was tried, for lack of time.

**Left at first, and gone with `-shm`** (`everyday/reads-on-an-overlay-wait-for-the-disk`), found by a tester (a model). On an overlay the check before each answer is an `msync`, which flushes the disk's cache. A snapshot with one get went from 5 to 340 µs,
a scan of 20 MB from 0.16 to 1.66 s, and four writers that read a row and write it made 2.5 times fewer commits. The check stays, since without it a read can be stale.

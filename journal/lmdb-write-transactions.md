# When LMDB's write transactions share flushes

An LMDB program cannot run a transaction again, so its write transactions map to exclusive ones. The plan assumed that
they would share flushes, since an exclusive transaction ends when its commit is ordered. They did not:
`begin_exclusive` showed only durable data, so each writer waited, holding its turn, for the flush of the one before.

Six threads, one put in each transaction, ext4, three runs of half a second each, on a 32-core guest that had other work:

| An exclusive transaction starts from | commits/s | commits for each flush |
|---|--:|--:|
| what is durable | 3,564 to 4,762 | 1.00 |
| what is ordered | 21,736 to 22,672 | 3.49 |

So the engine gained `Sees::ordered`, and at first the drop-in used it. I argued that only a program that acts outside
the database before it ends its write transaction could tell. That was wrong: a read transaction sees only durable
commits, so one begun under the write lock missed commits that the writer saw. Four processes that each read a counter
that way, and stored it plus one, lost increments.

| Option | Verdict |
|---|---|
| A reader waits for the flush if its own process holds the write lock | Wrong when the writer asks another process to read, and the writer can still act on a commit that a power cut undoes |
| Every reader waits for all that is ordered | Right for readers, but each pays a flush beside any writer, where LMDB's never wait |
| The writer starts from what is durable | Right in every case, and it is what LMDB does. Writers no longer share flushes |

The drop-in takes the last. On the gateway (48 processes, 0.05 GB, two runs of 3 s each, in turn) that cost it two thirds of
its rate: from 10,237 and 10,856 commits/s to 3,154 and 3,284. LMDB made 2,534 and 3,039.

`MDB_NOSYNC` could have become a deferred commit. But under LMDB every process sees such a commit at once, and Wharf's
snapshots see it only when it is durable. Serving older data is worse than being slower, so those commits wait too.

## What other people's programs found

- I had a cursor stay "deleted" across `MDB_GET_CURRENT`, so that `MDB_NEXT` returned the same row. LMDB moves on. Its
  manual says only that both return the same record after a delete; python3-lmdb's `testDeleteDuringIteration` failed.
- The random comparison found one difference that is LMDB's own: in 0.9.24, a cursor that has been at the last row can
  miss that row after deleting the one before it. The drop-in returns the row, and the comparison steps around the case.

## Sharing flushes after all

Eight processes that each stored a key of their own took a flush for each commit. The table above has two objections to starting from what is ordered, and each needs
only a wait in the case that it names.

| objection | what prevents it now |
|---|---|
| The writer can act on a commit that a power cut undoes | Every call that reveals data first waits for the flush. That is the default in `guarded`, and only a few calls opt out. A get, a delete and a put that reads wait only if that row's leaf has changed since the durable position. A plain put reveals nothing. If the tables have changed, the writer waits as it begins |
| A reader that begins under the lock, in any process, misses what the writer sees | The writer publishes its position, and a snapshot that begins below it waits. So that busy readers do not pay a flush each, such a wait makes writers start from what is durable for 32 commits, which doubles up to 8,192 while readers keep coming |

The first version left that position published for good. On a failing disk every reader would then have failed too, so it now counts only while its writer holds the lock,
and a writer that commits nothing waits before it lets go.

The eight now made 2,401 commits in 342 flushes, and the four that increment under the lock still reach 2,000. A program whose readers never pause, or whose writers
use cursors or the same leaf, gets the old rate. Comparing values with a durable snapshot would have been exact for rows, but that snapshot would itself be a reader that has to wait.

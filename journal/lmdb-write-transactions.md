# Making LMDB's write transactions share flushes

An LMDB program cannot run a transaction again, so its write transactions map to exclusive ones. The plan assumed that
they would share flushes, since an exclusive transaction ends when its commit is ordered. They did not:
`begin_exclusive` showed only durable data, so each writer waited, holding its turn, for the flush of the one before.

Six threads, one put in each transaction, ext4, three runs of half a second each, on a 32-core guest that had other work:

| An exclusive transaction starts from | commits/s | commits for each flush |
|---|--:|--:|
| what is durable | 3,564 to 4,762 | 1.00 |
| what is ordered | 21,736 to 22,672 | 3.49 |

So the engine gained `Sees::ordered`, and the drop-in uses it. The price is that a write transaction may read a commit
that a power cut would still undo. Its own commit comes later in the log, so it cannot outlive what it read, and
`mdb_txn_abort` waits until what it read is durable. Only a program that acts outside the database before it ends its
write transaction can tell. Read transactions see only durable commits.

`MDB_NOSYNC` could have become a deferred commit. But under LMDB every process sees such a commit at once, and Wharf's
snapshots see it only when it is durable. Serving older data is worse than being slower, so those commits wait too.

## What other people's programs found

- I had a cursor stay "deleted" across `MDB_GET_CURRENT`, so that `MDB_NEXT` returned the same row. LMDB moves on. Its
  manual says only that both return the same record after a delete; python3-lmdb's `testDeleteDuringIteration` failed.
- Postfix takes `fcntl` locks on the descriptor from `mdb_env_get_fd`. Wharf locks bytes of the data file to prove that a
  process is alive, so the two would collide. The drop-in gives out a separate lock file.
- The random comparison found one difference that is LMDB's own: in 0.9.24, a cursor that has been at the last row can
  miss that row after deleting the one before it. The drop-in returns the row, and the comparison steps around the case.

# A reader without write access, beside writers

Until 0.4.0 such a reader recovered into its own memory, and held a lock that kept writers out. So it was refused beside a service, and kept the service from starting if it came first.

| option | verdict |
|---|---|
| Hand it the shared memory, read-only | Not built. Every read stores to slots, counters and hot pages. No mode keeps root, in a container with a read-only volume, from reopening that memory for writing. And it needs a second way for when it comes first |
| Have a member read for it | Not built. That is a server, and a paused member stops it |
| **Follow the files** | Chosen. It asks nothing new of a commit or a flush |

[protocol.md](../docs/internals/protocol.md#onlookers) has the result.

## What the first design got wrong

| it said | but |
|---|---|
| Replay as far as `db-note` says | A flusher that was paused writes an old note over a newer one, and may die before it mends that. The note is only a lower bound. So the reader goes by the log's own end, and uses the note to spare a sync |
| Take a lock that means "this position or any later", and narrow it | Checkpoints would have had to keep every version for a reader that was paused in between. The end of the log bounds every target, so an exact lock and a second look do as well. Checkpoints already knew that kind of lock |
| Wait for the note to pass the last record, or give `busy` | Then a paused flusher stops the reader. It can sync the log through a descriptor for reading, and compare the bytes with the disk. The price is that it may see a commit just before the members do |
| Hold a lock against writers during that sync | None is needed: every recovery adopts what is on the disk |
| Recover afresh for each later session | An open snapshot must go on through that session's roots, so one memory has to span sessions. The log's descriptor is turned into each new log by `dup3` |

Copying the records into a private log would have made reuse harmless, but takes as much memory as the log, up to half a gigabyte.

The kernel names only one of the shared locks on a byte, so one reader's lock could hide another's. Each therefore claims a range first. The first version stopped there, so a program that locked those ranges could hide every onlooker, whose old snapshots might then read an older row.
Now each snapshot also locks one byte in the order of positions, and a wider lock there keeps every version that it covers. That alone would do for checkpoints. The ranges stay because they give reports a snapshot's age, and 0.4.0's checkpoints honour only them.

## What the simulator found

- After skipping to a later horizon, the index lacked the skipped changes, so cached pages passed for current.
- A reader that had already reached a closed mark's horizon did not raise its own, and looked for entries in the next session's log.
- It missed the end of the last epoch in that case too, and refused a sound increment.
- **A later session's note proves nothing about an earlier record.** The reader had read a record whose write-back then failed, and which was evicted before the recovery. The next session's note lay past it. About one seed in a thousand of one scenario showed that.

Half of all handles were then made onlookers, in every focus. That found three more in 18,000 seeds, each an error with no cause.

- A skip can raise the root's serial by two, which broke an assertion in another thread.
- An in-use mark whose sync had failed was evicted, and the closed mark that came back passed for an older copy's.
- A copy that a power cut had torn was counted as a repair.

One seed in 19,000 of the focus `trays` then gave **a wrong restore**. An onlooker had backed up a commit whose flusher was paused, and a member's increment on that backup ended *before* it.
The member now flushes first. Any call that takes a position from another handle must allow for that.

Two more in 39,000 seeds came from reading a closed file at its mark's horizon. That can lie below the root's `expired_below`, so a snapshot expired for no reason. And it can lie below a member's
backup of the same rows, so an increment on that one did not restore. The position is now the latest of all that the mark and its root name.
That cure at first made the reader stale: it could now start at the very end of a generation, whose segment it then never looked at. That is a planted bug now.

It also showed the limit that the docs give for a record with one copy. Refusing such a record would be stale if its twin were the damaged one and the note were lost.

## What it cannot do

It cannot see a commit that is ordered and not yet written, so it cannot settle one, nor ask a cluster for a round. It could put such a question by a lock, for a tender to answer by another.
That would take up to a second for each snapshot, and was not built. Those calls give `busy`.

A writer on the other side of an overlay does not see its locks. While that writer's note is there, the reader refuses. For one that has come and gone, every root now says that it keeps
nothing below the oldest snapshot that its checkpoint found, so the reader's older snapshots expire.

## Figures

Single runs through Python, of an `-O1` build on a busy machine of 32 cores, on the gateway's database of 0.3 GB. The gateway made 25,000 commits a second under faults.

| | an onlooker | a read-only member |
|---|--:|--:|
| a snapshot of the closed file, median µs | 14 | |
| opening beside the gateway, with about 350 MB of log file, ms | 199 | 2.1 |
| snapshots without a break, median and p99, µs | 484; 4,634 | 0.4; 1 |
| one each second, median ms | 43 | 0.05 |

So following that load takes about 4% of a core. A backup of 345 MiB took 1.9 s beside it, and its restored copy passed `check`.

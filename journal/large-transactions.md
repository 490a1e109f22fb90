# Large transactions: write aside, publish, drain

## The problem

A transaction may write 2 GiB, and must be atomic, while small ones on other keys keep a p99 within 10 ms. Writing a million
100-byte rows takes over a second here. Done inside the serial section that stalls everybody, and a committer that is
displaced starts again, so it might never end.

## Options

Only the last was built.

| option | what is wrong with it |
|---|---|
| one huge record, spilled to the log | its pages are computed against the newest ones, so any commit that splits one of those leaves or allocates a page invalidates it |
| lock the key ranges and write in place | a paused holder blocks others, and a dead one needs an undo log |
| copy the table, then swap its root | costs the table's size, and loses the small commits made meanwhile |
| **hidden layers, published by one commit and drained later** | every row is written twice, and readers merge for a while |

Layers need nothing new from the pager. Every step is an ordinary short commit, so recovery, takeover and checkpoints
need no special case, and a death at any point leaves a valid database with some work to do.

## Choices within it

- **One list in the root page, not a field in each table.** Publishing must be one small commit even for 10,000 tables,
  which cannot edit 10,000 catalogue rows. A layer set has a directory tree instead, and creations and drops are entries
  in it. Readers cache each table's shape until the root page changes, so an ordinary read pays nothing for this.
- **A directory, not one tree keyed by table and key.** The prefix would push a 2,000-byte key past what a node holds.
- **Random table ids.** `create_table` returns an id before the commit. A counter would make any two creations conflict, or
  hand a rolled-back id to another table.
- **Small erases go through every layer.** Then only a layer set makes tombstones, and a layer that has none can become an empty table's
  tree without being copied.
- **Adds are written as sums and repaired.** A third kind of row would have to be resolved by every reader, and checked for size
  at publishing anyway. Treating them as reads would make them conflict. So validation reports a changed counter instead of
  failing, and its sum is written again.

## Figures

One process, tmpfs, on a 32-core guest busy with other builds; the range of three runs, the slowest under `perf`. Times include the drain.

| | seconds |
|---|---|
| 1,000,000 rows of 100 bytes, a fifth of them replacing rows | 1.21 to 1.95 |
| one value of 100 MB | 0.23 to 0.35 |
| erasing all of that as one range | 0.07 to 0.11 |

Beside a 100 MB transaction of 100,000 keys on ext4, eight closed-loop processes on the keys between its own had a p99 of 2.3 ms in one
run and 4.4 ms in another. The chunk size of 96 pages was estimated from the cost of a page, and not tuned.

## Layers built bottom-up

A layer's rows are sorted already, yet they were inserted one by one inside commits, and large values appended in pieces. Now
the bulk loader's builder lays out the pages outside any commit. That also lets large values bypass the log where they lengthen
the file, which halves what they write. Small rows do not: their layer is freed as soon as it is drained, so a sync of the main
file would buy nothing. Nor can values that replace others, since freed pages must go through the log
([free-space.md](free-space.md)).

On tmpfs, in three alternate runs of `wharf-bench load --gb 0.5 --random --value-bytes 100000`, that took 680 to 714 MB/s to
1,080 to 1,118, beside LMDB's 1,125 to 1,181. The newer build also had other changes to the pager, so that is their gain together.
Loads of 200-byte rows did not move: their time goes to loading and copying the table's leaves in the drain.

A million keys of 100 bytes, read and rewritten in order beside 25,000 commits a second on tmpfs, went from 2.35 to 2.41 s to
2.01 to 2.09 s in three alternate runs. Bystanders' p99 rose from 0.8 to 1.0 ms to 1.7 to 2.1 ms. In random order it takes 15 s, of which
its body, run twice, is 10.

## A wrong guess: chunks ahead of the disk

On a disk, bystanders' p99 was 7 to 8 ms, and on tmpfs mostly less. We guessed that chunks piled up in their flushes, and made each
wait for the one before it to be durable (commit ad3a62f). Its test passed without it: a slot's staging buffer normally holds one
chunk, so they wait already. It was removed, and the 7 to 8 ms remain unexplained.

## A bug that the simulator found

A hidden tree is garbage if its owner is dead and has no published layer set. We asked in that order, so that the answer could not go stale,
but read the layer sets at the newest *indexed* position. A process that dies between ordering its publishing commit and
indexing it has published, and that snapshot does not show it. Its layers were freed under the table. The decision is now made
at `Start::settled`, which first finishes the last commit.

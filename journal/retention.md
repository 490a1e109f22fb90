# Old versions for long readers

**The problem.** A report holds a snapshot for a minute, or an hour, while the log must keep resetting. So a checkpoint has to
keep what the snapshot sees before it overwrites a page. An hour at 25,000 commits/s touches most of a 40 GB file; side files
must stay under half of it; old reads may be at most three times slower; and any checkpointer may stop half-way.

## Whole pages or deltas

Both were built. The loser is in commit cb3c877 (`WHARF_WHOLE_RETAINED=1`). Gateway, S=2, 10,000 commits/s, one 30 s report, on
tmpfs, one run each:

| | peak retained |
|---|---|
| reverse deltas | 8.4 MB |
| whole pages | 317 MB |

The file is never synced, but the kernel writes it back all the same, so whole pages would also have doubled the checkpoint's
device traffic.

## How a reader finds its version

Only the last was built.

| option | why not |
|---|---|
| a shared map from (snapshot, page) | Unbounded, lock-free, and safe against late writers: the hardest structure in the engine, for a side feature. Its work grows with the number of snapshots. |
| a file for each snapshot, unlinked at its end | Late writers are harmless, which is attractive. But 1,000 readers mean 1,000 times the work, and readers would hold up writers after all. |
| a sorted run for each checkpoint, found by the page's stamp | No shared index. But a hot page needs one hop for each checkpoint since the snapshot: about 1,000 after an hour. |
| **a link in the main-file page's header** | Chosen. |

The link is written with the page, so there is nothing else to publish, and a late write carries its own valid link. The chain
has one record for each version that some snapshot sees, however many snapshots or checkpoints there are. When the same bytes
keep changing, as with a counter, the old delta still works from the new page, and is linked again at no cost. When a delta
passes a quarter of a page it is replaced by the whole page, which works for good.

**The trap.** The link is outside the page's checksum, since two checkpointers of one target may choose different ones. A read
that races with a write can pair the new page with the old link, and a whole-page record would then give an intact page that
is too old. So each record says up to which snapshot it is right, and the reader checks that. The same check makes expiry and
reused space safe with no further protocol.

**Left over.** Records for short snapshots stay until every older snapshot ends, because space is freed by whole extents. The
file's space is punched out, so its apparent size stays at its peak until the first opener after a clean close. After a crash
the opener used to cut it off too, but that took 0.7 s for 5 GB, of the 1 s allowed for reopening. It now takes the extents as free.

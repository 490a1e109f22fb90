# Long readers were ended below the limit

Scripts: `ended-snapshots-expire-a-long-one`, `snapshot-expires-below-its-limit` and `many-snapshots-of-hot-rows-expire`. Testers, which are models, found them.

**How it showed.** A report that needed a few pages expired once short snapshots, long ended, had left 56 of 64 MiB behind it. Another expired at 221 of 256 MiB.

**Cause.** A past is dropped only when the oldest snapshot is newer than all of it, or when its group is rewritten. At seven eighths of the limit the oldest snapshots expired, and only then came the purge that would have freed it.

**Fix.** At seven eighths the purge comes first, and again after each further sixteenth of growth. Snapshots expire only when the next piece could pass the limit. What the last purge left is a hint in the padding of `db-shm`.

**Cost.** Up to three purges, each rewriting every group that has a past, before a snapshot expires; and one for each sixteenth of the limit that ended snapshots leave while a long one holds nearly all of it.
Younger snapshots have a margin of two pieces, where they had an eighth of the limit, while the purge frees what the expired ones held.

| tried | why not |
|---|---|
| the hint in the root's spare word | 0.2.0 takes a root in which that is not 0 for damaged |
| expire only once the limit is passed | with a small limit the file reached 3.7 times that |
| start no new past during a purge | the versions only pile up in bundles, uncounted |

Tests: `Retention.*`.

## Still open: `many-snapshots-of-hot-rows-expire`

Over 2,000 snapshots that each see other contents of the same 64 pages give one group a past of 512 MiB, and all expire. A line has one place for a past, of under 1 GiB, so using all of that only moves the bug.
That was built: the script's 2,300 snapshots then pass, and 4,500 expire at 1,859 of 16,384 MiB. It also doubles the memory that a checkpoint may need, so it was not kept.
To spare the oldest, some younger ones must lose their versions. But a root can only say that all below a position have expired, so those readers, and any of 0.2.0, would be given an older row with no error.
Either cure needs a new format.

Leaving versions in bundles once the past is full was considered too. A line has five parts that can hold them, each under 1 GiB, so no group of format 2 can keep the default 16 GiB.

That was built for format 3, whose trays take what a line has no place for (commit 5aa3b04cf). With the limit on one part cut to a 32nd, the script's load lost its snapshots after 71 of them before, and after 279 with the change.
So it too only moves the bug, since a piece takes all of a group's tray at once. The bundles also escape the count that `retained_bytes_max` limits, which said 34 MiB of 134. It was taken out.
A past that links to an older one was not built. It needs a new flag in the format, and the free space, the audit and compaction would have to read pasts to learn which blocks a line has.

That was weighed again for 0.7, and again not built. A link that could not be read would hide blocks from the free space and from compaction, and release 0.6 would not see them in a file that a crash had left.
So it needs a new format, and it would put stored data at risk to cure an error that loses none.

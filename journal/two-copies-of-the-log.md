# Two copies of the log, and one sync for each flush

## The problem

One bad byte in a record that nobody read again lost every later commit: a script kept 0 of 21 acknowledged rows. Release 0.2.4 could only tell such damage from a torn
write, by a trailer with a sync of its own. With that second sync the gateway fell behind on the cloud disk, at about 17,000 commits/s of 25,000.

## Layouts

A model tried every torn state of a tiny log with each fault, 3.6 million cases, and a probe timed the writes.

| layout | one bad block | one bad extent | blocks in flight garbled | 24 KB on the cloud disk: µs; KiB |
|---|---|---|---|--:|
| 0.2.0 | silent loss | silent loss | silent loss | 1,142; 29 |
| 0.2.4, with a trailer | refused | refused | refused | 2,284; 35 |
| the trailer in the next flush | silent loss | silent loss | silent loss | 1,140; 33 |
| a mirror in adjacent blocks | kept | silent loss | silent loss | 1,154; 57 |
| padding and a parity block | kept | silent loss above its unit | kept | 1,138; 31 |
| a twin, one segment away | kept | kept | silent loss | 1,143; 56 |
| **a padded twin** (dd3ba0a) | kept | kept | kept | 1,140; 53 |

The price is a file of twice the size, up to 4 KiB of padding for each flush, and a third request. A snapshot's position now usually lies above the last commit's.

The prototype staged its padding like any record, and gave up after 16 lost swaps, in up to 3% of flushes. Now padding is never staged. One swap moves the head's end, and
every flusher derives the same bytes from the record before. It needs no room and cannot fail. A committer that was displaced only by padding steps over it without building again.

## What the simulator and the fault scripts found

| finding | cure |
|---|---|
| A recovery skipped its first sync if it had nothing to mend. A killed process's first copy was then in flight together with the twin. 9 of 151 seeds lost acknowledged commits or refused to open | It always syncs first. 0 of 5,000 |
| A killed recovery's repairs were dropped by the next one's failed sync, and still read as sound | A failed sync counts as a flaw, so a checkpoint leaves that log behind |
| A flusher took a bad header in the twin for a cut, and commits waited for a checkpoint | It reads the first copy before it decides |
| Six segments with their twins took 56 MiB under a cap of 32 MiB | Only part of each is used: 30 MiB. Smaller segments would have brought the copies closer |
| The command's warning broke two scripts that read both of its outputs as one | It warns only on a terminal |

Twice the simulator itself was wrong, and rotted both copies: after another database's recovery, and after older files were put back.

Three cases of several faults remain. A repair that the disk dropped goes unnoticed if a third process heard of the failure and died. A flusher that takes over may have both copies in flight when
the first one wakes and confirms their commits, which matters only if a power cut then garbles them. And a garbled copy beside an unreadable one, at the very end, looks like a tear: that is
counted in `log_doubts`.

## What could not be deleted

We expected `log/damage.*` and its callers to go. But both copies are in one file, so emptying or overwriting it takes both. Without that code, commits would be confirmed into a log
that no recovery can follow. The `LostLog` tests cover it. The trailers went, and so did two of the loops that walked records.

## Pace

Padding nearly doubles the log at 25,000/s on a quick disk, by arithmetic, and would double the checkpoints with it. The window's upper limit now grows with the recent share of padding.
Its other limit, the database's size, does not: a sweep writes no more than the database, and a small one would otherwise get a log of hundreds of megabytes. The default cap allows a stretch of 1.5.
The gain on a large database has not been timed.

## Speed

The gateway on 0.1 GB, with 48 processes that were offered 25,000/s for 15 s, under the cloud disk's limits. The machine had a load of 41 to 50 on 32 cores, so no release held the rate. Each ran once.

| | this design | 0.2.0 | 0.2.4 |
|---|--:|--:|--:|
| ext4 on a private loop device in memory: commits/s | 22,000 | 19,200 | 9,200 |
| its mean flush, ms | 1.13 | 1.19 | 2.80 |
| its device bytes for each commit | 2,400 | 1,216 | 1,327 |
| a disk that others were using: commits/s | 8,400 | 9,600 | 6,900 |
| its ideal rate just then | 13,400 | 26,200 | 24,300 |

A flush makes two writes and one sync. At 25,000/s and 40 commits in each, that is 1,900 of the disk's 3,000 requests a second, and 60 of its 125 MB with the zeros of a young log.

We had also blamed the second sync for slow commits after a large erase was killed. That was wrong: with one sync the script passed once at a load of 40, and failed three times of three at 87.
By reading, each scan of the queue then steps over the erased keys, and its commit helps to merge them for at most 100 ms (`Cleanup::help`). So on a slow processor the merge gets a small share of the time.

## An older log, put back with no note

If a copy of the log from the last second is put back and `db-note` is deleted, the database opens without the later commits. The files are then byte for byte those of a power cut at the moment
of the copy, which must open. So only a write to the main file in each flush can tell the two apart.

Commit aef89d7 tried that, with the header's note, unsynced. The log was then refused. But a buffered write takes the inode's lock, which each direct read holds until the disk has answered, and backups read directly.

| 48 saturated writers on 8 cores | the note's write: mean; p99 | commits/s |
|---|--:|--:|
| alone | 4.7 µs; 10 µs | 29,800 |
| beside `dd iflag=direct` of the main file | 5,200 µs; 13,900 µs | 3,900 |
| the same, without the note | | 9,200 |

So every commit would wait for whoever reads the main file, and it was taken out. A store through a mapping takes no such lock. We did not build that: it would bring back a writable mapping of a file, whose faults
and stalls the shared state has just been rid of.

## A log that is deleted just before a crash

No process need run between the two, and the kernel then frees the file. The open is refused. Only a second name or a second file could keep the commits, and neither was built.

- A twin in another file needs a sync of its own, which is the cost that this design removes.
- A second hard link costs a flush nothing, and would survive `rm db-commits`. It would not survive `rm db-*` or a cleaner, which go by pattern or by the inode's times. A name that `rm db*` misses would keep a
  deleted database's rows on the disk.

Whatever set of names holds the log can be deleted in the same instant, so no design closes this while commits are confirmed before they are in the main file.

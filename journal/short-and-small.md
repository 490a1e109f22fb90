# Short-lived programs, and small databases

## Open, commit once, close

A lone visit makes about 1,250 system calls, of which 420 are `statx` and 220 `fcntl`, and ten syncs.

| sync | for | could it go? |
|---|---|---|
| the directory | the log's name | no |
| the log | its first zeros | with the next, if the header were written among them |
| the log | its first segment header | no: the in-use mark must not lead to an empty log |
| the main file | the in-use mark | no |
| the main file | the checkpoint's reserve | if it were known to be allocated already |
| the log | **the commit** | no |
| the main file | the checkpoint's blocks | no |
| the log | its root | if a lone closer named the root only in its mark, and could keep newcomers out |
| the main file | the closed mark | no |
| the directory | the log's removal | but for sessions that have compacted |

So a session with a log needs six, and SQLite's whole visit with full syncs takes 1.0 to 1.9 ms here. Twice its rate would leave 0.6 ms. That allows two syncs and no log: the commit would go straight to free blocks, and a closed mark
would name them. It also allows no shared memory, door or thread, since opening alone takes over 1 ms. That is a second way to commit, which any newcomer would have to be able to take over. It was not built.

Visits a second, by `wharf-crowd visits` for 0.4 s on an idle machine, three runs each and in turn:

| at once | 0.3.0 | now | SQLite in the runs of the last column: WAL | its rollback journal |
|--:|---|---|---|---|
| 1 | 138; 139; 144 | 135; 151; 109 | 662; 710; 536 | 822; 914; 737 |
| 16 | 5,664; 5,591; 5,595 | 4,797; 4,929; 2,692 | 1,303; 1,579; 913 | 516; 616; 331 |
| 200 | 1,816; 1,428; 1,526 | 1,442; 1,110; 1,036 | 829; 882; 699 | 24; 94; 29 |

The host was short of processors in the second and third runs of the new code, and SQLite was 5% to 25% slower in most of its runs than beside 0.3.0. A run of 200 is mostly their start.
**Alone, Wharf has a sixth of SQLite's best rate, and has gained nothing.** Sixteen at once have three times its rate, as they had, less about an eighth. A joiner's profile is flat. The largest new part is the [porter](crowds.md), at 15%.

## What was changed

| change | by itself |
|---|---|
| A new log is allocated in one round, not three | 10 extents for 30. On a busy disk that is mounted with `discard`, the close fell from 8.9, 8.4 and 7.9 ms to 5.0, 5.2 and 5.5, in turn. The table above, which has other changes too, does not show it |
| A small database's segments are rounded to an eighth of their size, not to 256 KiB | A new database of one row has 1.2 MB of disk while open, for 2.9. Once it has been closed, its main file has about 1 MB more of [spare](spare-for-a-full-disk.md) |
| A recovery reads a segment as it needs it, and its search for later records passes over holes | It read 38 MB for one commit, and now under 1. An open after an exit fell from 36 ms to 13 on a busy disk, where its four syncs are the rest. The replay itself never asks for holes, since file systems have had bugs there |

The finer rounding first broke overwrites on a full disk, which a fault script showed. The log's reserve was sized only when a generation began, and the 256 KiB had hidden that from small databases.
It now follows each commit that makes the database outgrow it.

## Nine syncs and one segment

A later trace showed that truncating the spent log took 40 ms on a busy disk with `discard`, as long as all the syncs together. Each of its ten allocations is discarded by a request of its own.

| change | by itself |
|---|---|
| The reserve is not synced if its allocation changed nothing since the in-use mark's sync | One sync fewer, or two if the checkpoint grows the file into its spare |
| A session's first small commit takes no reserve for the log, if the main file has its spare. That commit's segment has room for its checkpoint, and a second commit on a full disk gets the spare, as a first one always did | Two allocations for ten |
| A recovery does not write the tail again if a note says that it was flushed, and both copies agree | Two syncs for four, in an open after an exit |

In turn with 0.5.0 on an idle guest whose host was busy, visits alone rose from 96, 86 and 95 a second to 115, 111 and 117. SQLite made 598 to 646. The first two changes were not timed apart.
**That is still a fifth of SQLite's rate.** The rest of the profile is flat: no kind of system call has a tenth of it, and a visit needs over 3 ms of a busy machine's processor with no disk at all.

The spare's margins now follow a small database's size too, so one row takes 0.92 MB when closed, and not 1.26.

## The budget of a lone visit in 0.9

The target is 2.5 times SQLite's time, and it is missed. In turn with SQLite on idle cores, the medians of 200 to 300 visits were 6.9 and 6.3 ms before, which was 3.5 and 3.9 times SQLite's, and 6.0 and 7.8 ms after, which was 3.5 times in both.
A slower host gave 4.2 times. A visit that only reads makes no sync.

Three changes, not timed apart, took a tenth off the close: a first commit that creates a page no longer allocates the log's reserve, a checkpoint blanks no 256 KiB to compare one page, and the sign-off does not nap.
**No sync was removed.** There are eleven here, and ten where ext4 has a journal.

| of about 6.5 ms, from a trace of the system calls | ms |
|---|--:|
| the syncs | 1.6 |
| truncating the spent log, which with no journal waits for the disk's discards | 0.5 |
| waiting for the two threads to start, park and end | 0.8 |
| 830 calls of `statx` and `fcntl`, most of which check that a descriptor is still ours | 0.5 |
| 900 other calls | 1.3 |
| the rest, which is the program's own code and 270 page faults | 1.8 |

| a sync that might go | why it stays |
|---|---|
| The first zeros', merged with the header's | If their write-back failed, the flush would take the error and write only the header again. Records would then lie over bytes that were never stored |
| The emptied log's, where there is a journal | It was built, and `Growth.FindsTheBlocksOfADeletedLogDurablyFree` asks for it on every file system. A sandbox can hide that there is no journal |

With both gone, and with no thread, a visit would still take about 5 ms. The target needs the second way to commit that is described above.

## A thousand databases

They take 1.2 MB of disk, 0.25 MB of memory and seven descriptors each, and two threads and 0.06 cores in all.

Under a limit of 1,024 descriptors, 145 open. A thousand would leave one for each, and the main file, the log and the shared memory all need one while a commit is possible.
Opening them again by name for each call would fail after a rename or a change of user. A library that raised the limit itself would break its program's `select`. So the error names the limit.

Later, handles in one directory came to share its two descriptors. That leaves five each, and 202 open. Fewer would gain nothing, since the door's thread has five for each in its own table, under the same limit.

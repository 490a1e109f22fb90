# The lesser bugs of one host: fixed, moved and left

The known issues had about 80 rows that lose nothing. Those about transactions, disks, rights and the drop-in were weighed again for 0.9, by a model, from their scripts and their pages in [bugs/](bugs).

## Fixed

| bug | fix |
|---|---|
| A forked child could not read either of two deleted databases of one file name | The log is now matched by the folder that its main file had |
| [Overwrites gave `no_space` though the log had room](bugs/full-disk-picks-a-segment-that-cannot-grow.md) | It was not listed. Segments that have their space are tried first |

## Only moved

Nothing changed in the code for these. Each is now in the manual, and its script still runs.

| row | why it is no bug | now in |
|---|---|---|
| A damaged header, two unreadable copies of a metadata block, ext4 read-only in a flush, a backup beside a damaged page | [Going on could lose more](stops-that-stay.md), or would hide damage | troubleshooting |
| A fed table or a sparse copy on a full disk | [The change needs new room](bugs/feed-never-expired-on-a-full-disk.md), and no finite reserve gives it | troubleshooting |
| A file-size limit under 36 MiB | It is a requirement, and the refusal names it | troubleshooting |
| `poll` gives `outcome_unknown` after a failed flush | That is the promised answer | exactly-once |
| The doctor needs two minutes to name a snapshot | A shorter time would accuse the main job's own report | troubleshooting |
| A Python body drops a coroutine | The program never ran that code. It has since been [refused](python-bodies.md) | python |
| No extended attributes; a grant beside a teammate's log; a restore in a user namespace | [Linux gives no way](bugs/opens-and-rights-that-stay.md) to set those rights. The first two refusals give the cure | rights |
| The drop-in: `exit` in a signal handler (two rows), a lock on the whole file, another build's file, a write through a reader's pointer | POSIX or `lmdb.h` forbids three. The lock cannot be granted beside Wharf's own, and a program might delete a file that gave an error | lmdb-drop-in |

## The lending of room was kept

The one rule that was proposed is to refuse growth at a floor of free space, and to lend nothing. Another program can take the space below that floor, and a closed database then has no room for a log.
So nothing could be erased on just the disks that most need it, which the manual promises. The rows about lending stay open.

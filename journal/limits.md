# What no design can promise

**The problem.** Release 0.7.3 listed 30 ways to lose data or get a wrong answer, and five holes. A reader could not tell a bug that awaits its cure from a thing that no
engine can do, and each attempt on one of the second kind had added a state with corners of its own ([the earlier attempts](losses-that-stay.md)).

**The decision.** A row is a *limit* only if Wharf could avoid it by refusing ordinary use, or not at all. It then stands in
[What they rest on](../docs/reference/promises.md#what-they-rest-on) as an assumption, and its proof stands here. Every other row is a bug, and was fixed.
Most proofs have one shape: two runs leave the same bytes to whoever must decide, and the promises ask for opposite answers.

Each limit keeps its script, in the last part of `tests/known_issues/list.txt`. "Run" below means that SQLite 3.40, PostgreSQL 15 or Debian's LMDB was tried.

## Files

### The log is deleted before a crash

`unlink` and then a power cut need no instruction of Wharf's in between, and the kernel frees a file that has no name and no descriptor. So the commits survive only under a name that they had before.
That name can be deleted as well. One that is hidden from `rm` is also hidden from `mv` and `cp`, and [such a link destroyed confirmed commits](bugs/deleted-log-needs-a-running-process.md).
A log inside the main file would only rename the limit to "the main file is deleted", and the design asks for a log file.

Wharf copies a deleted log back within 2 s, and otherwise refuses the open, so the loss is never silent. Run: SQLite opened with 0 of 20 rows, and PostgreSQL did not start.

### Both copies of the last flush are damaged just after a power cut

In one run the power is cut during a flush, which tears the same sector of both copies. Nothing was confirmed, and the database must open. In the other the flush is confirmed, the cut takes the unsynced notes of the log's end, and that sector
then goes bad in both copies. The bytes are the same. A second sync in each flush would store a witness, but that moves the silence from two faults to three, since the witness can go bad too.
It [held 17,000 of 25,000 commits a second](bugs/damaged-last-flush-passes-for-torn.md) on a slow disk. Any number of copies can be lost together, so some number must be assumed.

Wharf refuses the open if either note survives. Run, with *one* damaged record: SQLite dropped it in silence, PostgreSQL dropped it with one line in its log, and LMDB served the damaged value.

### A file is copied over a live database

Linux has no write that depends on a file's content, and no mandatory lock. A lease would make `cp` wait, but only a file's sole opener can hold one. So a process can be paused between its last check and its write, the
stranger can write meanwhile, and the late write lands in the copy.

### A plain copy of a live database is put back over it

The same holds the other way round: a stranger can replace any block after any check. A copy that has the live header and root may lack any one block, so a check that is sure must read every block that the root leads to, and
do so again before every acknowledgement. Even then the block can be replaced just afterwards. Wharf [samples each checkpoint's writes](bugs/copy-that-read-the-header-last.md), and checksums report the rest as damage.
For both rows, SQLite's manual says that it has no defence, and the others' files are as open.

### ext4 with no journal, or with `fast_commit`

[A plain program that appends and syncs lost synced writes on both](losses-that-stay.md#ext4-with-fast_commit-or-no-journal), so the disk's model does not hold there, and no order of writes and syncs can rest on it.
Wharf could only refuse those file systems. That would refuse ordinary use, since some hosts give their guests no other, and a sandbox can hide the features. `wharf doctor` names them.

### A torn copy of a file of release 0.1.0

Nothing in format 1 ties one page to another, so [a torn copy has the bytes of a sound database](format-3.md#a-torn-copy-of-format-1-cannot-be-detected). To upgrade only on request would break the promise that old files
open, and would still upgrade the torn copy.

## Programs

### A program on the real LMDB deletes a file that it cannot open

No code of Wharf's runs. LMDB's open either fails, and such a program deletes the file, or succeeds, and the program overwrites the file as LMDB's. The `unlink` is the same call as a deliberate purge, and the program does the same
to LMDB's own file after any error. Wharf's header gives `MDB_VERSION_MISMATCH`, which saves the programs that delete only after `MDB_INVALID`.

### The program that feeds a pipe is killed

A reader of a pipe sees the same bytes and the same end, whether the writer finished or died there. Any prefix of a value is a value, and a CSV file that is cut inside its last field is a sound CSV file.
Only a length or an end mark tells them apart. To demand one would break every `producer | wharf put`, so `--length` is offered, and a format that has an end mark must have it.

## Rights

### A descriptor outlives a `chmod`

Linux checks rights at the open, and cannot revoke a descriptor. Every row reaches the main file's inode, which cannot be exchanged under a paused handle, a hard link or a file that is mounted alone.
A process cannot learn who else has the file open, so it could only refuse every commit after every `chmod`. A backup and a restore give new inodes.

### Erased rows stay in a log that is still needed

An archive exists to keep every commit, so a log that it has yet to read cannot be cleared without a gap. And a log whose main file is gone looks the same whether that file was deleted or moved, and a moved one needs it.
To remove either could lose confirmed commits. So `compact` fails and names the file, and never reports as cleared what is not.

## Clusters

### A lagging primary is replaced while nobody can reach it

In one run `a` runs on while its standby `b` is down. Lagging standbys promise that commits go on then, which is why an operator chooses them. In the other, `b` is cut off from `a`, and an operator forces its promotion.
`a` has the same disk and hears nothing in both, so it confirms in both, and its readers get its own rows. A lease would stop commits when the witness is down, which is a quorum by another name, and a frozen machine wakes with a lease that looks valid.

`a` stops as soon as it reaches a host that knows, and is shut from its next start. Its commits are never overwritten.

A copy of `a`'s files that is started under `a`'s name is the same case. If `a` is cut off, the copy and the standbys see exactly what they would see had `a` been moved, and a moved primary must open.

### A whole machine is put back to before its quorum

Its disks, with every mark, are byte for byte those of a run in which no quorum was ever made, and there the database must answer with no relay and no network. Only something from outside the image can know better.
That is what the setting which demands a quorum is for.

### One of three voters is restored with its memory, while a link lives

`b` is imaged, acknowledges `a`'s commit, and is restored. `a` dies. If `c` sent `b` nothing meanwhile, then `b` and `c` are byte for byte as in a run in which the commit never reached `b`, and there they must elect.
To outvote a host that forgets in silence, the quorums of commits and of elections must share two hosts. Of three hosts, one of those quorums must then be all, so one dead host would stop the cluster, which is what three hosts are for.

Wharf notices a restore once any link has carried a message or timed out, which takes about a second at most.

## What is not here

That anyone who may read the main file can lock it, and so hold up opens, has no such proof. A lock file that only writers can open would cure it, but its deletion could let two sets of writers run at once.
That trades a stop for a loss, so it was not built, and the row stays among the known stops.

### A machine that is rolled back and commits before any sign

This is still a bug, and no limit. Let a snapshot with memory be taken after commit *n*, and let the restored machine make *j* commits before it [sees a sign](rollbacks.md), counting any that was already built.
Then the tickets and points of the undone commits *n* + 1 to *n* + *j* can be confirmed, and an increment can be built on a backup that was taken among those positions of the log. No others can: the next commit stores a new tag and ends the old epoch at *n* + *j*.
If no sign ever comes, *j* grows until the session ends.

No better sign can close that. Until something from outside reaches it, the restored machine has the same state and inputs as the first run had, and so gives the same names to its commits.
But the processor's random numbers are such an input, so random bits in each commit would tell the two apart, and [that cure](rollbacks.md#random-bits) was not built.
Only its own remainder has a proof. The snapshot can fall before any commit, so to refuse an undone ticket with a chance of 1 - 2^-*b*, the database must keep *b* bits for every commit that it still answers for.

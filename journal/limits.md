# What no design can promise

**The problem.** Release 0.7.3 listed 30 ways to lose data or get a wrong answer, and five holes. A reader could not tell a bug that awaits its cure from a thing that no
engine can do, and each attempt on one of the second kind had added a state with corners of its own ([the earlier attempts](losses-that-stay.md)).

**The decision.** A row is a *limit* only if Wharf could avoid it by refusing ordinary use, or not at all. It then stands in
[What they rest on](../docs/reference/promises.md#what-they-rest-on) as an assumption, and its proof stands here. Every other row is a bug, and was fixed.
Most proofs have one shape: two runs leave the same bytes to whoever must decide, and the promises ask for opposite answers.

Most limits keep a script, in the last part of `tests/known_issues/list.txt`. "Run" below means that SQLite 3.40, PostgreSQL 15 or Debian's LMDB was tried.

## Files

### The log is deleted before a crash

`unlink` and then a power cut need no instruction of Wharf's in between, and the kernel frees a file that has no name and no descriptor. So the commits survive only under a name that they had before.
That name can be deleted as well. One that is hidden from `rm` is also hidden from `mv` and `cp`, and [such a link destroyed confirmed commits](bugs/deleted-log-needs-a-running-process.md).
A log inside the main file would only rename the limit to "the main file is deleted", and the design asks for a log file.

Wharf copies a deleted log back within 2 s, and otherwise refuses the open, so the loss is never silent. Run: SQLite opened with 0 of 20 rows, and PostgreSQL did not start.

### Both copies of the last flush are damaged just after a power cut

In one run the power is cut during a flush, which tears the same sector of both copies. Nothing was confirmed, and the database must open. In the other the flush is confirmed, the cut takes the unsynced notes of the log's end, and that sector
then goes back to its earlier contents in both copies, such as zeros. The bytes are the same. A second sync in each flush would store a witness, but that moves the silence from two faults to three, since the witness can go bad too.
It [held 17,000 of 25,000 commits a second](bugs/damaged-last-flush-passes-for-torn.md) on a slow disk. Any number of copies can be lost together, so some number must be assumed.

The same bytes also come from a tear in one copy beside rot in the other, or from a failed write that left a new segment's first block unreadable. In both of those nothing was confirmed, and one bad copy or a failed write must not stop the database.
A free segment may be given back to the file system at any time, so zeros at a segment's start always count as earlier contents. All other damage [is refused](torn-or-damaged.md).

Wharf refuses the open if either note survives. Run, with *one* damaged record: SQLite dropped it in silence, PostgreSQL dropped it with one line in its log, and LMDB served the damaged value.

### A file is copied over a live database

Linux has no write that depends on a file's content, and no mandatory lock. A lease would make `cp` wait, but only a file's sole opener can hold one. So a process can be paused between its last check and its write, the
stranger can write meanwhile, and the late write lands in the copy. In the same way, a commit can be confirmed on top of a copy that came after its last check, and that the disk then fails to store.

### A copy is opened before it has ended

A copier that sets the length first, or writes in place, can be paused when all that it has yet to write is there already: zeros, say, for the file's spare room. It need not even have the file open meanwhile. That run leaves the same bytes as one in which it has ended, where
the file must take commits. Its later writes then land on their blocks. The same holds for a file that ends anywhere in its spare room and has no record of its length, as earlier releases leave it.

The row once covered every unfinished copy, and that was [refuted](unfinished-copies.md).

### Both copies of an earlier record are damaged, and nobody has read it since

Each later record holds changes to pages as that one left them. The damage may come just after the later commits are confirmed and just before a crash, when no process runs, and that leaves the same bytes as damage that came before them.
So to read the log again at each commit would save no run that a later fault could not spoil. The open is refused, and salvage keeps the commits before the damage. [It was reproduced](bugs/commits-are-confirmed-into-a-damaged-log.md), also on 0.9.1.
Once a commit is in doubt for such damage, a plain snapshot is refused too, and does not show it.

### A plain copy of a live database is put back over it

The same holds the other way round: a stranger can replace any block after any check. A copy that has the live header and root may lack any one block, so if it is written back without truncating the file, a check that is sure must read every block that the root leads to, and
do so again before every acknowledgement. Even then the block can be replaced just afterwards. Wharf [keeps a tally in the header](bugs/copy-from-a-checkpoint-passes.md), and checksums report the rest as damage.
A copy that truncates the file first, as `cp` does, leaves a sign, and [is noticed](tripwire.md).
For both rows, SQLite's manual says that it has no defence, and the others' files are as open.

### A copy on FUSE that the disk failed to store

The FUSE server reads its own file through the page cache, which has the bytes that the disk lacks, and its sync succeeds once another program has taken the error. So every call gives the same answer as in a run in which the disk stored the copy.
Only writing the whole file again would store it. A server need not keep attributes or times, so no open can tell a copy, and every open would have to do that. The disk's model asks that a read which passes by the cache comes from the disk, and FUSE is refused by default.

### ext4 with no journal, or with `fast_commit`

[A plain program that appends and syncs lost synced writes on both](losses-that-stay.md#ext4-with-fast_commit-or-no-journal), so the disk's model does not hold there, and no order of writes and syncs can rest on it.
Wharf could only refuse those file systems. That would refuse ordinary use, since some hosts give their guests no other, and a sandbox can hide the features. `wharf doctor` names them.

### A torn copy of a file of release 0.1.0

Nothing in format 1 ties one page to another, so [a torn copy has the bytes of a sound database](format-3.md#a-torn-copy-of-format-1-cannot-be-detected). To upgrade only on request would break the promise that old files
open, and would still upgrade the torn copy.

## Programs

### A program on the real LMDB deletes a file that it cannot open

No code of Wharf's runs. LMDB's open either fails, and such a program deletes the file, or succeeds, and the program overwrites the file as LMDB's. The `unlink` is the same call as a deliberate purge, and the program does the same
to LMDB's own file after any error. To keep the rows under another name would bring back what a program deletes on purpose, and leave them out of its copies of `data.mdb`. Wharf's header gives `MDB_VERSION_MISMATCH`, which saves the programs that delete only after `MDB_INVALID`.

### A SQLite connection outside WAL mode copies its file

This once covered every connection that had not asked for WAL mode, on the ground that SQLite calls a VFS at a checkpoint only if its pager has a WAL open. That was [refuted](sqlite-wal-mode.md#connections-that-set-no-mode).
What remains is a program that has set a rollback mode. SQLite has no checkpoints there, so such a program copies the file between two transactions with no call at all, and that run makes the very calls of one that only commits.
The copy is whole only if every commit reaches the main file, which is a database without a log. So it is one more plain copy of a live database.

The copy is refused when it is opened, so it gives no wrong row.

### The program that feeds a pipe is killed

A reader of a pipe sees the same bytes and the same end, whether the writer finished or died there. Any prefix of a value is a value, and a CSV file that is cut inside its last field is a sound CSV file.
Only a length or an end mark tells them apart. To demand one would break every `producer | wharf put`, so `--length` is offered, and a format that has an end mark must have it.

### A Python body leaves work that never runs

One body makes a generator of writes, keeps it in a variable, and forgets to iterate it. Another makes two such generators, and then picks one by what it has read. The generator that is dropped has the same code and history in both, and the second body must commit.
What the author meant to run is in neither. So Wharf [refuses](python-bodies.md) only a generator that a bare call drops. The same holds for a failure that the body itself catches.

### A forked child closes before its parent leaves by `_exit`

In one run the child is a worker, whose parent goes on committing. Its `close` must succeed. In the other, all is the same until that `close` has returned. The parent then makes one more commit, and leaves by `_exit`, which runs no code of Wharf's.
That commit is only in the log, so the main file is not whole, and nobody is left to tell. So the success of a `close` beside a live handle can never mean that the file is whole.

A parent that makes no further commit could be served, if every `close` made a checkpoint and marked the file closed beside the handles that stay. But the parent may be paused just before a checkpoint's write to the main file, which the child can neither await nor stop.
The child could then only fail, as every worker's `close` would beside a busy parent. Nothing is lost: the log has the commits, and a copy of the main file alone is refused.

### A file is moved onto a backup's name on a share

A share can rename, link and unlink, but not exchange. Only a rename takes a name from one file to another in one step, and it destroys whatever has the name at that instant, however lately that was judged or linked.
Every other order of calls has an instant at which the name is free. A kill then leaves no backup under it, and an open creates an empty database in place of a restored one. So one must choose between a race with `mv` and any kill, and Wharf promises to outlast a kill.
A share with no links cannot even take a free name safely.

A tester, which is a model, showed that this is a choice and no proof. An open could refuse to create a database while the old file lies under a name for setting aside. A kill would then cost a stop until someone renames that file, and no data.
That was not built, since every backup job that is killed in that instant would leave no backup under its name, to spare only a file that is moved onto that name in the same instant.

## Archives

### A copy archives to its original's place, and cannot see the original

In one run a service's host is destroyed. A new host restores the database, commits and archives, and a plain restore must then give those rows, as it must for a service that restores itself at each start.
In the other the first host lives, but its archiver is stopped, and the second host is a copy for tests with the same settings. The second host makes the same calls and gets the same answers in both, so the archive has the same bytes.
Its path, its time and its commits cannot help, since a successor may have any. To refuse until an operator speaks would refuse every recovery.
A tester, which is a model, noted that this proves nothing about pruning, which could keep each replaced host's last history until an operator gives it up. That needs a new command, and would keep erased rows past their period after every recovery, so it was not built.

An original that only releases before 0.9 have archived is as unseen on its own host, since the archive has no path of it, and a copy could find it only by searching every file system.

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
`a` has the same disk and hears nothing in both, so it confirms in both, and its readers get its own rows. A lease from `b` would stop commits when that is down, which is a quorum by another name, and a frozen machine wakes with a lease that looks valid.
This holds only while `a`'s relay runs, since [its programs stop without that](primary-lease.md).

`a` stops as soon as it reaches a host that knows, and is shut from its next start. Its commits are never overwritten.

A copy of `a`'s files that is started under `a`'s name is the same case. If `a` is cut off, the copy and the standbys see exactly what they would see had `a` been moved, and a moved primary must open.

So is the promotion of a host that was removed while it was down. It has not heard of its removal, and the primary was told not to wait for it, so the primary sees what it would see had that host been destroyed.

### A whole machine is put back to before its quorum

Its disks, with every mark, are byte for byte those of a run in which no quorum was ever made, and there the database must answer with no relay and no network. Only something from outside the image can know better.
That is what the setting which demands a quorum is for.

Likewise, a lagging host whose whole machine is put back to before its promotion is byte for byte one that was never promoted. The old primary must accept its answer, or no primary could ever restart.

### One of three voters is restored with its memory, while a link lives

Take any protocol for three voters `a`, `b` and `c`, with any witnesses besides, such as etcd. Suppose that it does both of these:

1. `a` and `b` confirm a commit within a time *d*, though no message passes between those two and the others meanwhile.
2. If `a` dies, and `b`'s machine stands still for a time *s* from that moment, then `b`, `c` and the witnesses go on to confirm commits without `a`.

Then a restore that is not announced, and takes *s* - *d*, loses a confirmed commit.

In one run `b` is imaged at time 0, and a commit is submitted to `a`. It is confirmed by time *d*, while the others hear nothing. `a` dies, and what it and `b` had sent them is lost. The image runs again at time *s*, and only then do the others' messages reach it.
In the other run `a` dies at time 0, and `b` stands still until *s*. From then on `b`, `c` and the witnesses have the same state and the same inputs in both, and `b`'s random numbers are no more likely in one. In the second they must go on, without the commit. So they do in the first.

So to be safe against every restore, a protocol needs *d* ≥ *s*: when the third voter and etcd fall silent, commits must wait for as long as a survivor may be paused at a failover. Wharf has a *d* of about a millisecond, and an *s* of 1 s, or 2 s on a slow link or by etcd's clock.
**This does not prove that a sound majority must stop for good.** A protocol that makes commits wait so [has been tried, and loses nothing](restored-voter.md#a-second-attempt). That is why the README keeps this among the known issues.

The same holds for any odd number of voters that is to outlast the death of a minority. It does not hold for four voters, or six, whose quorums of commits and of elections share two hosts.

## The attempt to refute these proofs

A model that wrote none of the code and none of the proofs made this check. It is reasoning, but for the one trial that is named. Three rows turned out to be wider than their proofs.

| row | attack | verdict |
|---|---|---|
| The log is deleted | A hard link; a log inside the main file | It holds, but only because the design asks for a log file. The link loses commits in another way |
| Both copies of the last flush are damaged | Tell rot from a tear; sync twice | **Refuted in part**, below |
| A file is copied over a live database | Make the file read-only or immutable while it is open; a lease; fanotify | It holds. Root ignores the mode, which also shuts out Wharf's other writers. The rest need privileges or a sole opener |
| A plain copy is put back | Notice the copying, and not its contents | **Refuted in part**, below |
| The two kinds of ext4 | Force a full commit with `syncfs` | It holds, by experiment rather than proof. Other programs' syncs still write the metadata that is lost or wrongly replayed |
| A torn copy of format 1 | Check the pages' stamps against the header | It holds. A page that was read too early has a stamp that a sound file could have |
| The real LMDB | Keep the rows under another name | It holds. The proof had left this out, and now answers it |
| A killed pipe | Find the writer in `/proc`, and ask for its exit status | It holds. The writer may be gone before the reader starts, or be on another host |
| A descriptor outlives a `chmod` | Encrypt later pages, with a key in an extended attribute, whose rights are checked at each read | It holds. A plain copy would lose the key, and a descriptor can still write |
| Erased rows in a needed log | Give the archive a new base, or remove an unclaimed log | It holds. The first leaves a gap, and the second loses a moved database's commits |
| A lagging primary is replaced or copied | A lease; shut the primary when its relay dies | It holds. The second stops commits at each restart of a relay, and does nothing for a partition. The row had left out a dead relay and a removed host |
| A machine is put back to before its quorum | Ask etcd or the peers at each open | It holds. The image knows no address. The row had left out a lagging host's machine |
| A voter is restored with its memory | Wait for every voter, and let etcd drop a dead one; watch the VM's generation | It holds for an odd number of voters, and the proof now answers the first. No sign is certain. **Refuted for four or six**, below. The row said one second and three voters, but the code allows two seconds and any number |
| [A clock that is wrong throughout a boot](archive-uptimes.md#what-no-design-can-cure) | Compare with the bucket's date, or with the kernel's word on NTP | It holds. Those would catch many cases, but can be wrong by as much, and a folder has no date of its own. It had no row, and now has one |
| A setting of the clock that nothing recorded | A `timerfd` that is cancelled when the clock is set | It holds while no process runs. Beside a running archiver the timer would close the gap between two rounds |
| What random bits leave of a rollback | Sign the tickets, or keep one digest of them all | It holds. The restored machine has the same key, and a ticket cannot carry a proof about later commits |

The first two of these cures were not built then, so what they would cure was a bug.

- **Rot in the last flush.** The disk's model says that a torn sector is old or new, so a sector that is neither was damaged. The sketch gave each sector a checksum of its own.
  [What was built](torn-or-damaged.md) logs the sums of the old sectors instead.
- **A copy that truncates first.** Each handle maps the file's first page privately, and changes one byte. A truncation discards that page, so one load beside each of today's looks shows that the file was written anew.
  In a trial on ext4 and tmpfs it noticed `cp`, `cat >`, `dd` and Python's `copyfile`, which the row's script uses, and missed only `dd conv=notrunc`. A handle that opens after the copy has no such sign. This one [has since been built](tripwire.md).
- **Four voters, or six.** Of four, commits need three, and an election needs only two sure reports, so the two quorums can share just one host. With three reports they share two, and one dead voter still stops nothing.
  This one has since been built, and `Record.OfFourVotersAnElectionNeedsThreeSureReports` tests it. The model has three nodes, for which the rule is the same as before.
  My first rule went by the number of voters. Five hosts that have lost two are down to four voters, and a restart then stopped them, which a test caught. So it goes by the hosts that may vote.

A watch from a number that two histories have both given out has [its own proof](watches-and-other-histories.md#two-histories-with-the-very-same-number).

## What is not here

That anyone who may read the main file can lock it, and so hold up opens, has no such proof. A lock file that only writers can open would cure it, but its deletion could let two sets of writers run at once.
That trades a stop for a loss, so it was not built, and the row stays among the known stops.

### A machine that is rolled back and commits before any sign

Let a snapshot with memory be taken after commit *n*, and let the restored machine make *j* commits before it [sees a sign](rollbacks.md). Until something from outside reaches it, it has the same state and inputs as the first run had.
The processor's random numbers are such an input, and [nonces](rollbacks.md#random-bits) use them. Two things are left that no design can fix.

- **Forgotten nonces.** The snapshot can fall before any commit. So to refuse an undone name with a chance of 1 - 2^-*b*, the database must keep *b* bits for every commit that it still answers for. A file of bounded size must then either refuse old good names, or accept old undone ones.
- **Chance.** A ticket has 61 bits. If good tickets are never refused, and *N* commits have had their *b* bits forgotten, then *N* 2^*b* of all tickets pass. So the chances that an undone ticket and a foreign one pass multiply to at least *N* / 2^61.

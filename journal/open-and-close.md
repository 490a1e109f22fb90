# Opening and closing without excluding anyone

**The problem.** After the last close the main file alone must be the whole database. After a crash, a missing log must be
noticed. So the header needs a mark that says which, and the last closer has to write it. But a closer may be paused anywhere,
and no opener may wait for it.

## Marks

A closer writes only the closed mark, and a user only the in-use mark, with a higher number. A late write of either cannot undo
the other. The in-use mark is written at the first commit, not at open, so readers of a closed file never write.

**Trusting the shared file.** A joiner must not trust one left by a power cut. Recording the boot id was rejected: a device can
lose its writes without a reboot. Instead some live process must hold a lock in the range named by the file's random session
number. That one test also catches hard links and replaced side files.

This corner gave more of the simulator's findings than the commit path did (bugs.md). It was designed last and had no model.

## The first release left its side files behind, and that lost data

We believed that a late unlink could not be made harmless, so nothing was ever unlinked, and a name was taken as proof of
ownership. Fourteen reproductions, all of ordinary use, showed the price:

- `mv db db-old` and a restart emptied the renamed database, since `-old` was one of our suffixes.
- A spent log stayed beside a closed file. Put a copy back, and the log rolled it forward, or blended two histories.
- Creating a database under a crashed one's name emptied its log.
- Rows stayed readable in `-log` after `chmod` or `rm`.

### Removing files when the remover may be paused

| option | verdict |
|---|---|
| The closer takes an exclusive lock and unlinks, as SQLite does | A pause inside blocks every opener |
| The closer reopens as a "first opener", for whom others may already wait, and unlinks then | The same wait under another name |
| Side files named by session, so that a late unlink hits only old ones | People copy "the file and its log" |
| The remover announces itself, and an opener goes around it with a spare name | A crash then leaves a log under an unexpected name |
| Truncate and leave empty files | A late truncate is no better than a late unlink, and it is not one file |
| **Move each file into a directory that an opener can remove** | Chosen, and later replaced by the first option ([side-files.md](side-files.md)) |

The belief was wrong. `rename` into a directory that has been removed fails, and the kernel tests that under the directory's
lock. So an unlink *can* be fenced, unlike a write: an opener removes the remover's directory, and has called it off for good.
It costs two `mkdir`s, three renames and two `rmdir`s at each last close, and one failing `open` at each open.

What it broke: whoever opens first must now be able to create files in the directory, as with SQLite's WAL.

### Which evidence is left

| before | now |
|---|---|
| marks and their receipt | kept |
| a note of the checkpoint's target; page 1; the witness in `-shm` | one question, "how far had the log got?", in one function. The note is now also written for each generation, so a log that is cut short is refused without `-shm` |
| the floor, as the only tie between a closed file and a log | a closed file's log is never followed. It is spent, or set aside |
| the database's id, as the only tie between a crashed file and a log | the history's tag |
| the home | kept, and extended to closed files |

We had hoped to drop the witness. It is the only thing that notices an older copy of the log from within one generation, so it stays.

**The tag** had to fit format 1. It is the two halves of the salt that each segment header already had: the tag that the session found in the
main file, and its own. One tag for a whole run of the log was simpler, but cannot tell apart two copies of a *crashed* database.
A first opener now writes the in-use mark again. Otherwise a session could inherit a tag that was never durable.

**Telling our files from a user's.** The two scratch files start with a signature, and a log has segment headers. But a power cut can leave any
of them blank, and syncing a signature would cost every first open a flush. We first took any blank file, as having nothing to lose. An
independent review showed that wrong twice: `prog 2>db-log` wrote into our log, and our own empty log could be made into a second database.
So each is now created with the sticky bit, which is part of the inode from its birth. Going by the boot time was rejected as before.

**Deleted files and closed descriptors.** Before each commit we ask what the main file's name leads to, and for the log's link count. The second call also shows that
our descriptors are still ours. We first meant to do that once for each flush. But then a commit is ordered before it is refused, and old handles would see it.
It uses `statx` without the times: since Linux 6.13, asking for them makes the next write record a precise one.

We guessed 0.25 µs a call, and it is 0.75. One writer on tmpfs, where a sync is free, two runs each:

| | µs a commit |
|---|--:|
| the first release | 5.4 to 5.5 |
| checks before and after each commit, and before each write and sync: nine calls | 12.5 to 12.7 |
| **after only if the commit took a millisecond: three calls** | 9.3 to 9.6 |

Those include the other fixes made at the time, about 1.5 µs; [turn.md](turn.md) measures the checks alone. On a disk a commit costs 175 µs of CPU, so this was accepted.

**A handle whose descriptors are closed** would lose its locks, and others would reuse its slots while it went on reading. So each handle maps one page of its
lock's description, which keeps the locks until the process ends. The price showed in the torture, on a machine with seven processes for each core:
in 13 of 1,300 runs a killed process's lock outlasted its reaping, by up to 34 ms where we looked, and a restore was refused. Without the mapping it was 0 of 600. We did not find
what delays the kernel. Everything else waits for a lock anyway, so the mapping stayed, and a restore now waits up to a second too.

### What the review of this design found

Twelve faults, three of which lost data, although the fourteen reproductions and 300,000 simulated runs passed. The simulator has one database and
no users, and all twelve needed a second of either. Beside the blank files:

- Setting a log aside was an unfenced rename. It now refuses to replace, and the new name is the same for every opener that saw that file.
- One shared trash could not be removed by another user in a sticky directory. Each remover now has a bin inside it. That also ended a livelock, in which
  two removers called each other off.
- A link count misses `mv -b`. A commit now also asks what the name leads to.
- Each rename over a writer leaves its log behind. We made the last handle of a deleted and replaced database remove it, and a second review lost commits through
  that: `mv` to another disk is a copy and a deletion, and that copy needs the log. Nothing tells the two apart, so the log stays.

The second review also met, after a real power cut, a `-retained` file that had lost its signature. It was set aside for good, with erased values in it. A flagged
scratch file is now reused whatever a cut left of it.

### Torn copies of a file that was marked closed

A slow `cp` reads the header of a closed file, a writer comes and goes, and the rest of the copy is newer. Those pages read as damaged until the
copy's own positions pass their stamps, and are then served.

| option | verdict |
|---|---|
| Start the copy's positions far ahead | Worse: everything below is accepted |
| Keep a list of the positions that this history never used | It grows without bound, and format 1 has no place for it |
| Read every page at every first open | 40 GB for each short-lived process |
| Read them if the inode is not the one that was closed | Misses a torn copy that is written back in place |
| **Read them, before a writer's first use, if the inode or its change time is not as it was at the close** | Chosen. A `chmod` or `mv` costs one such read too. Readers never pay, since without a commit no later page is accepted |

### What format 1 cannot detect

A page carries the position of its last change, but nothing that refers to it says which position to expect. So a page that is too *new* shows
in a scan, and one that is too *old* is, byte for byte, a page of a sound database in which it never changed. A copy is undetectable when it
holds a stale page beside a header and page 1 that are current:

- it was not read from front to back;
- it was read between two attempts at one checkpoint, of which the first wrote page 1 but left pages out;
- its log carries page 1, for a paused checkpointer;
- a load rewrote pages that a compaction gave up, after they were read.

One more is detectable only by reading the whole file at every recovery, which would take reopening 40 GB from 0.3 s to half a minute: a torn
copy written in place over the main file, log and `-shm` of a *crashed* database. Such files change all the time, so their times prove nothing.
All five need references that carry their target's checksum, which is a new format.

A torn copy of a file of format 1 can still pass the upgrade (`upgrade/torn-format-1-copy-passes-the-upgrade`). That format has [kinds of torn copy that nothing can detect](checkpoints-out-of-place.md).

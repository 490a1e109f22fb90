# Telling a fresh copy from Wharf's own file

**The problem.** If the disk fails to store what `cp` wrote, and another program's sync takes the error, the page cache holds bytes that the disk lacks, and no later sync says so. Commits on top of them were confirmed, and found damaged after a reboot.
A label in an extended attribute caught a new file, and an older copy. It missed a copy that was put back over its own original, since that has the same inode and tag, and every copy where there are no attributes.

| option | verdict |
|---|---|
| Every first opener drops the cache, and compares what stays | Sound, and it took 20 to 50 ms for 1 GB. But every restart, and every short program, would then read a cold file |
| Compare the whole cached part | Minutes for 40 GB, while other opens wait |
| Record a time in the header | Its spare bytes need a format flag, which would shut 0.7.3 out of every lone database |
| Hide a checksum in the file's time of modification | Only the owner can set that, and `cp -p` keeps it |
| Leave allocated space past the end, which no copier keeps | It misses a copier that writes in place |
| A second label says until when the file's changes are Wharf's | Chosen |

No program can set a file's time of change back. So the last close claims the changes up to a millisecond later, and a session that is writing claims three seconds ahead, and renews that once a second.
A first opener that finds a later change takes the file for a copy. It compares the first 64 MiB with the disk, and stores everything if they differ. Otherwise it drops the cache. So a closed or crashed database keeps its cache, and a `chmod` or a rename costs it once.

**What that left.** A copy passed if it was put back within a tick of the clock after the close, or within three seconds of a crash. A closer that was paused before its claim also covered a copy made meanwhile.

## The sign-off, which replaced the claims

| option | verdict |
|---|---|
| A block allocated past the end, which a truncation frees | A copy of the same state that is written in place is harmless, since the disk keeps the same bytes. But an older one is not, and brings its own label. ext4 cannot free such a block again but by a truncation, which would race with a newcomer |
| A pattern of cached pages | Eviction and other readers can make any pattern |
| The exact time of change in a label | Setting the label changes that time |
| Drop the cache at a session's first commit | Its transaction has read its pages by then, and every restart would be cold |
| Keep a claim for the time after a crash | A busy session always has a last write that nothing has covered, so some window stays |
| Only a last close signs off, and outwaits its label | Chosen |

A session claims nothing while it runs, so an open after a crash compares the first 64 MiB and drops the rest of the cache. That is the price: a large database is cold after all its processes have died, but not after one has.

The last closer labels the file with a time 0.04 ms ahead. It then touches the log until the file system gives that a later time, which needs no nap since Linux 6.13, and a tick before. From then on any write shows.
A write until then was made to a live database, so the closer looks at its tripwire and at the header, as a flush does. While all that lasts the log has a label too, which voids the main file's. So a closer that is killed has signed nothing.
The label of origin no longer needs the tag, and neither the first commit nor the maintenance thread sets a label.

**What that left.** A clock that was set back could show the label's 20 ms again. And every open after a crash read 128 MiB and dropped the cache, against the decision that an ordinary open keeps it.

## The seal and the marker

| option | verdict |
|---|---|
| The inode's version or change cookie | The kernel does not give it to programs |
| `cachestat`, or the kernel's record of failed write-backs | The pages count as clean, and the record is gone once any program has seen it |
| Unwritten extents, which a failed write-back leaves | Only on some mounts, and only in blocks that are new |
| Compare each block with the disk when a commit first relies on it | Sound with no sign at all. But it reads from the disk all that a cold cache would, so it keeps the cache in name only |
| Drop the cache and have it read again in the background | The same |
| Record the exact time of change in the log after each write | Exact only since Linux 6.13, and each flush would dirty the inode |
| Put the session's tag in the place of a block past the end | ext4 frees such a block only by a truncation. e2fsck may lengthen the file to its last block, so it cannot lie far enough out for 32 bits |
| Seal the label with three signs that need no date | Chosen |

The label is now its time XOR a checksum of three things, so it fits only while they all stay the same.

| sign | catches, whatever the date |
|---|---|
| The *marker*: one block at four times the file's size, rounded up to a power of two, and at least 256 MiB | Every copier that truncates or replaces the file. None carries over a block past the end. A first opener places it before it compares, and a session moves it out as the file grows |
| The header's tag | A copy from any other session that is written in place, even with its own label |
| The date less the monotonic time, from the coarse clocks, which is exact | Any write, if the clock has been set since the label was. Slewing does not change it. A sleep or another time namespace does, which costs the cache once |

With those, claims are back for the open after a crash. A session that writes claims 0.3 s ahead, once in each 0.1 s, by one call beside the one that keeps the file's time fresh. A claim counts only with the marker.
The open still compares the first 8 MiB, as a review asked, and the whole cached part if those differ. The last close still signs off, which ends the claim. After kills at each sync of a close, the open of a 200 MB file read 128 MiB before, and now reads 16 MiB at most.

**What that left** needed a copier that does not truncate, and a copy with the last session's tag whose blocks differ from the disk's. That is a plain copy of a live database with its log, put back in place, or the last of two copies with no open between them.
The disk had to store its first 8 MiB, and it had to be dated within 0.3 s of a crashed session's last write.

## The count of failed write-backs

No sign on the file can close that window. In one run a session is killed just after a write. In the other it is killed just before, and a stranger puts the same bytes there by way of two copies, of which the disk stores only the first.
The file's bytes, extents, labels and times are the same. So the answer must come from the disk, or from something else that knows of the failure.

| option | verdict |
|---|---|
| Seal the claim with the newest root | One copy is then harmless, since a block that is right in the cache was right on the disk before and after. It misses two copies |
| A hole in the file, which a whole copy fills | It misses a copier that skips zeros or writes only what differs |
| Compare only the blocks that a copy can differ in | The first of two copies can be any file |
| Compare a block when a commit first relies on it | Readers and writers share their cached pages, so every read would have to ask the disk |
| Record the exact time of change after each write, in `-note` | Sound. But it adds five calls to each write of a checkpoint, and the cache is lost if the kill falls in one. Before Linux 6.13 a busy session would nearly always lose it |
| Have the kernel date the death, by a robust futex in a mapped file | It needs that kernel too, and a dying process would wait for the disk |
| A page that the session left dirty shows that nobody has synced | A third write makes it dirty again |
| `syncfs`, which has a record of failures of its own | `sync -f` takes that one |
| Drop the cache after every crash | Sound. It is what remains where there is no count |
| **Seal the claim with ext4's count of its warnings, messages and errors** | Chosen |

These were reasoned, and only the last was built. My wrong guess, and the earlier one, was that the open must know *who wrote last*. It only has to know that no write-back has failed since the cache and the disk last agreed.
ext4 warns of each refused write before it tells any sync, and `/sys/fs/ext4` has the count, which no program can take or reset. A first opener reads it before it syncs, and the session's claims carry it, with the inode number of that folder, which is new for each mount.
A failure that comes after the next opener has read the count is reported to that opener's own sync. It costs each first open three small files in `/sys`, and a commit nothing.

The count alone would do, with no claim. The claims stay because the kernel does not promise to warn, so a release that stopped would bring back only the old window, and fail the test.

**The price.** XFS, btrfs and overlays have no such count, and neither has a sandbox without `/sys` or Linux before 5.9. There the open after a crash of every process compares 64 MiB and drops the rest of the cache.
So it does on ext4 after any warning or message about that file system, such as a remount's. A close still signs off everywhere.

**What is left.** [FUSE is a limit](limits.md#a-copy-on-fuse-that-the-disk-failed-to-store). A handle that joins a live session trusts the cache, so [a copy over a live database](tripwire.md#what-is-left) is another matter.

**Tests.** `Unstored.ACopyThatIsPutBackUnchangedIsStored` and `Unstored.TheFarEndOfAFileThatAStrangerHasWrittenIsReadFromTheDisk`. `Unstored.AFileThatOnlySessionsHaveWrittenIsNotReadWhole` shows that an ordinary open does neither.
`Unstored.ACopyThatIsPutBackJustAfterACrashIsStored` and `Unstored.SoIsOneThatIsPutBackWhileTheLastCloserIsPaused` failed with the first claims.
Each test of `UnstoredWithTheOldDate` that closes fails without its sign, and `Unstored.AnOpenAfterACrashKeepsTheCache` without the claims. The three cases of `UnstoredFarEnd` failed without the count.

## Under a filter of system calls

A first opener that drops the cache then asks `mincore` which pages have stayed, and compares those with the disk. A filter may kill for that call, so there every page counts as cached, and the file is read twice.
An independent tester (a model) measured 849 MiB for a file of 419 MiB, after a `chmod`. This is open. Only the last of these ways was built.

| option | verdict |
|---|---|
| `cachestat` | It is newer, and so likelier to be forbidden |
| A read that may not wait | It takes a call for each page, and some kernels start to read what is missing |
| Skip the comparison | A page that an onlooker has mapped would stay, though the disk may lack it, and commits would be built on it |
| Take a lease, to show that nobody has the file mapped | Only the owner may, and the handle's own descriptions prevent it |
| Ask in a child process | Built in d0311e60, and undone. The same open read 64 to 128 MiB, but ended the program under Valgrind, or under a filter that kills for a new process |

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

**What is left.** A copy passes if it was taken from this very state of the file, and was put back within a tick of the clock after the close, or within three seconds of a crash. The disk must also fail just then, and another program take the error.
That resembles the limit on plain copies of a live database, but nothing proves that no design can cure it. It is therefore an open bug, which the README lists. It has no test yet.
On FUSE, dropping the cache does not reach the file system underneath, so a copy there can still pass. Wharf refuses FUSE by default, since its syncs and locks prove nothing either.

**Tests.** `Unstored.ACopyThatIsPutBackUnchangedIsStored` and `Unstored.TheFarEndOfAFileThatAStrangerHasWrittenIsReadFromTheDisk`. `Unstored.AFileThatOnlySessionsHaveWrittenIsNotReadWhole` shows that an ordinary open does neither.

# An increment dropped the program's locks on its neighbours, and paid for its whole chain

**Found by** a tester (a model): `increment-drops-the-programs-file-locks` and `increment-costs-its-whole-chain`. A program in a SQLite transaction took an
increment into the same directory; another process then committed inside that transaction, and lost its row. And the 61st increment of a 50 MB database took 12 s.

**Cause.** To find its chain, an increment opened and closed every entry of the directory, and closing any descriptor of a file drops the process's `fcntl` locks on it.
Checking the chain was paced for unchanged pages too, which are never read, and kept a copy of the chain for each link.

**Fix.**

- `platform::peek` opens only regular files, on a thread with a table of descriptors of its own, whose locks are not the program's. Where neither `close_range` nor `unshare` is
  allowed, or no thread can start, an increment sees no neighbours: it is not tried on the chain, and does not replace an earlier backup. Testing for a lock before the close would race with the program's threads.
- Only stored pages are paced. A chain is copied only where two backups could come next, and a backup that leads no further is passed over.

**Other places.** Every other open is of a name that the caller gave or that belongs to the database: the main file, its side files, a target, its `.wharf-partial`, and files that
`peek` has shown to be this database's backups. Directories take no write locks, and descriptors with `O_PATH` drop none.

**Tests.** `Output.AnIncrementLeavesTheProgramsLocksOnItsNeighbours`, `Output.CheckingAChainIsPacedOnlyByWhatItReads`.

# After a crash on a full ext4, no commit could be staged

**Found by** a fixer (a model), with a load on disks that fill, and a demand for overwrites after each run.

**How it showed.** A session overwrote rows on a full disk, and died. The next one opened, but each commit gave `no_space` for `-shm`.

**Cause.** A first opener empties `-shm` and allocates it again, and staging space came only in steps of a segment. We infer that ext4 gave back slightly less than that took. The test leaves it one block short.

**Fix.** If a whole step is refused, only what the buffer and the reserve need is allocated.

**Left.** Another program that takes the space in that instant still keeps the database from opening.

**Test.** `SmallDisk.ThatGivesTheNextSessionABlockLessTakesOverwrites`.

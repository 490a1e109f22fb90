# A path led to another folder with the same inode number

A tester, which is a model, found it on an overlay whose layers are subvolumes of one btrfs. An open read and committed to another folder's database, a restore replaced the wrong one, and a backup from a private folder got mode 644.

**Cause.** Such an overlay shows each subvolume's inode numbers under one device. A process shared one descriptor among folders with equal numbers, and the checks of links and of the folders around a source compared those numbers too.

**Fix.** All of them compare a `DirectoryKey`. Unless the file system is known to have unique numbers, that includes the path which the kernel shows for the descriptor. With no `/proc`, descriptors are not shared there, and the other checks compare the rights too.
An output's target is told from its source by its time of birth as well.

**Tests.** `Whereabouts.*InodeNumber*`, which fail without the fix. The tester's three cases pass on a real overlay.

**Cost.** A few calls in each open. With no `/proc` on such a file system, each handle has its own descriptors of its folder.

**Two main files** with one number counted as one database in the check against a commit inside an `update` that runs again, so that commit was refused. That was found by reading, and then shown on a real overlay.
The check now compares their times of birth too, for one more call in each open. Both files are in the upper layer, since both are written. So they still look alike only if they were made or copied up within one tick of the kernel's clock.
The test is `Whereabouts.ARerunMayCommitToAnotherDatabaseWithItsInodeNumber`.

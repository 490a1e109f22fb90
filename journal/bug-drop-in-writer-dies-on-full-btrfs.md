# A large drop-in writer got SIGBUS when btrfs filled up

**Found by** a tester (a model): `drop-in-writer-dies-on-full-btrfs`. It came with the fix for reservations that another thread fills; 0.2.0 gave `ENOSPC`.

**Cause.** Past 32 MiB, a writer's copies went into mapped blank files, and relied on `posix_fallocate`. Where the file system copies on write, a store can still need room.

**Fix.** On btrfs, ZFS and bcachefs those blocks stay in memory, up to a quarter of the machine's. Only btrfs was tried. Readers write each block before they map it, and store no more to it.

**Cost.** There a large write transaction uses more memory, which a container's limit may not allow.

**Left.** Past that quarter the blocks are files again, since refusing would stop programs that work. They ask for `FS_NOCOW_FL`, which ZFS lacks and a snapshot undoes, so it cannot be the whole fix.
An overlay hides the type of the file system under it, and so has only that flag.

**Test.** `DropInPointers.AWritersCopiesStayOffAFileSystemThatCopiesOnWrite`.

# A large drop-in writer got SIGBUS when btrfs filled up

**Found by** a tester (a model): `drop-in-writer-dies-on-full-btrfs`. It came with the fix for reservations that another thread fills; 0.2.0 gave `ENOSPC`.

**Cause.** Past 32 MiB, a writer's copies went into mapped blank files, and relied on `posix_fallocate`. Where the file system copies on write, a store can still need room.

**Fix.** On btrfs, ZFS and bcachefs those blocks never become files. They go to `TMPDIR` if that is elsewhere, or stay in memory, up to a quarter of the machine's. Past that the call fails with `ENOMEM`.
At first they went to files again there, with `FS_NOCOW_FL`, but ZFS lacks that flag and a snapshot undoes it. An overlay hides the type of the file system under it, so there the test is whether that flag sticks.
Only btrfs was tried. Readers write each block before they map it, and store no more to it.

**Cost.** There a large write transaction uses more memory, which a container's limit may not allow. One that reads more than that quarter needs a `TMPDIR` on another kind of file system.

**ZFS under an overlay** takes no such flag. Since 0.7.1 an overlay must also answer `FIEMAP`, as a real one on ext4 did. No ZFS was at hand: that it lacks the call is from memory, and `…AnOverlayOnZfs`, which fails without the fix, only mimics it.

**Tests.** `DropInPointers.AWritersCopiesStayOffAFileSystemThatCopiesOnWrite` and `DropInPointers.AWriterThatOutgrowsMemoryThereIsRefused`.

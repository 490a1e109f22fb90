# Shared blocks stopped erases on a full XFS

**Found by** a tester, which is a model. A database had been copied up from an image, or copied with plain `cp`. Once the disk filled, overwrites, drops and compactions gave `no_space` for good.

**Cause.** Both make a reflink. A tight piece counts on reusing the blocks that it frees, but a write to a shared block needs a new one.

**Fix.** A session's first commit calls `fallocate` with `FALLOC_FL_UNSHARE_RANGE`, if the file has at most 128 MiB and the disk has room for it. That changes no byte and no length, so it may come late.

**Cost.** One call in each session that commits. After a reflink, that commit waits for the copy, which takes its full space.

**Test.** `FullDisk.TakesOverwritesOfAFileThatSharedItsBlocksWithACopy`.

**Still open:** `storage/large-reflinked-file-on-a-full-xfs`. Unsharing a large file would hold a commit for minutes, and could itself fill the disk. Doing it in the background was not tried.
Nothing helps a file that is reflinked just before the disk fills, since it then has no block to write to.

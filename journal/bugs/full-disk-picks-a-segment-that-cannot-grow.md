# Overwrites gave `no_space` on a full disk, though the log had room

**Seen.** `FullDisk.TakesOverwritesOfAFileThatSharedItsBlocksWithACopy` failed in 30 of 60 runs on a busy machine. It was skipped on fresh machines, which lacked `mkfs.xfs`.

**Cause.** The database grew by a group, so each segment needed one more block. Free segments were ranked by how much of them was zeroed.
One that was zeroed up to the old need came before others that had the space, and every attempt tried to lengthen that one.

**Fix.** Segments that have the space come first. The test then passed in 32 runs of 32 under the same load, and `scripts/setup` installs `xfsprogs`.

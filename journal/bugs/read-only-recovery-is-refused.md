# A crashed database could not be read after a disk error, or from large sectors

Found by a tester, who is a model.

**Cause.** A reader without write access syncs what it is about to serve, and ext4 answers `EROFS` once an error has turned it read-only. It then compares the log's tail with the disk,
by a direct read that was aligned to 4 KiB.

**Fix.** Such a reader goes past `EROFS` if the disk itself holds the header and the tail. If it worked out its floor from the log, it still needs the sync, since a backup would otherwise name positions
that may be used again. A direct read is aligned to the file system's block. Writers, and a crashed file of format 1, are refused as before.

**Tests.** `OtherUser.ReadsAfterACrash*`, `UnusualHost.AWriterIsNotServedWhatItCouldNotSync`.

# Reading alone still needed room

**Found by** a tester, which is a model. In spite of `read_alone_if_full`, `get` and `backup` gave `no_space` on a full overlay, and under a file-size limit of 32 MiB or less.

**Cause.** A reader opens the main file for writing, and a copy-up that lacked room did not make it an onlooker. And an onlooker sized a memfd, to which the limit applies.

**Fix.** One function decides when a reader looks on. An onlooker maps anonymous memory.

**Cost.** Under strict overcommit, an onlooker's mapping is charged whole: about 100 MB with the default sizes.

**Tests.** `FullDisk.LetsADatabaseBeReadThatAnOverlayCannotCopyUp` and `NoRoom.AClosedDatabaseIsReadableUnderAnyFileSizeLimit`.

**Still open:** `storage/small-file-size-limit-refuses-writers`. A writer's memory must be a file, so that others can map it. The message now names it. Sizing it to fit the limit was not tried.
A reader of a file of an older format still sizes a memfd too.

# An open that failed on a full disk looked at a log that it did not have

**Found by** the address sanitizer, in `FullDisk.CheckpointsThoughOthersTookWhatOpensHadLent`, before the change that caused it was released.

**Cause.** An open that lends the headroom [now has its close put that back](sessions-leaked-the-headroom.md). The close first asks whether the log has gone, but an open that then found no room for a log has none.

**Fix.** The close does that only if there is a log. Otherwise the open has already taken the headroom back.

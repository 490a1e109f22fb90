# A lost note passed for synced, and recovered commits were never noted

A reader of the code, which is a model, suspected both. Tests on a failing ext4 and after a crash then showed them.

**How it showed.** The disk refused one write-back of the main file's header. The idle thread went on to report the note as synced, and the disk did not have it. And after a crash, a session that only read never noted
the commits that it had recovered. Either way, damage to the last flush passed for a torn write for as long as nobody committed, once `db-shm` was gone.

**Cause.** After a failed write-back the page is clean and still reads as new. So the next round found the note in place, and synced nothing. The same went for a note that a closer had left.
A recovered end was passed over since a power cut may have cut the file short there, and the next recovery refuses such an end once its generation is noted.

**Fix.** `Marks::store_note` writes the note before every sync, and the sync stays owed until one succeeds. A recovery knows whether the log ends with its file. If not, it raises `noted_generation`, which lets every handle note that end.

**Cost.** One more small write after each burst of commits, and one write and sync after a recovery.

**Where else a sync is tried again.** A flush, the in-use mark, the first opener's marks and log tail, and the copy of a deleted log all write again first. A checkpoint's piece and a pending file are given up.
`sync_allocation` syncs twice with no new allocation, since the first failure may be another's. If it was the allocation's own, a journalling file system has stopped and the second fails too; without a journal the room can be lost at a power cut.
A directory's sync has nothing that could be written again.

**An end that a power cut did cut short** was noted only by the next commit, until 0.9.1. But the recovery stores the tail's second copy further on, so the file no longer ends there. It is now noted too, unless that write failed.
`Idle.AnEndAtWhichAPowerCutShortenedTheLogIsNotedToo` was seen to fail without that.

**Left.** A process of an earlier release can still take a lost note for synced.

**Tests.** `FailingDisk.ANoteThatWasNotStoredIsWrittenAgain`, `Idle.CommitsThatARecoveryFoundAreNoted`.

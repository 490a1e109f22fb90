# The last flush could be dropped in silence

**Found by** the author of [the log's two copies](../two-copies-of-the-log.md), by reading. Testers, which are models, wrote the scripts.

| script | cause | fix | test |
|---|---|---|---|
| `admitted/older-log-of-the-last-second-opens-quietly`, `admitted/damaged-last-flush-with-no-note-is-dropped` | With `DB-note` gone, nothing said how far the log had got in its last second | Each flush also leaves its end in the main file's header. After 64 flushes a handle does that through a mapping, which takes no lock of the inode | `LogDamage.ToTheLastFlushIsRefusedAtOnceWithoutTheNote` |
| `suspected/takeover-puts-both-copies-of-a-confirmed-commit-in-flight` | A flusher that took over wrote both copies again under one sync, while the first could wake and confirm | If an earlier flusher has begun to sync those records, the successor syncs between the copies | `LogFlush.ThatTakesOverFromOneThatHasSyncedStoresOneCopyBeforeItWritesTheOther` |
| `suspected/unreadable-last-commit-passes-for-a-tear` | A damaged record beside an unreadable copy counted as a tear, and the recovery then zeroed the sound copy | The open fails with `io` until that copy can be read | `LogTwin.AnUnreadableLastCommitBesideADamagedCopyIsNoTear` |

**Cost.** One store or small write for each flush, which was not timed here. The main file's first block is dirty while commits go on.

**What is left.** A power cut can take both notes. Damage to both copies of the last flush then leaves the same bytes as a flush that the cut tore, and those files must open.
Only a second sync in each flush could tell them apart, and its record could be damaged along with the two copies.

Two rules for a recovery were weighed for 0.7.2, and not built. One refuses a bad last record that is the same in both copies, and the other one whose flush has an intact padding record.
A cut that misses the same sector in both copies meets both, since the copies had the same bytes before. So each would refuse sound databases after a plain power cut.

# An onlooker confirmed a commit that the next snapshot lacked

**Found by** a tester, which is a model, in a recorded load.

**How it showed.** An onlooker's `wait` returned, and a snapshot that an ordinary handle then took had the old row: 11 times in 148 with a paused writer, and once in 938 with no fault. Nothing was lost.

**Cause.** A commit is on the disk, and in the note, before its flusher raises the session's durable position. An onlooker cannot see that position, and the simulator's checker did not ask this of it.

| cure | verdict |
|---|---|
| Write the note only after that position has risen | A commit could return with no witness, which is a guard against a log that is put back |
| Let snapshots go by the synced position | Watches, backups and checkpoints all rest on no snapshot being past the durable one |
| Let a snapshot wait for a flush that is under way | Readers would wait for a paused flusher |
| **A second note, after the position has risen** | Chosen. `wait`, `poll` and `holds` of an onlooker go by it |

**Cost.** One more store to the note's mapping in each flush, which is a write call in a handle's first 64. If a flusher dies between the two steps, any handle's upkeep mends the note within a second or so. The first version lacked that, and a tester's onlooker then waited without end, as `Onlooker.ConfirmsACommitWhoseFlusherDiedBeforeItsLastNote` shows.
Processes of 0.9.1 do not write that note, so the two releases refuse each other.
A session that cannot write the note behaves as before. An onlooker's snapshots can still be ahead, as the promises say, since they must have every commit that has returned and may wait for no paused flusher.

**Tests.** `Onlooker.ConfirmsNoCommitThatAMembersSnapshotWouldLack`. The simulator now counts an onlooker's confirmation as a return, and catches `onlooker_confirms_before_session` in 16 seeds.

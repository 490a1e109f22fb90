# On a disk that others kept full, sessions leaked the headroom

**Found by** [random sessions](../erasing-a-way-out.md), which a model wrote. Each ended with `no_space` for the log, on every commit or open. [The loss on XFS](spare-is-taken-while-it-is-lent.md) was known, and had not been traced.

| cause | fix | test |
|---|---|---|
| A session freed the whole headroom, and the log took less. Another program got the rest, and the next session made up for that from the reserve | The main file lends only until the log has enough, and takes back what is left | `SmallDisk.ThatIsFullGetsNoneOfTheHeadroomThatTheLogLeaves` |
| A process was killed after it had freed the headroom, and before the log had it | It goes a sixteenth at a time, which is less than the segment that the log has to spare | `Pieces/SmallDiskAndADeadLender` |
| A closer was killed before it had removed the log. The next opener removed that, and left its space free until a commit came | That opener puts the headroom back | `SmallDisk.ThatFillsAfterAnOpenerHasRemovedADeadClosersLogTakesAnOverwrite` |
| On XFS each session lost 24 KiB. The closer still had the note open when it put the headroom back, and XFS had set six blocks aside for that file. A session with no commit put nothing back | The note is closed first, and a handle that lent room for the side files takes it back | `FullDisk.GivesAClosedDatabaseBackTheRoomOfItsSideFiles` |

**Cost.** On a full disk, a session's first commit makes up to 16 more syncs of the main file. There is none on a disk with room.

**What is left.** Each piece is free for a moment, and so is the whole log as the last closer removes it. The script is `storage/opens-on-a-filling-disk-lose-the-spare`.

# One segment took the room of a full disk

**The symptom.** `FullDisk.TakesOverwritesOfAFileThatSharedItsBlocksWithACopy` gave `no_space` in about one of 50 runs under ASan, with two copies to a core.

**The cause.** Each segment of the log's round must have room for a sweep's roots, one block for each group of pages. It tries for eight groups more. A session that begins on a full disk gets only the least, and later the main file's headroom.
The segment that was being written then grew to 2 MB and took all of that. When an overwrite added a group from the reserve, the other segments were one block short, and every commit was refused.

**The fix.** On a tight disk the whole round is given its eight spare groups before one segment grows. The test is unchanged.

**Our wrong guess** was a background thread that had lost its core while it held a segment. A print of each segment's space at the refusal showed the cause, where a trace of the steps had not.

**What is left.** There is no test that fails every time without the fix. A group that is taken from the reserve does not ask whether the log can follow, since that could refuse an erase that works.
Since 0.9.2 [erases seldom need one](long-erases-were-refused-on-a-full-disk.md), and any refusal lends the log what it lacks for the next eight groups. No script has shown a stop since. The test is `SmallDisk.ThatIsFullTakesErasesAfterOverwritesHaveAddedManyGroups`.

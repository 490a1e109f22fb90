# A compaction that met an election dropped pages in use

**How we knew.** Seed 430133463, at commit 9c102f44, had `compact` report a damaged page on a quorum's host whose disk had had no fault. The damage was real.

**The cause.** A compaction moves pages out of the file's tail, checkpoints, and then drops the tail's groups from the main file. On a primary, a checkpoint first waits for its commits to be confirmed.
It took "the gate is not open" to mean "this is a standby", and did not wait. But every election bans writes for a moment, and work goes on through a ban. So the checkpoint stopped short of the moves,
and the groups were dropped under later deltas. Had the moves then been undone, confirmed rows would have been unreadable on that host. The test
`Nodes.ACompactionThatMeetsAnElectionDropsNoPageThatAnUndoNeeds` shows that.

**The cure.** A checkpoint waits unless the gate is shut, and a shut gate fails the compaction by its tenure. That also covers the feed, which rests on a checkpoint to store its flag.

**A wrong guess** was that a copy had left out a page that a later delta needed. The run had no copy. Printing each record's pages beside each drop's horizon showed the cause.

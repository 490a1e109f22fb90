# A primary sends its whole backlog again for each batch that is missed

**Found by** the simulator, twice: in [the search of 0.6](../search-of-0.6.md), and at commit 77cc94c6 with `--focus standbys --seeds 256`. Both gave "no end after 200000000 steps".

**Cause.** A backtrace at every 10,007th step put half of them in `Leader::stream`, and a fifth in `Follower::receive`. A standby drops a batch that overtakes another, and the primary then sent all that followed again, up to its window, which never shrank for that.
With a commit to a batch, a backlog of about 1,500 and a network that reorders, each sending gained a few commits. It also walked through more generations than the relay keeps in memory, hence over 100 slices read for each commit taken.
The patrol's pretended damage had only made the backlog. Real links are TCP, which neither reorders nor drops, so nobody has seen this on a real cluster.

**Fix.** After a miss, the window is no more than has arrived since, and at least one batch. So each miss after the first wastes about as much as was delivered before it, at most. A link with no miss behaves as before.

**Proof.** With the fix switched on only when that run's faults stop, so that it takes the same path until then, it ends after 91 million steps. With it on throughout, after 30 million. The seed of 0.6 was not replayed; its symptoms are the same.

**Test.** `Leader.DoesNotSendAWholeBacklogAgainForEachBatchThatIsMissed`, which without the fix sends 4,915 commits to deliver 35. The limit on steps is unchanged, and the planted bug `late_part_is_taken` passes over no violation.

**What failed.** Ending the pretended damage after half of the steps. It had ended already, with the faults.

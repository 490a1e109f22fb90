# Leaving a cluster, or another user's open, gave up the kept log

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** An archive had a gap after `cluster leave`, and after the owner opened a database whose log its archiver had made as another user.

**Cause.** `leave` set the kept size to 0. A recovery writes no rows to another user's log, so it checkpointed that and started an empty one.

**Fix.** `leave` keeps the size if the database has an archive's status. The recovery of a node copies such a log to a file of its own, which takes the log's name, or in a sticky directory the next name. If the copy fails, as on a full disk, it checkpoints as before.

**Test.** `Archive.GetsTheLastCommitsOfAHostThatLeftItsCluster` and `Archive.GetsTheCommitsInALogThatMustTakeNoNewRows`. `Nodes.OpenersThatAreKilledAsTheyCopyAKeptLogLeaveNoCopy` kills the copier. No scenario of the simulator was added for that path.

**Cost.** Such an open copies the whole log once.

# An onlooker's snapshot expired at a checkpoint

A tester, which is a model, took short snapshots as an onlooker on a quorum's primary, and got `snapshot_expired`.

**Cause.** A checkpoint aims at what shared memory calls confirmed. An onlooker knows only what the log's last record calls so, which is up to 0.1 s older. So it locked a position that a checkpoint had already passed.

**Fix.** It holds the log's end, which none can have passed, and waits until the log shows that as confirmed. It may sleep through an undo meanwhile, so it also checks that the cluster's epoch is the same.
To have the checkpoint log its target first was not built: an onlooker cannot know that every writer does so.

**Tests.** `Nodes.AnOnlookersSnapshotOutlastsACheckpoint…` and `Nodes.AnOnlookerThatSleepsThroughAnUndo…`.

**Cost.** Just after a commit, such a snapshot waits for the next record, or about 0.1 s. If nothing is confirmed for 0.5 s it takes the older position, and waits no more until something is.
That snapshot can still expire, if a checkpoint was under way as the quorum stopped, or overlooks it just as the quorum goes on.
The script `standbys/onlookers-snapshot-expires-in-a-stall` shows the first. No cure was tried, since to go on waiting would stop local reads for as long as the stall lasts.

## A moved folder

An old handle's read gave `busy` if its host's whole folder had been replaced. A handle holds its folder open, and looked for the new file only there. At the timeout it now looks along the path too, and gives `incompatible`.
The test is `Nodes.AReaderIsToldIfAnotherFolder…`.

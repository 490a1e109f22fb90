# Other files answered at a member's name

An independent tester (a model) found four routes on the real programs.

**How it showed.** After a quorum's host had lost its folder, root restored a backup there, or a teammate's program created a database. Either confirmed commits that the quorum lacked.
So did a lagging host whose folder was put back to before `init`. And `restore --replace` took a primary out of its cluster with no word.

**Cause.** Creating, opening and restoring each had a rule of its own, and restoring's was to ask nothing. A mark counted only if the present file's owner had made it. It was written to the first machine-wide place that took it, which a teammate might be unable to search.

**Fix.** `claim_on` decides for all three, and for `init` and `salvage`. A mark counts if its owner [could have changed the database](../marks-and-who-is-believed.md), and goes to every place.

**Cost.** A former lagging host that never ran `leave` is refused until its marks are deleted.

**Tests.** `ClusterMarks.*`, `UsersMarks.AMarkCountsWhoeverOwnsThePresentFile`, `ARelayThatDoesNotOwnTheFileMarksAndUnmarksIt` and `ALaggingHostsFolderFromBeforeInitTakesNoCommitAndFoundsNoCluster`.

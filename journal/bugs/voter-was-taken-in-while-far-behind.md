# A host was made a voter while it was 100 s behind

[The run at the peak](../a-quorum-at-the-peak.md) showed it. An emptied host became a voter as its copy ended, was dropped 5 s later, and was taken in again. Each change is an election, and so a pause.

**Cause.** A host is sure once it has all that the primary had when their link opened, and a copy gives it that, however long it took. It then could not sync the new term's first commit in time.

**Fix.** A host that is far behind, by the measure that the status already used, is not taken in yet.

**Test.** `Leader.PlansNoVoteForAHostThatIsSureButFarBehind`.

# What became of an ordered commit was misreported

**Found by** testers, which are models, with scripts against release 0.6.0. Those pass with the fixes. The tests named here were not run without them.

| How it showed | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| A loop of deferred commits and one `wait` succeeded across two failovers, with 80 of 100 gone | A handle kept only its newest ticket | `Deferrals` reports the loss before any later commit | `Nodes.NoCommitFollowsALostDeferredOneThatNobodyHasAskedAbout` | In a cluster, a mutex for each commit of a handle that has deferred any |
| Node and asyncio gave `busy` or `limit_exceeded` for a stored commit | Errors of the lookup were passed on | `Outcomes::after_ordering` makes each `outcome_unknown` | None yet | None |
| `await_durable` in `update_many` vouched for a row that a kill then lost | The body reads a draft that is not ordered | That member is run again by itself | `FinalAnswers.AwaitDurableInUpdateManyWaitsForTheEarlierTransactions` | One more run of that body |
| A read showed a commit in doubt that lay behind damage | Snapshots did not ask about damage | They checkpoint past it, or fail | `FinalAnswers.NoReadShowsACommitInDoubtThatNoRecoveryWouldReach` | In that state only local reads and backups work |
| A dead worker with no thread had a commit appear after a final read | Its lock outlasted `waitpid` | Readers always wait for such a handle's commits | `Outcome.AKeptHandleNoticesADeathWithNoLifeline*` | Up to a flush for each read beside such a writer |

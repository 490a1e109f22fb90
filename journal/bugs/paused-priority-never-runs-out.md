# Patience was private, or fixed

Scripts: `paused-priority-never-runs-out`, `dead-priority-holder-is-not-noticed`, `priority-holder-is-not-named`, `long-update-starves-everyone`, `sandboxed-workers-ignore-priority`,
`exclusive-transactions-starve-update` and `thaw-leaves-commits-in-doubt`. Testers, which are models, found them.

| how it showed | cause | fix | test |
|---|---|---|---|
| A paused holder's claim refused short-lived writers for ever | Each handle timed it afresh | One who cannot outlast it leaves the date in the seat's padding | `Progress.APausedHoldersClaimRunsOutAmongHandlesThatNeverWait` |
| A dead holder's refused writers with a timeout of 0 | Death was tested only after 5 ms of waiting | It is also tested before giving up, and the error names a live holder | `Progress.ADeadHoldersClaimStopsNoWriterThatNeverWaits` |
| A body of 62 s held others up for many minutes | It took eight claims of 60 s to end it | After one, its runs count against the timeout | only the script, since it takes minutes |
| Workers in their own PID namespaces ignored priority | Their threads had the same address and process id, and passed for one | Each thread draws a random tag | `Application.AForkedChildsThreadHasATagOfItsOwn` |
| Short exclusive transactions starved a wide update | The gate waited a fixed 0.5 ms for its heir, who then never asked again | It asks again, for twice as long, up to 128 ms | `Progress.AStreamOfExclusiveTransactionsDoesNotStarveASlowCommit` |
| After a pause of 11 s, sound commits gave `outcome_unknown` | The pause counted as waiting for the flush | A waiter that wakes long after its deadline waits once more | `Outcome.APauseThatOutlastsTheTimeoutLeavesNoCommitInDoubt` |

[bugs/slow-updates-starve.md](slow-updates-starve.md) has the rest of this group.

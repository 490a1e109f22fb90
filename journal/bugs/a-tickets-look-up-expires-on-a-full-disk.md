# A ticket's look-up expires on a full disk

**Found by** the simulator, with `--seeds 9600116420` before the release of 0.7.3. A model traced and fixed it. It was not repeated with real processes.

**How it showed.** On a full disk, a question about a ticket gave `outcome_unknown`, "this snapshot's version of page 2 is gone", though the commit was confirmed. Nothing was lost, and a second call would have answered.

**Cause.** The tickets of older sessions are looked up in the list of epochs, in a snapshot that `Pager::ask_history` takes for itself. On a full disk a checkpoint keeps no old versions, so it ended that snapshot while the asker stalled.
`poll` and `wait` turn every failure into `outcome_unknown`. The other callers, which look up points for snapshots and feeds, passed on `snapshot_expired` for a snapshot that the program never took.

**Fix.** `ask_history` asks again in a new snapshot, up to 32 times, with the loop that compaction already used (`again_if_expired`). The look-up writes to no file, and any snapshot of the session serves it.

**Test.** `Outcome.ATicketIsLookedUpAgainIfTheSnapshotExpires` injects the expiry, and fails without the fix. The seed takes the new path and passes.

**Cost.** None unless a snapshot expires.

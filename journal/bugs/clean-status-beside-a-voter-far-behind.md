# A standby's status was 0 beside a voter that was far behind

An independent tester (a model) found it. One voter had a slow link and lacked 20 MB. The other standby's status was 0, and after the primary's loss nothing committed for 40 s.

**Cause.** The primary told the others only whether a voter was syncing at all.

**Fix.** It also tells them of one that needs a copy, or takes over 5 s to sync what was confirmed at a moment.

**Cost.** None.

**Test.** `Leader.CallsNoStandbyReadyThatStaysFarBehindThoughItKeepsSyncing`.

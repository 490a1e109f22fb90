# A demoting primary read stale beside its successor

An independent tester (a model) found it. While `demote` waited for a paused standby, the successor was promoted, and plain reads on the old primary lacked its commits for 4 s.

**Cause.** The old primary still counted as open, so it released readers.

**Fix.** Stopping the writers shuts it, and the successor waits until it has stopped leading.

**Cost.** Fresh reads wait from the demotion until the promotion.

**Test.** `NewsOfASuccessor.APrimaryReleasesNoReaderWhileItSendsItsLastCommits`.

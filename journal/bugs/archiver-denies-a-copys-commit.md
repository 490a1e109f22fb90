# An archiver denied the commit at which its standby's copy had just ended

Found by the simulator, with `--focus quorum --seeds 71130000191` at 80b26121, and traced by a model.

**Cause.** The archiver had read the log during a copy, which ended before it asked whether one was under way. It did not find its last commit, read the log again, and saw that the log now began at that very commit. It took that for a log that covers the commit and lacks it, which is the sign of another history. No harm to a real archive was shown.

**Fix.** If the second reading has the commit, the log was rewritten meanwhile. The round then fails as it does during a copy, and the next one goes on.

**Test.** `Nodes.AnArchiverThatMissedACopyDoesNotDenyItsCommit`. The seed passes with the fix.

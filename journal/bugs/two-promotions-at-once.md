# Two forced promotions at once both succeeded

An independent tester (a model) found it while trying to break [the roll call](../replaced-primaries.md). `promote --accept-loss` ran on both standbys at the same moment. Both confirmed commits until the next greeting, and one then parted, with up to 99 of them.

**Cause.** Each answered the other's roll call as a plain standby.

**Fix.** From before its roll call until it leads, a relay's greetings say that it has a primary. So at least one of two candidates sees the other. The one with the later name stands back, and is refused.

**Cost.** On an overloaded machine both may be refused. A command with no relay cannot be asked, so it is as silent as any host that is down.

**Test.** `Promotion.SucceedsOnOnlyOneOfTwoHostsThatAreToldToAtOnce`, which failed three times of three without the fix.

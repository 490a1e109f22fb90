# A lost ticket stayed pending on every host

An independent tester (a model) found it. A quorum's primary lost its links, ordered a deferred commit, and was replaced. In a well cluster, `poll` then stayed false and `at_least` gave `busy`.

**Cause.** A primary begins an epoch when it loses a link. No other host heard of that one, and a standby waits for any epoch that it does not know.

**Fix.** A handle that meets such a ticket asks for a round. The ticket is lost if it is still unknown once this host has confirmed all that the primary had *ordered* by then. An ordinary round is not enough: it covers only what the primary has synced, and a live commit that begins an epoch may be just behind that.

**Cost.** One round, and about 50 bytes in the handle, for each ticket of an unknown epoch. An onlooker cannot ask, and a lagging standby is sent only confirmed commits, so both still wait.

**Test.** `Quorum.EveryHostSaysThatATicketIsLostWhoseEpochNobodyKnows` and `Follower.SaysThatNoCommitIsStillToComeOnlyOnceItHasAllThatThePrimaryHadOrdered`. The simulator now checks that no ticket that was called lost takes effect. That check at once caught the first version, which also called lost the stand-in tickets that a forwarded `update_many` gives for commits in doubt (`--focus forwarding --seeds 176`). Those now have a tag of their own.

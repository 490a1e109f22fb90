# A chmod reached an idle crowd's log late

The manual admitted it. While other users did a crowd's chores, the log stayed open for up to 10 s after a `chmod`.

**Cause.** Only the log's owner can narrow it, and that user's handles were resting.

**Fix.** Once another user has joined, the owner's handles rest for one second at a time. A rest that began earlier still runs out.

**Test.** `IdleBesideACrowd.TheLogsOwnerFollowsAChmodThoughOtherUsersDoTheChores`.

**Cost.** In such a crowd each of those handles wakes once a second.

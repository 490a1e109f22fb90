# A failed volume kept descriptors, and a stalled one stopped other databases

Found by a tester, who is a model.

**How it showed.** After XFS shut down, a close left five descriptors, and each retry one more. A backup to a frozen volume stopped opens, commits and reads on healthy disks.

**Cause.** Any failure of `statx` passed for a descriptor that the program had closed. One mutex, which keeps forks out, was held through every open and close.

**Fix.** Where `statx` fails, the descriptor's flags say whether it is ours, and an open that cannot be inspected is closed at once. Opens, closes and mappings no longer exclude each other.
A `fork` still waits for those under way, since a child that got an unlisted descriptor would keep its parent's locks alive; it lets others through while it waits.

**Tests.** `HostProgram.GetsItsDescriptorsBackFromAFileSystemThatHasFailed`, `UsesOtherDatabasesWhileAnOpenIsStalledAndAForkWaitsForIt`.

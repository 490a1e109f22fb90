# Without `/proc`, users who opened together refused each other

Found by a tester, who is a model.

**Cause.** A side file is made without a name, given its rights, and linked through `/proc`. Failing that it had its name first, and for a moment only its maker could open it.

**Fix.** The link is also tried by descriptor, which anyone may do since Linux 6.10. Where that fails too, an opener waits up to a second for a side file that is empty, flagged and private.

**Test.** `OtherUser.WaitsForASideFileThatHasYetToGetItsRights`.

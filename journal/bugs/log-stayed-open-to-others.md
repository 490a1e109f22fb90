# The log stayed open to others in three ways

A tester, which is a model, found it. Others could read the log if an access list could not be read, if the log had a second link, or if a powerless root committed just after a `chmod`.

**Cause.** Any error passed for no list, a file with two links was never changed, and root was assumed to be able to narrow any log.

**Fix.** An unknown list grants nothing to others. A linked log follows the main file's rights. The first fix only ever narrowed it, and a second tester found that teammates then stayed shut out. Root checks as any guest does.

**Test.** `Planted.AListThatCannotBeReadLeavesTheLogToItsOwner` and `Planted.ALogWithASecondLinkIsStillNarrowedAndWidened`. Only the tester's script covers a powerless root.

**Cost.** Once root joins another user's log, each commit checks the rights. A process that cannot read lists closes the log to teammates.

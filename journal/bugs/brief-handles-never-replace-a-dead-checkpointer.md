# Handles that commit once never replaced a dead checkpointer

Found by `ShortLived.ThousandsOfProcessesThatCloseOrAreKilledLeaveNothingBehind`, which failed now and then under ASan, and traced by a model that had not written the code.

**How it showed.** With default options and 20,000 processes, a third of which were killed, 2.6 MiB of data kept a log of 748 MiB.

**Cause.** A committer timed the silence of the turn's holder from its own first look. A handle that commits once therefore always saw none.

**Fix.** Its first look now goes by the sighting that all share, as the fence's does. That log then had 85 MiB. The test's bound is unchanged.

**Cost.** One more clock reading at a handle's first commit while a checkpoint is due.

**Left.** If every writer dies just after its only commit, hardly any checkpoint ends before the log's cap. That is a known issue.

**Test.** `Takeovers.HandlesThatCommitOnceFinishTheSweepOfADeadCheckpointer` fails without the fix.

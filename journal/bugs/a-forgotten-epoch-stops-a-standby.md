# Open: a primary that has forgotten an epoch refuses a sound standby

**Found by** [the simulator](../search-of-0.6.md). A script showed it on the real programs, by hundreds of short sessions on a full lagging primary with no relay. Such a primary now takes no commit, so the script has gone. The simulator still reaches it with the relay running, as in `--focus standbys --seeds 900226` on 0.9.1.
The refusal stays, and [the guide](../../docs/guide/standbys.md#refusals) says how to end it.

**Cause.** Once both the log and the epoch are gone, [the primary cannot tell](what-no-host-can-know.md#others-of-the-same-kind) a standby that is only behind from one with a commit that it has lost.

**Tried and undone.** To send a copy when the epoch is forgotten. `Copies.OverwriteNoCommitThatThePrimaryHasLostAndCanNoLongerJudge` then fails: the copy goes to the only host with a confirmed commit. No test had guarded that.

**Weighed by reading, and not built.**

| cure | why not |
|---|---|
| Let the list grow into the reserve | Room is lent by whole groups, which inserts would then fill. A few leaves would spend what erases need |
| Keep the epochs that a relay may have sent, and forget later ones | Recent tickets, consumers and backups would lose their epochs in place of the oldest |
| Have the relay note a recent commit that vouches for the standby's | With the relay down, that one is forgotten too |
| Set the standby's files aside, and copy | A parted standby would stop showing confirmed commits, with no operator asked |

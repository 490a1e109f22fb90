# Open: after `cluster leave`, an increment on the cluster's backup is refused

**Found by** a tester, which is a model, before release 0.7.2.

**How it shows.** The host is called another database or an older copy, though it took that backup and has its commits. 0.7.1 does the same.

**Cause, by reading.** A cluster's epochs have no positions, so `find_backup_base` cannot place the base.

**Rejected, by reading.** Storing every page, as a cluster's host does. A host's token names only its session, of which the history has no record, so it cannot be told from one that an older copy must refuse. [That cure was once undone](increment-was-refused-after-leave.md).

**Left to try.** A new kind of token that names the cluster's commit.

**Script.** `standbys/increment-on-a-clusters-backup-is-refused-after-leave`.

# Open: after `cluster leave`, an increment on the cluster's backup is refused

**Found by** a tester, which is a model, before release 0.7.2.

**How it shows.** The host is called another database or an older copy, though it took that backup and has its commits. 0.7.1 does the same.

**Cause, by reading.** A cluster's epochs have no positions, so `find_backup_base` cannot place the base.

**Left to try.** Store every page, as a cluster's host does, while still refusing an older copy. No fix was tried, for lack of time.

**Script.** `standbys/increment-on-a-clusters-backup-is-refused-after-leave`.

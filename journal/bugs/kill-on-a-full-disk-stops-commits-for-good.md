# Kills on a full disk stopped every commit

**Found by** a tester (a model), in a random load: `core/kill-on-a-full-disk-stops-commits-for-good` and `core/crash-loop-on-a-full-disk-stops-erases`.
Every commit gave `no_space` for the log, erases too.

**Cause.** A first opener did not secure what its first commit would need.

- It emptied `-shm`, and could checkpoint before it had allocated the staging space again. The main file took that room, for good.
- It was content with two free segments, where a new generation of commits needs three. With no commit in the log, no sweep came to free the third.

**Fix.** `should_empty` first allocates the staging and the three segments, and checkpoints alone if it cannot. The same mistake was in `Segments::trim_all`:
after a recovery it could give back the segments that had space and keep holes. It now allocates those that it keeps. It costs nothing that a first commit did not pay.

The first try at that used `allocate_free`, which cleared the note that the log lacks space, and so no sweep ran. Two existing tests caught it.

**Tests.** `Checkpoints.OfARecoveryStartOnlyOnceTheSideFilesHaveTheirRoom` and `SmallDisk.TakesOverwritesAfterSessionsThatWereRefusedAndDied`.

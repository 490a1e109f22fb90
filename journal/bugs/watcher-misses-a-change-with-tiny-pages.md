# A watcher missed a change, and a reader got `corrupt`

**Found by** a tester, which is a model, with the testers' recorded load: `PROCS=5 ./round 20 tmpfs tiny kill,stop`. The lead repeated it in rounds of 1 and 6 s.

**How it shows.** The checker reports a wait for a change that passed over a commit in its range. Or a reading process, which may be the watcher, gets "page N is damaged: it is not part of a tree". No round lost a commit.

| build | rounds | with a missed change | with `corrupt` |
|---|--:|--:|--:|
| 0.7.1 | 298 | 1 | 0 |
| ec9320b5 | 174 | 0 | 0 |
| 56452e07 | 299 | 1 | 2 |

Each came in the first 2 s of its round. These counts are too small to show whether `corrupt` is new in 0.7.2.

**Cause.** A watch lists the branches above its leaves, and takes a commit that changes none of them to keep the same leaves. But a commit to other rows can split such a branch, and the watch passed over that commit.
It then missed a split of its leaf under the new branch. That can happen with any size of page. A leaf that was freed there gave the `corrupt`.

**Fix.** The list is dropped once a commit that is passed over may have changed a branch. The next commit to a watched leaf walks the range again.

**Test.** `WatchedLeaf.IsFollowedThroughASplitAfterItsBranchHasSplit`, which failed in six of its seven cases without the fix.
The simulator's scenario `watched-splits` catches each half of the fix when it is undone. Without the first a watcher misses a change (`watch_passes_over_split_branch`, seed 47).
Without the second a watcher gets the very message above (`watch_skips_split_branch`, seed 280). With the fix 1,500 seeds pass.
The recorded load reports a wait's error as a read's, so that fits the real rounds. Those were not run again, and at 2 in 771 would prove little.

**Cost.** A watch walks its range more often. That was not timed.

## Other leads of that tester

Each was seen once, near the limit that a quorum's full disks now set. With disks of 48 MB, or with one relay of 0.7.1, a failover took over 20 s. Inserts also gave `not_primary` where 0.7.1 gave `no_space`. [One cause](small-disks-stopped-a-quorum.md) is fixed.

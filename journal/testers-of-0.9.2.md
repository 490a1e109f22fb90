# The testers of 0.9.2

Eight models that had written none of the code tested in three sets. The first had about 50 minutes with 0.9.1. The others had 20 to 30 minutes each with the fixes before them.
Rank 1 is lost data or a wrong answer, 3 a crash or stop, and 4 another broken promise. Nobody found a hole.

| set | part | covered | finds of rank 1, 3 and 4 |
|---|---|---|---|
| 1 | The core, with a record checked against the promises | 8.4 million commits through 40,000 kills and 589 power cuts, on two cores and slow disks too | 1, 1, 2 |
| 1 | The clients, on clusters | 677,000 commits through 1,800 faults, and 160,000 transactions compared with SQLite and LMDB | 1, 0, 4 |
| 1 | The operator's tools, and clusters | 3.1 million commits through 990 faults, with power cuts, wrong clocks and upgrades from 0.8.0 | 4, 2, 2 |
| 2 | The fixes of archives, onlookers and Python | 244 restores during promotions, and 39,000 confirmations | 3, 2, 1 |
| 2 | The fixes of clusters | Six rolling upgrades from 0.9.0 and 0.9.1, 43 forced promotions, and 425 power cuts in commands | 1, 3, 2 |
| 2 | The fixes of opens, salvage and crowds | 600,000 commits, 181 salvages, and ten filters of system calls | 1, 1, 2 |
| 3 | The next fixes of Python, archives and SQL on standbys | 26 programs in Python, 440,000 commits through failovers, and 12 promotions | 2, 3, 2 |
| 3 | The fixes of full disks and late checkpoints | 729 sessions on full ext4 and XFS against a model of the rows, with 143 power cuts | 1, 0, 2 |

No recorded load lost a confirmed commit. The finds of rank 1 lay in which history an archive takes for the latest, in promotions, in Python's unfinished work, and in two stale reads. Each has its file in bugs/.
**Most fixes in archives and in Python were broken by the next tester,** twice over, and about half of the later finds were regressions. One fix was [undone](bugs/container-read-the-whole-file.md).

**No tester has tried** the last fixes of Python and of the archive's reigns, the roll call that asks every address, the salvage's second try, or the last changes to loans on a full disk and to what `begin` sees.

## Leads

- `init --lagging` that a power cut stops before its first commit leaves a primary that stays shut beside new standbys. A quorum's `leave` that is cut before etcd forgets it can make the database a standby again. Neither lost a row, and each message names a way out.
- Three silent addresses in one name would still keep a returning primary shut. How etcd's addresses fare was not looked at.
- One run on XFS under a filter made no commit once it was calm, and one writer of `wharf-crowd` died with no message. Neither came again.
- On a full disk, a long erase was refused three times beside other processes' large erases of keys, and erases of hundreds of ranges now and then. Tables with a feed, standbys and quotas were not tried there.
- Power cuts during `vouch` and a quorum's `remove`, encrypted archives, schema changes on standbys, and third-party applications on a cluster were not tried.

## The fault scripts

`stay-right` and ranks 1 and 2 ran on 78dfed5c beside the whole test suite: 544 were right, 9 were not tried, and two were wrong. Ranks 3 and 4 ran on earlier code, and one route of `container-reads` is still wrong.
The two are `aged-reads-beyond-memory` and `small-container-rereads-the-log`, which count reads under a limit on memory. Both are as wrong with 0.9.1 and 0.9.0 on this machine, whose disk reads 8 MiB ahead. Their cause was not traced.

## What the fixes cost the main job

Three runs of each in turn on a quiet machine of 32 cores, on 2 GB with faults, for 6 s each. The newer is commit 9739280b.

| | 0.9.1 | 0.9.2 |
|---|---|---|
| p99 at 25,000 commits/s, in ms | 1.10; 1.08; 1.15 | 1.08; 1.02; 1.10 |
| the same on two cores | 24.1; 8.9; 11.8 | 7.9; 9.8; 13.1 |
| saturated, in commits/s | 97,900; 97,300; 97,900 | 93,300; 98,600; 95,900 |

The saturated rate may be 2% lower, though its two worse runs also lost more time to the host. The full size was not timed.

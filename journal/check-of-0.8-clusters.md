# A check of the clusters of 0.8

A model that wrote none of the cluster code made this check. It read the new code, and then ran the real programs on one machine: 37 scripted situations of an operator's, and random faults under load.
The same model wrote the fixes below, and nobody else has checked those.

## What broke

| find | cause | outcome |
|---|---|---|
| `promote` with no `--accept-loss` lost confirmed commits | `demote --to b` was called off by promoting `a` again while `b` was down. `b`'s files still named it as the successor | Fixed. `b` needs a new answer from `a`, of the same epoch. So both relays must run during a planned switch |
| Two primaries confirmed for good, with every link up, and the original's status was clean | A copy of the primary's folder was started under its name. The standbys knew no later epoch, and a greeting with one's own name was refused unread | Fixed. An answer does not count while its host follows a primary of that epoch, and a shut primary gives way to a namesake that leads |
| A replaced primary opened and confirmed | Its successor's older folder was put back at another path. The marks go by path, so none contradicted it | Fixed. The record notes the path, and a host that was moved is unsure until it has followed |
| `scripts/demo --cluster --lagging` failed | The benchmark killed the relays before its last check, and a primary now starts shut | Fixed. No test runs that demo |
| A primary that restarts during a standby's first copy stays shut | The standby is listed, and looks like one that has lost its disk | A known issue |
| A planned promotion that fails on a full disk cannot be repeated without `--accept-loss` | The marks are raised before the record fails, so the files look put back | A known issue |
| After etcd was restored from a snapshot, the others did not rejoin by themselves, though the guide said so | Their relays need one more restart, as the command says | The guide says so now |

Each of the first three has tests, which fail or wait in vain with the earlier relay.

A wrong guess: after `leave` and a second `init`, an old standby was promoted and the primary then opened without it, though it was in `--join`. The first idea was to list the old epoch as replaced, so that the cluster would not count as new.
That changed nothing, since a database that has left keeps no epoch. `leave` removes every host, so this is the promotion of a removed host. `leave` also frees a replaced primary without asking anybody. The guide now warns of both.

A copy that is started while the original is cut off looks just like a move, and is among [the limits](limits.md).

## What held

| tried | result |
|---|---|
| A replaced primary, with its relay down and then up: reads, writes, a dump, a backup, the feed, an onlooker, `role()`, `demote --to` | None confirmed, and none gave an old row unless it asked for a local read |
| A promoted host put back or emptied; every relay's directory lost; every database moved; a full primary restarted; a backup restored over a member | The primary opened only where it had not been replaced. A restored backup is another database, which the others refuse |
| Lagging clusters of 0.7.3: by the guide; a replaced primary upgraded first, or returning last; a standby upgraded first and promoted | Nothing lost. Each promotion beside an old relay was refused |
| Quorums of 0.7.3: by the guide, host by host in two orders, and a forced promotion halfway | Every confirmed row was on every host, and the promotion was refused |
| etcd emptied or restored: the guide's steps, with paused voters, two promotions at once, and a fork killed at 7 moments | No two hosts confirmed under one id. Each interrupted fork had finished, or did when the command was run again |
| `WHARF_REQUIRE_QUORUM` on files from before the quorum, also through a link and after `init --lagging` | Every read and write was refused |
| Standbys paused with etcd down; a primary's relay paused for 6 s; one host dead and one emptied, with 100 MB; one dead and one restarted | Commits went on |
| Quorums of 3 and 5 hosts under load, with 138 kills, pauses, cuts, removals, and empty, old, full and failing disks, in 75 epochs | 866,257 confirmed commits and 632,482 reads were right, also by real time |
| An operator's random steps under load: 5 runs with lagging standbys and 2 with a quorum, 641 steps, 45 of them moves of the primary | All 53,661 confirmed commits were on every host, and no refused one |
| The demo's two cluster workloads, at 10,000 and 5,000 commits a second | Every answer was right, the lagging one after its fix |

Five more random runs are left out of those counts. None lost a commit. In two, the load waited for a removed host to rejoin with its old files, which 0.7.3 refuses too. In three, it expected a planned promotion with no relay, which the first fix refuses.

Once, a primary's relay that was paused just as etcd had returned cost an election and a commit in doubt. With 5 s between the two it did not. The cause was not traced.

Not tried: power cuts, wrong clocks, a slow standby's bounded log, archives, and the SQLite, LMDB and Node interfaces on a member.

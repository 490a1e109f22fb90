# The final check of clusters and archives

A model that wrote none of Wharf checked commit d42322e0. Three hosts ran as processes on five cores of one heavily overloaded machine.
No recorded round lost a confirmed commit, applied a refused one, or gave a stale or torn answer where a fresh one was promised.

## What ran

| load | rounds | confirmed commits | reads | faults | restores that were judged |
|---|---|---|---|---|---|
| All interfaces on a quorum | 14 | 549,364 | 2,017,780 | 474 | 126 from the archive, 433 from backups |
| All interfaces on lagging standbys | 15 | 2,139,426 | 3,593,146 | 317 | 135 from the archive, 321 from backups |
| The feed and the archive against a model | 6 | 5,401 | not counted | 171 random steps | 237 |
| An operator's steps, with forced promotions | 4 | 20,789 | not counted | 31 steps | 266, counting the hosts' own files |

The clients used C++, C, Python, asyncio, Node, SQLite and the LMDB drop-in. Relays, programs and etcd were killed, paused, cut off and restarted, and disks were emptied, put back, filled and made to fail.
Of the faults, 162 were power cuts of one host or of all three, on simulated disks with ext4 or XFS. The archive and etcd never lost power. Three of the model's rounds used a faulty mock of S3.
In the first two loads, a lagging primary was replaced only once its successor had every commit. The last load accepted losses, and did not judge the commits of the second before one.

Each of the three checkers caught doctored records. The first caught a lost commit, a refused commit that took effect, a stale read, and restores that were too early or too late. The second caught wrong times and a missing erase, and the third a false confirmation.
There were also 64 directed checks, which all passed, and 71 scripts of earlier bugs. Of those scripts, 70 passed, and one expects behaviour that 0.7.0 changed. Sixteen scripts of known issues were run, and all still fail.

## What was found

Two bugs were new to the list, though 0.7.2 has both. The README now lists them.

- A lagging primary whose disk is full from before a standby's first link until its own relay ends never notes that standby. It confirms commits when it returns after that standby has replaced it. A wider form of this was found just before the final commit, which fixes it.
- When the relay of a quorum's primary wakes from a pause of a second or more, there is an election, though the changelog of 0.7.0 says otherwise. Nothing is lost.

Two things remain unexplained.

- In three rounds, four waits for a change in Node or asyncio had not woken 1.5 s after the change, and the clients then cancelled them. In the two rounds that were examined, that process's feed stalled too, and then went on with no gap. Two separate clusters showed it within two seconds of each other, so the overload is the likely cause, but that is not proved.
- In one of six runs, a script that silences etcd's connections and then kills the primary saw no election for 30 s. Its logs were not kept.

Two other alarms had documented causes. In one round an onlooker's local reads went back after its host's disk was put back, and the checker now allows that.
The last load had ten restores refused: eight in gaps after the archiver was stopped with 1 MB of kept log, and two at forced promotions.

## Verdicts

A verdict of "held" covers only what was tried. Hosts shared one kernel and one clock, and no mixed releases, larger clusters or real S3 server were tried.

| promises | verdict | remarks |
|---|---|---|
| S1 | broken anew | The full lagging primary breaks it, as do the known issues of replaced lagging primaries. |
| S2, S3 | broken by a known issue | A machine from before its quorum confirms alone, and so does a lagging primary that is cut off. Both promises held in the record. |
| S5, S13, S17, S18 | broken by a known issue | Paused standbys stay away while etcd is full, brief writers put too much in doubt, and a silent member of etcd slows a conversion. The ordinary cases held. |
| S4, S10, S14, S16, S20, S23, S24, S29 | held in the record | One timed takeover took 0.58 s, and one missing election is described above. Upgrades (S23) and the resuming of a copy (S29) were not checked. |
| S11, S25 | changed by the changelog | A lagging standby's plain reads now ask the primary, and a returning primary is held. The new rules held, but for the issues under S1. |
| S6-S9, S12, S15, S19, S21, S22, S26-S28, S30, S31, S33, S34 | held in a directed try | The spare's slowest commit and read took 88 ms. IPv6, the bound on the kept log, the counters of S33, unfit versions and garbled links were not checked. For S34 only the main files were searched. |
| H1, H3-H5, H7, H14, H15, H28 | held in the record | The default periods, the hourly filling of gaps and the time of an archiver's takeover were not checked. |
| H16, H18, H19, H22, H24, H25 | broken by a known issue | Wrong clocks mislead restores and pruning, an archive can refuse its own spare, and constant pruning hides damage. With a sound clock, H18 and H24 held in the record, and the others in directed tries. |
| H2, H6, H8, H9, H11, H13, H17, H20, H21, H23, H26, H27, H29 | held in a directed try | The feed's limits of age and size, older releases, the order of S3's settings and the counts of requests were not checked. |
| B7, B8, C1, C2, C5, C7, O9, O11 | held in the record | This covers only their right answers in a cluster, outside the issues under S1 to S3. |
| L17, L24 | not checked | Their commits and reads held in the record, but the late waits leave their promise to miss no change unsettled. |
| S32, H10, H12, H30, L1 | not checked | The machine was too busy to measure speeds. Damage to the feed and the C API's cluster calls were not tried. |

# The final check of 0.9.0

This is model-checked: a model that wrote none of Wharf listed the promises, recorded what clients sent and got back under faults, and checked the record against them.
**At commit ad7df3d2 it found nothing lost, doubled, stale or wrong, in 3.7 million confirmed commits and 157,000 reads.** Its one find came earlier, was small, and is fixed.
The hosts were processes on one machine, whose 32 cores had a load of 40 to 190. So no time here measures speed.

## The method

The rig is [trials/release-check.patch](trials/release-check.patch). Its one command takes a build folder, and ran for nine to ten minutes on about three cores.

A commit extends one of 48 to 4,096 chains, of which a few are hot. It reads the head, perhaps reads a second one, writes the next link, and adds 1 to a row of its own. Some find the head by a scan, so that only a phantom is a conflict.
Clients note each attempt before they send it, and each answer and read with its times. The judge rebuilds the chains from the final rows, and checks every line against them.
It then looks for a cycle among the dependencies, the feed's order, the order of SQL's rowids and real time. All interfaces of a scene share one database, so they are judged as one history.

| scene | hosts | load | confirmed commits | new primaries |
|---|---|---|---|---|
| Every interface, with SQL on rows, on rows with `many`, and through the VFS | 1 | power cuts on ext4 and XFS | 158,012 | |
| Brief sessions, some of which grow and compact the file | 1 | power cuts | 1,716 | |
| Heavy, on the real disk and on one that loses power | 1 | up to 34,000 commits/s, over half by `update_many` | 1,101,671 | |
| Every interface, with SQL on rows and through the VFS, beside an archive and the feed | 3 | power cuts in the first | 152,612 | 21 |
| SQL on rows with `many` | 3 | 12 connections, and changes of the schema | 114,613 | 6 |
| Heavy, beside an archive and the feed, without and with power cuts | 3 | up to 35,000 commits/s, mostly by `update_many` | 1,811,682 | 12 |
| A crowd | 3 | 480 processes | 189,478 | 8 |
| Upgrades from 0.8.0 and 0.7.3, by the manual and wrongly | 1 and 3 | C++, C, Python, the drop-in and the VFS | 189,640 | 10 |

On three hosts every host wrote, but for the standbys of a cluster that was not yet upgraded. A new primary is counted only between two moments at which all hosts followed one. There were 130 elections, 31 rewinds and 33 copies.

The 382 faults overlapped, up to three at a time. They were 126 kills and 108 pauses of workers, relays or hosts; 61 power cuts that lose or tear unflushed writes; 41 cuts of links, 24 of them one-way;
19 switches; 17 empty disks or steps that imaged a disk and put it back; and 10 pauses of etcd. Besides those, single workers were paused 6,934 times, for 2 to 100 ms.

| interface | commits | reads |
|---|--:|--:|
| C++ | 3,418,994 | 60,394 |
| C | 44,967 | 12,303 |
| Python | 44,559 | 15,155 |
| asyncio | 24,866 | 5,018 |
| Node, with plain rows and records | 27,271 | 7,039 |
| Go | 26,771 | 6,664 |
| records in Python | 21,194 | 6,482 |
| the command | 3,509 | 3,495 |
| the LMDB drop-in | 9,265 | 10,105 |
| SQL on rows, and through the VFS | 87,826 and 10,202 | 30,373 |

**The judge noticed each of twelve faults that were planted in a right record:** a lost commit, a refused one that took effect, a doubled add, a lost update, stale reads in SQL and in the drop-in, a torn snapshot,
a read of an undone commit, a wrong point, a gap in the feed, a wrongly decoded record and a wrongly settled doubt. In one earlier run the clients' syncs did nothing, so the power cuts took the whole file, and it reported all 1,869 commits as lost.

## The promises

The numbers are those of [promises.md](../docs/reference/promises.md), which include the brief's five. All held, as far as this shows.

| promise | how it was checked |
|---|---|
| 1. A commit that returned survives kills, power loss and failovers | Every one was in the final rows, which were the same on all hosts |
| 2. One strictly serializable order, in which a read has all that had returned | There was no cycle, and no read of what was undone. A snapshot's point agreed with the feed's numbers, and no C++ reader's handle went back |
| 3. Nothing older is written over newer, and a reopening gives a prefix | No chain was broken. `wharf check` passed on every host. 54 full backups and 75 increments were restored and judged as reads, and a salvage after each scene had the final rows |
| 4. An outcome means what it says, and a later read on the same host is final | None of 36,632 refusals took effect. 3,745 commits in doubt were asked about, after `outcome_unknown` or a death, and no answer changed |
| 5. A dead holder's lock is recovered in 2 s, and nobody waits for a paused process | 90 holders of an exclusive transaction were killed, and the next commit returned within 31 ms. With up to two thirds of 49 workers killed or paused at a time, the longest time with no commit was 0.05 s |
| 6. A long reader keeps its snapshot | 322 snapshots were read again after 1.5 s of writes, and gave their own rows |
| 7. No starvation | Only weakly: every interface committed in each of its scenes, beside hot keys. No single call's wait was judged |
| 8. Damage is reported, and not served | Of five damaged copies of a closed file, four gave an error and one the right rows |
| 9. Erased data can be removed | In four scenes, erased keys and values were in no file or backup after a compaction and the last close |
| A forwarded commit takes effect exactly once | No id was in two links, and every commit's own counter was 1 |
| The feed has each commit once, in order and whole, with its label and old values, on every host | Followers that were killed went on from their last point. They gave 10.2 million commits, and the command decoded 92,581 more |
| An archive is one history, and restores any point | In 13 scenes its latest commit had the final rows. 70 points that readers had seen restored the heads that the feed says |
| A watch misses no change | 1,157 watches from before a known change woke |
| SQL on rows: a reader sees one moment, and by default rowids rise in the order of the commits | Readers compared several queries, and 30,997 rowids, some through the VFS, were part of the order |
| `decode` and `feed read --records` give the record, or nothing if its table may have been replaced | 321 random lives of a table, with columns that were added, renamed and dropped, and with drops, loads and gaps in the feed. Python, Node and the command agreed with a model in 15,000 answers, of which half were rightly nothing. So did 49,000 rows that were decoded while the table kept being replaced |
| A transaction may be larger than memory, and never reads damage from its scratch file | 69 transactions with 5.7 million calls agreed with a model, and 54 of them spilled. The 22 whose file was damaged were refused. 264 statements of large SQL transactions gave SQLite's own answers |
| An upgrade loses nothing, even if it is done wrongly | 43 installations under load: the primary first, by kills and power cuts, with programs of both releases, with the other release's relay, and going back. Those that could not work were refused |

## Found

**`wharf feed read --records` could print one member twice.** A column `x` whose bytes were not UTF-8 came as `x_hex`, which can be another column's name. A JSON parser then gave that column the wrong value.
It is fixed in 6b9f6cb4. The model's tables now have such names, and the command's answers agree with it.

These looked wrong at first, and are not:

- The VFS of 0.7.3 gives `SQLITE_NOTADB` for a file that 0.9 has written or has open, and some programs delete a file on that. Every such answer came from the old release. Stop old programs before the upgrade.
- A salvage of a host that was killed just after a commit doubted every table, and so the records' indexes. It said why: the host had not seen that commit confirmed.
- With `--keep-log` at 16 or 64 MB and 30,000 commits/s, a new database's archive had four gaps, which it reported. With the default it had none.

## Other runs

All were right. The rig grew between the first three.

| commit | run | confirmed commits | new primaries |
|---|---|--:|--:|
| 31f3ec33 | the whole check | 2,572,609 | 70 |
| 96a5ec8f | the same | 2,325,951 | 81 |
| 1d0d93c3 | the same | 2,940,265 | 75 |
| 942318d6, the freeze | the same | 3,309,375 | 85 |
| ad7df3d2 | four scenes for the two later fixes, with 26 switches and 42 full disks | 376,801 | 30 |

In one of those four no commit was refused for room, so its 13 full disks show little. A switch was given 4 s. Three of 19 had not ended by then, amid other faults, and were not traced.
Over 30 single scenes ran between those commits, with over 400 more power cuts. None showed a fault of Wharf's.

## Not checked

Real machines, and any speed or length of a pause. Files near 40 GB, and runs of over three minutes. Lagging standbys, more than three hosts, hosts with no vote, `deny-writes`, and an etcd of several members.
Disks that fail, damage to the log, and machines that are rolled back. S3, encryption, other users' rights, readers with no write access, and the packages. `wharf_records_decode` in C, and notifiers in C.
Sanitizers. Real memory pressure, since the engine was only told that the machine had 64 MB. SQL had one schema, and its queries were simple.

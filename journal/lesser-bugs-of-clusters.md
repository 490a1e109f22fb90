# The lesser bugs of clusters, backups and the archive: fixed, moved and left

A model weighed 27 rows again for 0.9. Eight were fixed and three more in part, nine only moved, and seven are left. None loses data.

## Fixed

| bug | cause and fix | test |
|---|---|---|
| Of four hosts one is dead, and the primary's relay restarts: no election | Three *sure* reports were asked for, so as to share two hosts with every commit. Any three do that. Two must still be sure, as before 0.9. `counting.pml` holds for four and six voters, and loses a commit if the unsure log need not be matched | `FourHosts.*` |
| In part: most voters' disks fill while commits are on their way: no host answers | A full standby dropped its link, so the primary stepped down, and no epoch could open. It now keeps the link and answers rounds. A voter's quick reads waited for the primary's sync, so they now also take the round's answer. Commits still wait for room. So do fresh reads on the primary, which has them in doubt, and on a standby that lacks a confirmed one | `FullDisks.AQuorumAnswersReads…` |
| A lagging primary that restarts during a first copy stays shut | The standby answered as an empty disk. A relay that has followed an open primary, and has had no history since, now answers with that primary's term. That is the model's copy, of no commit. It is kept only in memory, since a folder can be put back to that moment. So if both relays restart, the primary still waits | `Standbys.APrimaryThatRestarts…` |
| A failed promotion ends a planned switch | Its version was noted first, so the files then looked put back. A promotion that has ordered nothing takes that back | `Standbys.ASuccessorWhose…` |
| Short-lived writers put 16 MiB in doubt | Each timed the stall by itself. A handle's first look now goes by a shared date | `Nodes.DeferredCommitsStop…AnotherHandles` |
| Node's exit waits for a worker's commit | The close waited for an answer that nobody could hear. It no longer does if commits await a quorum, whose relay syncs them anyway | `node.api` |
| Two rows: an increment is refused after `leave` | A cluster's token is good only in its session. The base's point is now looked up too. To accept every unknown token was not built: an older copy would then take increments that no restore accepts. A caller who gives only the number is still refused, as the guide says. The release before 0.7.2 was not run again | `BackupOrder.AChainThatBeganInACluster…` |
| An archive refuses its restored copy after an increment | Each restore draws an id, and the archive's first database noted no source. It does now. Other copies of that source are admitted too, as they are in the source's own archive | `Archivers.KnowARestoredCopy…` |
| In part: a silent member of etcd pauses a conversion for 2 s | One second was the loop's wait for a thread that was asking etcd again. It took 1.33 to 1.39 s in three runs. The other second is deliberate, and is in the guide | none, since it is only a time |
| In part: disks of 48 MB take no rows, and the status lists no problem | The status now tells of such refusals. The refusal is right, since the log takes 40 MB under load, and is in the guide | `FullDisks.AQuorumDoesSo…` |

## Only moved

These behave as they did. Their scripts stay, among those of the limits.

| row | why the refusal is right | now in |
|---|---|---|
| The primary of three dies, and another's relay restarts | Nothing shows that the restarted disk is not an old one | [Standbys](../docs/guide/standbys.md#a-quorum-and-automatic-failover) |
| A relay that restarts while etcd is down stays out, as does a paused one that cannot reach every voter | Only etcd has its promises | the same |
| Marks whose epoch the database has forgotten | Nothing shows that the files are from after that quorum | the same |
| A primary has forgotten a standby's epoch | A copy could overwrite the only copy of a commit | [Refusals](../docs/guide/standbys.md#refusals) |
| Two rows: a replaced primary has archived again, or its last commit was restored | Two histories can be meant, and the error offers both | [The archive](../docs/guide/archive.md#which-commit-is-the-latest) |
| A restored database leaves a gap when it founds a cluster | The founding commits, and no archiver had seen that database. A base before `init` left no gap, with either kind of standby | [The archive](../docs/guide/archive.md#in-a-cluster) |
| A clock that is ahead from a boot's first commit expires the feed early | That cannot be told from a long time with the host down | [The feed](../docs/guide/feed.md) |
| A filter that kills for `clone` ends a restore | This is no refusal but the filter's own act, and [every other way has a worse fault](bugs/opens-and-rights-that-stay.md#a-filter-that-kills-for-a-child) | [Rights](../docs/guide/rights.md) |

## Left

Three have no script, and were tried again on 24 cores at a load of 60 to 80. Nothing showed, which proves no cure, so they stay.

| row | tried |
|---|---|
| No election after etcd's connections had gone silent | That script, 18 times |
| Waits that had not woken after 1.5 s | 48,000 waits in asyncio on a standby. The slowest ended 2 ms after its commit had returned. Node was not run |
| An archive that ended early | Three archivers for 50 s, each with a new base twice a second, and `archive prune` beside it |

No cure was built for the other four: the feed's dates after a leap, increments that store every page, an onlooker's snapshot in a stall, and an event loop's local snapshot during an installation.

## The cure for four hosts was taken back

A checker showed in the model that counting an unsure report loses a commit when one host is restored unnoticed and another comes back on an old disk. Release 0.8 waits there.
A stop is better than a loss, so four hosts need three sure reports again, and that row is open again. Its test is gone, and the record's test is as it was.

It was built a second time, from a reader's advice: three logs, of which two are sure. That cured the stop on four and six real hosts, and `counting.pml` held, since only one voter forgets there. It was not merged, for the reason above.
A cure that should be safe is for the primary to record in etcd that it no longer counts the dead voter's syncs. Every commit is then on all three others, so two sure reports among them are enough. That changes the record, the fallback sender's commission and the upgrade from 0.8, and has not been built.

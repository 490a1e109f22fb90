# Open: another program takes the spare while it is lent

**Found by** the simulator, with `--seeds 9400021169` on the code of 0.7.2. A model then repeated its cause on a real file system.

**How it shows.** In that run a checkpoint gave `no_space` "even in the reserve", in a session that had ordered no commit. On a full tmpfs, an erase gives `no_space`. Nothing is lost, and both end once there is room.

Seeds 9600207246 and 9600230073 show it on the code of 0.7.3. In both, openers that lack room for a side file free the main file down to the root's end and do not get it back.
A later session fails to restore the reserve, orders commits all the same, and its checkpoint lacks a few kilobytes.

**Cause.** On a full disk an opener frees the end of the main file to make room for the side files, and allocates it again afterwards. A disk that others keep full does not give it back.
Each such open loses up to 512 KiB more, and `lend_spare_for_names` went on down to the root's end, so the checkpoint's reserve went too.

So do seeds 9700329357, 9700375593, 9700519973 and 9700545730. In each trace an opener discards the file from some offset on, and the allocation that the checkpoint
is refused starts at that very offset.

**The checkpoint is fixed.** An opener now leaves the least reserve, which is room for a tight piece of one group. All six seeds pass on 0.7.3 with this change, but any change
can steer a seed elsewhere. The real evidence is `FullDisk.CheckpointsThoughOthersTookWhatOpensHadLent`, which gives the seeds' error on a real XFS without it.

| option | verdict |
|---|---|
| Leave the whole reserve | The six seeds pass too. But erases move the reserve up into the spare, and its end is then meant to be lent |
| Leave the least reserve | Taken |
| Refuse commits in a session that lacks its reserve | Not built. It would refuse the erases that make room, and seed 9700375593 fails before any commit |

The fear was that to stop early would refuse opens that used to succeed. On a full XFS, each database below had 25 sessions of one erase, and the disk was filled
again before each. As many succeeded with the change as without it:

| pages | 10 rows | 60 rows | 2,000 rows |
|---|--:|--:|--:|
| the default | 14 | 15 | 25 |
| `Geometry::tiny()` | 5 | 6 | 5 |
| 1 KiB | 7 | 8 | 25 |
| 16 KiB | 25 | 25 | 25 |

**The erase is still open.** Space cannot pass from one file to another without being free in between, so the spare can still be lost, and the log then has no room.
The table shows that this needed no race on XFS. With default pages and 60 rows, the file had 24 KiB less after each session, which the next filling took. That loss and three others
were [cured in 0.9.2](sessions-leaked-the-headroom.md), so it now takes a race or a kill. The script is `storage/opens-on-a-filling-disk-lose-the-spare`.

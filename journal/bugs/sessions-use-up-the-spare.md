# On a full disk, sessions used up the spare

**Found by** testers, which are models.

| script | how it showed | cause | fix | test |
|---|---|---|---|---|
| `record/full-disk-stops-erases-after-some-sessions` | After four sessions of overwrites, even an erase gave `no_space` | Tight pieces move the root's end up, and the reserve with it. Once the spare was given up for the log, the main file allocated its reserve first, so each session left a smaller spare | While the disk is tight, the log gets its space before the main file's reserve does. That cured the script, but the test still failed in its 48th session. So a spare that is too small is now made up from the part of the reserve that is kept for paused writers | `SmallDisk.ThatIsFullTakesOverwritesFromSessionAfterSession` |
| `storage/compact-fails-on-a-full-disk-after-a-refused-large-put` | Every compaction gave `no_space` | The refused put left a tail of free pages with no room, and to shed a tail takes one new page | A compaction that has no room for that leaves the tail, and does the rest | `SmallDisk.ThatIsFullIsCompactedAfterALargePutWasRefused` |
| `record/update-gives-snapshot-expired-on-a-full-disk` | A tiny `update` gave `snapshot_expired` | A tight piece expires every snapshot, and `update` ran its body again only after a conflict | On a tight disk it runs a body again, eight times or for a second, if that fails after a read has expired | `SmallDisk.ThatIsFullRunsAnUpdateAgainWhoseSnapshotHasExpired` |
| `storage/range-erase-is-refused-on-a-full-disk`, and the same in `archive/` | Erasing half a table as one range gave `no_space` | Its layer set needs a few new pages | The small trees of a set that only erases may take them from the reserve, as long as a tight piece still has room | `SmallDisk.WithNoFreePageTakesTheEraseOfALongRange` |

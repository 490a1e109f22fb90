# Three more ways in which a full disk stopped erases and compaction

**Found by** a tester, which is a model, in trying to break [the earlier fixes](sessions-use-up-the-spare.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| A database filled the last 2 MB of its disk. Every erase of that session then gave `no_space` | The main file grew into its spare while the log had too little to go round in | A commit gets a new group only once the log has that space | `SmallDisk.ThatTheDatabaseItselfFillsTakesErases` |
| After a refused large put, a database of under 256 KiB could not be compacted | Its only group has room for just the pages that it has used. The rest passed for stored ones, and were zeroed | They count as a gap | `SmallDisk.ThatIsFullCompactsADatabaseOfLessThanAGroupAfterALargePutWasRefused` |
| On a wholly full XFS, a closed database could not be opened for writing | XFS then creates no file, and the spare was lent only to a log that exists | The first opener frees the last 512 KiB of the file, makes the side files, and takes back what is left | `FullXfs.TakesErasesFromAClosedDatabase`, which needs `mkfs.xfs` |

**What failed.** The first fix at first also noted that the log lacked space. The refused commit then took the log's having its least for progress, and tried again until its timeout.

**Cost.** Inserts are refused a little sooner on a disk that is nearly full. A commit that adds a group reads one word for each segment.

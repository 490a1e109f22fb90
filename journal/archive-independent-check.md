# An independent check of the archive

Someone who wrote none of the [archive](archive.md) checked it against its manual. **No restore gave wrong rows.** Seven faults were found and fixed, most of which cost restorable moments.

## Method

Three writers each keep a model of their own rows. They record its digest, the time before and after each commit, and its point, ticket and position. They make small and large transactions,
values of up to 5 MB, bulk loads, range erases and drops. Another process compacts, prunes and takes bases. All of them, and one to three archivers, are killed and paused at random.
Power is cut on a loop disk that loses unflushed sectors, under the database, the archive or both: ext4, XFS, and for the archive also ext4 with no journal.

A restore must equal the one recorded state that fits its moment, and pass `check`. What `status` had called archived must restore straight after a cut. A refusal must name the nearest moments, and a sample of those is restored too.
The checker fails when it is given a time 20 ms off, the commit before, or one changed row.

| | all three rounds | the last, after every fix |
|---|--:|--:|
| runs, and those that failed | 60, 8 | 12, 0 |
| commits recorded | 162,633 | 58,112 |
| restores compared | 4,064 | 1,339 |
| of those, from SeaweedFS; from a quorum of three with failovers | 772; 587 | 316; 241 |
| archivers killed; paused | 416; 564 | 153; 188 |
| crashes of every process; power cuts | 182; 117 | 55; 42 |
| bulk loads; first starts inside one | 1,291; 30 | 435; 2 |
| compactions; prunings by the command | 183; 34 | 60; 20 |
| files put back, or restored over | 16 | 4 |
| objects removed, cut short or changed | 75 | 25 |

Three of the failed runs were the checker's own faults: twice it had made no bucket, and once it did not expect `close` to report a commit that a failover undid.

Tables rebuilt from the feed equalled their sources in all 592 comparisons, under 724 kills, 36 crashes and 54 power cuts, with 197 loads. Most of those were large enough to be written once, but no counter shows that they were.
49 chains of increments restored rightly. An increment of 13 KB read 0 MB of 372, and backups worked after a killed one, to a cloud mount, and from the drop-in to a share.

## What was fixed

| fault | found by | cure |
|---|---|---|
| An archiver whose log did not reach the archive's end, such as a new standby's, began anew. The others followed its head, and so skipped commits that they had | a cluster's run | Any archiver fills a gap from its kept log. Making the newcomer wait would not help if the others were paused |
| After a compaction, a crash could make the next opener empty the kept log, which left a gap | one run; two more had gaps that fit this, or a last close | Only a last close gives it up. So a compacted node now shares the known issue that many crashes in a row pass the log's cap |
| On ext4 with no journal, a cut brought back a removed hold's name. Its inode had become the log's folder, which fsck then moved under `hold/` | the first cut there | Removals are synced. A cut between a removal and its sync could still do it, and the cost to pruning is not measured |
| Only the head knew for how long the last commit stayed the last, so those times were refused once another history began | an old test that failed now and then | The last log object is copied with that reach. A history that ends with a base and no log still forgets it |
| One `sudo wharf archive base` made the owner's pruning fail, and for a private database also its archiver and restores | use as other users | Root writes for the owner, if the folder is that user's |
| An archiver that wrote its head just after the place was emptied never took a base | a hang under ASan | Each round looks for the database's name, which costs a GET |
| Another database's archive ended a relay that also served a cluster | the author's doubt | Only malformed settings are refused, before it serves |

Each has a test. The author's fix for a second archiver's unsynced opening is right for a lone database, and now has a test that fails without it.
By reading, the same window is left beside `cluster init`, where it would cost a gap and a base.

## What was left

- The last close after a compaction removes the kept log, with whatever was not yet archived. The manual says so, and the gap is reported. After the first round the checker excused a run's gaps if it had seen such a close, which it did twice.
- `verify` exits with 0 if a log object before the newest base is missing, since that looks like any gap. It also passes over a damaged head or `database/` object, which no restore needs.
- An error for a ticket or a position in a gap names the archive's two ends, and not the gap's edges.
- A member of the database's group can restore from a folder, but with a usual umask cannot add a base to it.
- `20270108T172700Z` and `08/Jan/2027:17:27:00 +0000` are refused as times. About 70 other times and bad inputs were taken rightly or refused clearly.

## What 0.6.0 closed

| fault | cure | the other way |
|---|---|---|
| The last close after a compaction left a gap | It reads the archives' status files, and keeps the log if one is behind | A word in the shared memory would not outlast the session, and a flag in the log would change the format. The price is that an abandoned archive keeps erased rows in the log, until it is forgotten |
| `verify` passed an archive with a lost object | It lists every gap, and exits with 1 | A marker for the gaps that an archiver left would tell the two apart, but older archives have none, and the moments are gone either way |
| A ticket or position in a gap got no nearest moments | A ticket is read with each tag that the archive has. If none fits, the error names the gaps | |
| A moment just before SIGTERM was once refused | `timeout` sends two, and the second ended the archiver before its last round, in 1 of 12 tries. Only a second SIGINT does that now | We first suspected a history that ends with a base, which also forgot its last moments, and mended that too |

The simulator's archivist now writes a status, and no longer excuses every gap after a compaction. That at once showed two archivers racing to create the file.
If a power cut takes a *member's* only status file, its last close cannot know of the archive. Another host's archiver then fills the gap.

## Not tried

Speed, databases over about 100 MB, sanitizers, https, Amazon's servers, an archive on FUSE or NFS, a full disk, clocks that are set back, power cuts of a cluster or of the S3 server,
damage to objects in S3, and `promote --accept-loss`.

# One bad sector stopped the salvage of a database of format 1

**Found by** a tester, which is a model. With `EIO` in the log, `-shm` or the first two blocks of the main file, `wharf salvage` made nothing, though it rescued the rows when the block was zeros.

**Cause.** The reader of format 1 turned damage into doubts, which salvage reports and all others refuse, and let a failed read out as an error. The search for the page size did too, which also stopped the salvage of a newer file whose header could not be read.

**Fix.** Such a block reads as zeros, and adds a doubt. Upgrades and read-only handles refuse it with `io`, as before. The code that removes an upgraded file's log still stops at the first failed read, so an error never passes for a spent log.
It costs nothing unless a read fails.

**Tests.** `Format1.ABadSector*`.

## With no header, any log was trusted

**Found by** the next tester, which is a model too. Beside a log that was cut short, or was another database's, salvage listed no loss, and gave 79 of 200 rows, or the other's rows.
Format 1 keeps its database's id and its log's end only in the header, so nothing is left to tell by. Salvage now says so, and lists every table, also where the log was right (`Format1.WithNoHeaderNothingVouchesForALogThatSalvageFollows`).

**Still open,** both found by a tester (a model). No fix was tried for either, for lack of time.

- `upgrade/cut-format-1-log-loses-commits-in-silence`: with a sound header, no `-shm` and a log that is cut short, salvage and a read-only handle give the earlier rows and report nothing. That format may hold nothing to tell by.
- `upgrade/salvage-of-a-young-format-1-file-finds-no-page`: the trial of page sizes in `RawPages::open` looks only for `-wal`, and not for the log of format 1.

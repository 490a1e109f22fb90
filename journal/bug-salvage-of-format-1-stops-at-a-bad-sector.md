# One bad sector stopped the salvage of a database of format 1

**Found by** a tester, which is a model. With `EIO` in the log, `-shm` or the first two blocks of the main file, `wharf salvage` made nothing, though it rescued the rows when the block was zeros.

**Cause.** The reader of format 1 turned damage into doubts, which salvage reports and all others refuse, and let a failed read out as an error. The search for the page size did too, which also stopped the salvage of a newer file whose header could not be read.

**Fix.** Such a block reads as zeros, and adds a doubt. Upgrades and read-only handles refuse it with `io`, as before. The code that removes an upgraded file's log still stops at the first failed read, so an error never passes for a spent log.
It costs nothing unless a read fails.

**Tests.** `Format1.ABadSector*`.

## With no header, any log was trusted

**Found by** the next tester, which is a model too. Beside a log that was cut short, or was another database's, salvage listed no loss, and gave 79 of 200 rows, or the other's rows.
Format 1 keeps its database's id and its log's end only in the header, so nothing is left to tell by. Salvage now says so, and lists every table, also where the log was right (`Format1.WithNoHeaderNothingVouchesForALogThatSalvageFollows`).

# A bad sector in an unfinished flush stops onlookers (open)

**Found by** a tester, which is a model. A writer was killed in its session's first flush, and one sector of that could not be read. Onlookers gave `io` until a writer had opened the database.

**Cause.** An onlooker takes in the log's last records only once it has compared both copies with the disk, since a later recovery might otherwise drop them. It does so even if they hold no commit.

**Not fixed.** No change was tried. Records that change no row could be left out instead.

**Script.** `storage/bad-sector-in-a-first-flush-stops-onlookers`.

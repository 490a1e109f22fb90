# A dead process's locks outlast its reaping

Scripts: `reaped-workers-commit-appears-later` (two of them) and `last-close-after-reaping-leaves-log`. Testers, which are models, found them.

**How it showed.** After `waitpid`, a new handle showed a killed worker's commit absent, and it appeared later. And a supervisor's last close left the log and said nothing.

**Cause.** A mapping anchors a handle's locks, and Linux may free a dead process's memory after `waitpid` has returned: if it had just started threads, or while a monitor reads `/proc`.
Both places took a lock for a live handle.

**Fix.** A new handle no longer asks who is alive: its first read sees everything that was ordered when it opened. That costs the read up to one flush, for which it allows at least a second.
A closer that finds a user looks for a lock on the log too, which no mapping keeps. With none it waits up to a second, and then reports `busy`. The header's turn is treated alike.
Openers now watch such locks for a second before they refuse, here and for format 1.

**Left.** Two closers at the same instant see each other's lock on the log, so both may leave the closing to a dying process. A lock that only users hold would cure that, but 0.2.0 does not take one.

**Also looked at.** The other callers of `Region::alive` only wait longer or keep more when a dead handle looks alive.

**Tests.** `Outcome.ANewHandleSettlesTheCommitOfAWriterThatLooksAlive`, `LastClose.WaitsForTheLocksOfAReapedWorker`, `LastClose.ReportsLocksThatOutstayItsWait`.

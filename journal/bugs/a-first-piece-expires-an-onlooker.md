# A session's first piece could expire an onlooker's snapshot

**Found by** the simulator, with `--onlookers` and seed 1100068066 at commit 94baca68.

**Cause.** A piece looks for snapshots, and its root declares all below the oldest expired. A session that begins with a compaction does that before it has marked the file in use. An onlooker could then still
take a snapshot at the closed file's position, which lies below the session's floor. Nobody kept its versions, so a later read gave `snapshot_expired`. No read was wrong.

**Fix.** Until the file is marked in use, a piece expires nothing past the last root's target or the end of the commits that the session inherited. Marking first was not chosen: the mark takes a segment of the log, and a service
whose pieces keep failing would take one at each restart.

**Test.** `sim.regression.ACompactionOfAClosedFileExpiresNoOnlooker`. Its scenario catches the old code at its first seed.

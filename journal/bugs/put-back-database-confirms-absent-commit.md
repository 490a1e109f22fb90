# A copy that was put back confirmed a commit that it lacked

Found by a tester, which is a model.

- **Seen:** `cp copy db`, some commits, and `wait` confirmed a ticket of the history that the copy had undone.
- **Cause:** the copy used the same positions again, and a ticket is only a position.
- **Fix:** `files/put_back.h`. A closer notes the file's time of change, which no copy can keep. A session that finds a later time skips four
  generations for each millisecond since the close, or 2^20 to 2^21 at random, and breaks the run of tickets as a crash does. Its first commit
  notes the skip, so an increment whose base lies in it is refused, wherever that base is kept. The notes are in bytes that 0.2.0 ignores.
- **Cost:** one small write at a last close. After `mv` or `chmod` of a closed file, old tickets are unknown once it is written and closed.
- **Tests:** `History.ACopyThatIsPutBack*`, `History.WhatACopySkipsIsNoBacklogAndSurvivesACrash`.

## Four more ways to the same wrong answer

A tester (a model) showed the first. The others were known from reading, and a fixer (a model) reproduced them.

| way | cause | fix |
|---|---|---|
| A second skip, as after `chmod`, let a bad increment be taken | The file knew only its last skip, and trusted whatever lay outside it | It trusts only what it knows to be its own: the run that it inherited, and earlier runs, which block 0 lists. On any other base an increment stores every page, and so restores on any chain |
| A crashed database was put back with its log, or a running one's disk was rolled back | Recovery skipped one generation | It skips by the time since the newest segment was opened, in whole laps of the table of segments. So each generation has the entry that it had before, and the backlog is measured without the laps |
| A closed database's disk was rolled back | The time of change went back with it | The closer also notes the boot, the device and the disk's sequence number |
| 0.2.0 wrote to a copy that was put back | It skips nothing, and the next session took its positions for its own | A note vouches for the tag of each session that this release began. After any other, earlier tickets and bases are unknown |

A segment whose header cannot be read may be an orphan with any skip, so recovery now goes past the longest.

**Cost.** Tickets from before a restart were unknown once the file had been written and closed, [until 0.2.3](restart-makes-tickets-unknown.md). After an older release has written, its tickets are unknown and increments store every page,
until one builds on a backup from after this release's first commit. An older release that joins after a crash sees a huge backlog, and checkpoints at once.
A first open and a last close read three small files of the kernel's.

**Not built: a skip in every session.** It would keep histories apart, but a ticket is only a position, so the file would need every session's run to tell its own. No bounded list does that: any
gap between two sessions may hide a lost history. With the 149 that fit, a job that runs each minute would make every nightly increment a full one. The id of the mount would do the same to containers.

**Left.**

- A closed database that is rolled back within one boot, [on some file systems](skips-do-not-always-keep-histories-apart.md).
- Tickets in a session that 0.2.0 began on a copy that was put back. Two commits then have the same position.
- Skips after a crash come in steps of half a second, so one crashed copy that is put back twice within that time gets the same positions. Random skips can meet by chance.

**Tests.** `History.AnIncrementOnALostHistoryRestores*`, `History.ACrashedDatabaseThatIsPutBack*`, `History.AFileThatWasClosedOnAnotherDisk*`, `History.NothingIsKnownOfWhatAnOlderReleaseWrote` and `History.CrashesAndCopying*`.
Two tests of `Backup` had relied on a copy using its original's positions. Their twin's increment now builds on a backup from before the two parted.

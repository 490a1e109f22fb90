# Three ways round the skips that keep histories apart, and one needless skip

**Found by** two testers, which are models, in trying to break [that fix](bug-put-back-database-confirms-absent-commit.md) and the shedding of free pages. All four are open. The first three were wrong before it too. No fix was built; the last column is from reading.

| script | cause | what stands in the way, or what to try |
|---|---|---|
| `operator/crash-loop-outruns-the-skip` | Each recovery rounds its skip up to a lap of 0.51 s, so a worker that crashes more often runs ahead of the clock. A copy that is put back before the clock has caught up lands on the lost history's positions | Rounding down leaves no skip for a copy that is put back at once. A random lap meets the lost one once in 512 times. Try a skip that goes by the time since a fixed origin |
| `upgrade/older-releases-last-commit-confirms-a-ticket` | "Nothing is known" is stored as a run from the log's end to the log's end, which still holds that one position | Leaving it out would make the ticket of a transaction that wrote nothing unknown, in the first session after every upgrade. Such tickets need a position of their own first |
| `operator/increment-behind-its-base-never-restores` | A base that overlapped a bulk load names the load's start, not its own position. So a copy at that start is not seen to be behind it, and a restore refuses the order | The API gets only that one number. The command has the base's header, and could refuse. A restore that took it would also take increments in the wrong order |
| no script | The same happens if 0.2.0 writes and closes, 0.2.1 opens, and this release joins it. Also, a lost ticket beyond the log's head gives `invalid_argument`, and not `outcome_unknown` | |
| `operator/refused-open-on-a-full-disk-forgets-tickets` | Shedding changes the closed file and writes no new closing note, so it passes for a copy | Write the note again if a valid one was found |

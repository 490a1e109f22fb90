# Processes of 0.2.0 made ten commits a second after this release had recovered a crash

**Found by** a tester, which is a model, as a lead. A fixer (a model) reproduced it with the two releases' Python packages.

**Seen.** This release recovers a crash and commits. Workers of 0.2.0 join. Each made 30 commits in 3 s, against 600 to 2,000 where 0.2.0 had recovered.
The log's cap made no difference. It did not happen if this release only held the database open.

**Cause.** 0.2.0 takes [skipped generations](put-back-database-confirms-absent-commit.md) for a backlog of gigabytes, and delays each commit by 100 ms until
the horizon has passed them. Alone, it sweeps at full speed. But here this release had the checkpoint turn, saw a small backlog, and spread its sweep over 20 s.

**Fix.** A sweep never rests while the backlog spans a skip. The same workers then made 700 to 1,600 commits, and none took over 30 ms.

**Cost.** The first one or two sweeps after a crash, a restart or a copying are not paced, whoever is attached: nothing in shared memory shows an older release.
0.2.0 is still delayed for as long as those take at full speed.

**Elsewhere.** A skip on a closed file has the same effect and the same cure. 0.2.0's other uses of that distance only choose between two ways to the same result, or rank snapshots by age.

**Test.** `Sweep.NeverRestsBeforeGenerationsThatWereSkipped`.

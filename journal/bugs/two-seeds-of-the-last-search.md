# Open: two seeds of the last search

The simulator found both on the final engine of 0.7.3. Neither was diagnosed or tried on real processes, so a check of the simulator may be at fault.

| seed | what failed | script |
|---|---|---|
| 9700984530 | In a quorum, a restore refused an increment, which "needs other versions" of one page than its base has | [Since fixed](an-increment-after-a-copy-does-not-restore.md) |
| 9700674199 | A compaction gave up waiting for pages that nobody held | `operator/compaction-waits-for-nobody` |

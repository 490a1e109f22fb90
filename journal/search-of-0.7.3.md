# The search of 0.7.3

| commit | seeds | runs |
|---|---|--:|
| 98fbc181 | from 9600000000 | 600,000 |
| d42322e0, the final engine | from 9700000000 | 1,000,000 |

| seed | what failed | verdict |
|---|---|---|
| 9600116420 | `outcome_unknown` with no cause | [Fixed](bugs/a-tickets-look-up-expires-on-a-full-disk.md), which is the engine's only change between the two commits |
| 9600207246, 9600230073 | `no_space` in a checkpoint | [Since fixed](bugs/spare-is-taken-while-it-is-lent.md), though an erase can still be refused |
| 9700329357, 9700375593, 9700519973, 9700545730 | The same message | The same bug, as their traces showed later |
| 9700984530, 9700674199 | An increment did not restore, and a compaction gave up | Both since fixed: [the increment](bugs/an-increment-after-a-copy-does-not-restore.md), [the compaction](bugs/a-compaction-gives-up-on-pages-that-nobody-holds.md) |
| 9600339236 | A quorum elected nobody | [Open](bugs/two-unfinished-copies-stop-an-election.md) |

On the engine of 0.7.2, 147,984 general seeds gave one violation, 9400021169, which is the first of those bugs. There, 5,444 runs of `--focus quorum` and 42,434 of `--focus failovers` gave none.

# Planted bugs near their limit

**The problem.** Every change to the engine shifts the seeds. A planted bug that one seed in 270 catches therefore survives its 1,000 seeds
after one change in forty, and CI fails for no fault of that change. The first seed that catches a bug says little, so the slowest
were built with `scripts/mutants --make`, and their catches counted over up to 3,000 seeds.

| bug | before | cause | now |
|---|---|---|---|
| `epoch_ends_with_the_log`, `closed_epoch_ends_with_the_log` | none in 20,000 | Tickets no longer go by positions. The code still guards increments, but only in a copy that has part of an epoch, and files were copied only between sessions | `twins`: seed 1 |
| `increment_on_lost_backup` | seed 3,576 | The same. It was caught only when a token matched another epoch by chance | `twins`: seed 1 |
| `closer_reads_root_early` | seed 1,196 | No scenario paused a closer between its turn and its number | `checkpoint-across-close`: 30 of 56 |
| `lone_readers_overlap` | 11 of 3,000, with a limit of 1,000 | The second reader had to win a race of a few steps | `sleeping-lone-reader`: 13 of 951 |
| `snapshot_without_recheck` | 2 of 1,282 | It used the general search | `late-snapshot`: 30 of 129 |
| `target_not_durable` | seed 511, and seven crashes in 429 | The hunt gives up after 50 crashes | `quorum`, with one more assertion removed: seed 2 |

**A wrong guess.** Three times as many rounds did not make `two-lone-readers` catch much more: 6 of 1,000. A script stops for good at a cue
that cannot come any more, so only its first pass counts.

The rarest that remain are `upgraded_header_passes_for_durable` (3 of 2,329) and `dead_commit_not_settled` (2 of 1,214), with limits of 20,000,
and `closers_overlap` (25 of 3,000), with a limit of 1,000.

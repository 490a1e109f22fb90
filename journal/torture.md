# Judging real processes: the torture test and its checker

## The problem

The checker must say, from a record alone, whether every read was right. With each commit's position known that is a
replay on an ordered map. But a client killed between ordering and return never learns its position, and these are the
commits that matter: 576 power cuts and 21,874 kills left 69,924 unacknowledged commits that survived and 24,733 that
did not.

## Options

Only the last was built; the others were dropped on paper.

| option | why not |
|---|---|
| invariants only, as in a bank | a stale read of a consistent older state passes; kept for `tests/processes/` |
| every transaction reads and bumps one clock key | all transactions conflict, so nothing runs side by side |
| a hook that reports the position | a kill can still land between the order and the hook, and the checker would trust the engine |
| search over the possible orders | exponential, with dozens of commits in doubt at each cut |
| **receipts, and placing a commit when a read first shows it** | chosen |

A receipt row says whether a commit happened. Unique values, reading before writing, and one byte of a shared counter for
each client make any unexplained read point to one commit. The price is that several clients never write one key blindly;
that is left to the simulator.

Rounds bound the record: each is judged between two full dumps and then deleted.

Before the engine ran, the tool was run on a throwaway adapter over LMDB. It found no wrong read there, flagged the stalls
behind a stopped writer, and with syncs off flagged all 13,994 acknowledged commits after one real cut.

## What it found

No lost commit and no wrong read, in any cut of the unmodified engine.

| finding | how | outcome |
|---|---|---|
| Checkpoint takeovers inherited their back-off. With the log full, five faults on successive checkpointers cost 512 ms each, and nobody committed for 2.49 s | 32 processes on 2 cores, XFS, tiny geometry; then in seconds with `--processes 16 --faults-per-second 140` | Fixed: a displaced checkpointer keeps its work ([takeover-timing.md](takeover-timing.md)) |
| Flush takeovers inherited it too, and nobody committed for up to 2.45 s | the same command, after that fix | Fixed: only a displaced committer asks for more patience |
| With everyone killed about once a second no checkpoint of a full log finishes, and each recovery adds a segment past the cap: 562 MB of 537 | `--faults-per-second 140` and up | Fixed in two steps: a recovery no longer takes a reserve segment each time, and racing checkpointers no longer carry each other's pages |
| A dead reader's retained space came back at 4 extents a second while commits went on, because trimming waited for an idle checkpointer | `tests/processes/` | Fixed: it is trimmed under load too |
| Dropping a table and bulk loading it again never reuses the space: 7 MB to 53 MB in 18 s | the file size in successive dumps | Fixed: a load uses free pages first |
| `begin` after a deferred commit sees commits that are not durable, which the header did not say | 18 "stale" snapshots in the first 4 s | Intended, and now documented. The checker's first allowance for it was too wide ([audit.md](audit.md)) |

### A storm of faults sets a limit on patience

Checkpointing by slice came with 20 ms of patience for a full log's checkpointer, in place of 4. At the default 20 faults a second
all was well. At 100, with the tiny geometry and 32 processes on 2 cores, commits stalled for seconds.

We first guessed at congestion: too many checkpointers and waiters on 2 cores. But the machines were 90% idle. The record showed
each successor stopped at a named step, 40 to 70 in a row. Traps were armed 67 times a second, only the checkpointer was passing
any step, and it was replaced at most 50 times a second.

| 70 s at 100 faults a second | machines | commits | longest stall |
|---|---|---|---|
| 20 ms | 2 | 5,311 and 5,559, until they failed | 2.0 and 2.1 s |
| 20 ms, batches cut short after 1 or 5 ms, waiters polling every 1 or 8 ms | 6 | 406 to 14,379; five failed | 1.5 to 3.1 s |
| 4 ms, batches cut short after 1 ms | 2 | 102,094 and 112,434 | 0.15 s |
| **4 ms, progress shown after each page** (60 s) | 2 | 105,388 and 185,403 | 0.14 s |

The last leaves batches whole, so a cold disk still gets large ones. The machines differ in speed by up to a factor of two.

## What it can and cannot catch

Each of the engine's 64 planted bugs ran once for 9 s (12 processes, tiny geometry, in memory, no cuts). The checker
caught 28, one run hung until it was ended, and 35 survived. Many of those need a power cut or a failed sync; the rest
need a pause in a window that a few hundred faults rarely hit. Real cuts caught `skip_log_sync` at the first cut on 4
machines of 4, `skip_main_sync` on 2 of 2, and `skip_bulk_sync` on 1 of 2; the other survived 40 cuts.
So torture checks the platform and the simulator's assumptions. It does not replace the simulator.

## Wrong guesses

- Aiming evenly at some 80 steps seemed enough. `write_announced_page` and `flush_unannounced` survived it, and were
  caught once a third of the aim went to steps named `before_` (one run each). `checkpoint_unannounced` survived both runs.
- The test that stops a checkpointer before a write caught `write_announced_page` in 1 run of 4, presumably because a
  checkpoint's first write holds no data. Stopping at the third write catches it in 4 of 4, and `checkpoint_unannounced`
  in 3 of 4. The matching test for the flusher still misses `flush_unannounced`.
- `skip_log_sync` was expected to show as missing receipts. The engine noticed first, and refused to open.
- A dead reader's space was expected to fall to zero. The engine keeps four extents in reserve.

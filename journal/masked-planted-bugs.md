# Planted bugs that format 3 masked

After the change to format 3, three planted bugs survived 20,000 seeds, and four took thousands. Each can still do harm,
so none was deleted, and the engine did not change.

| bug | what hid it | what catches it now |
|---|---|---|
| `earlier_session_is_not_ended` | The pause was counted in steps from `open.accepts_memory`, and did not reach the place that matters | `sleeping-newcomer` pauses at `open.joining` and `open.vouched` by name |
| `first_opener_ignores_joiner` | After a clean close the next session has another log, and a late joiner notices that | The sleeper's session ends in a crash, so the next one keeps the log |
| `position_without_generation`, `flush_without_recheck` | A second recheck guards the twin, so the late write spoiled one copy only | The patches break both rechecks |
| `flush_unannounced` | One sleeper spoils one copy only | `two-sleeping-flushers` pauses one before each copy |
| `staging_read_without_recheck` | The try at the twin was a second try, which the patch was meant to remove | The patch allows one try at a staged entry, and `sleeping-staging-reader` aims at it |
| `reuse_before_horizon_durable` | A power cut must lose the new headers in both copies, and keep an overwrite in both | `garbled-after-reset` garbles all that is in flight |
| `root_read_without_recheck` | It needs a pause of about one reset, which `sleepers` seldom gives | `reader-across-reset` |

Two first tries failed, each for 400 seeds. Pausing the newcomer by name but with clean closes caught neither
`first_opener_ignores_joiner` nor `newcomer_out_of_reach_is_ignored`. Larger records in `cut-after-reset` did not catch
`reuse_before_horizon_durable`.

No planted bug removed only one of the flusher's two rechecks, until 0.7 added `first_copy_without_recheck` and `twin_without_recheck`.

Two more survived the next full run. `reuse_announced_block` needs a late write to each copy, so it now uses `two-sleeping-flushers`, and ignores every announcement.
`joiner_needs_no_voucher` (once `trust_stale_shared_file`) is harmless beside a dead first opener, who offers the memory only when it is whole. It does harm
when a newcomer sleeps before it has shown its address, and its session crashes, so `sleeping-newcomer` now does that too.

## Masked by the fixes of 0.7

A flusher that takes over now syncs between the copies, and every flush leaves a note in the main file's header. Six planted bugs then survived, or were not caught within minutes.

| bug | what hid it | what catches it now |
|---|---|---|
| `flush_without_recheck`, `position_without_generation`, `twin_without_recheck` | A third recheck, after that sync | The engine has one recheck between the copies again, so the patches are unchanged |
| `recovery_follows_orphan`, `reuse_before_horizon_durable` | The successor's sync left only one generation in flight | Two new scenarios pause the first flusher before it announces its sync. The second patch frees the segments at that earlier step |
| `onlooker_ignores_unknown_segment` | The header's note tells the onlooker of the new records too | The patch removes both guards |

## In 0.7.2

`closers_overlap` survived 20,000 seeds. By reading, d58b8e2d had added steps between `close.before_mark` and the mark's write, so the scenario's kill, 5 to 12 steps later, no longer fell between that write and its sync. It now comes 5 to 20 steps later, and the bug is caught again.

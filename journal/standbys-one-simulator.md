# The real protocol on the real engine, in one simulator

**The problem.** One simulator ran the engine under a stand-in relay, and another ran the protocol over a stand-in engine. The code between them, `RealEngine` and the copy server, ran in neither.
The stand-in relay was also more careful than the real one in one place, and less in another, so it hid one bug and reported two false ones.

**What was built.** `wharf-sim` now links `cluster/protocol` and those files of `cluster/host`. They needed only to take their threads, clock and files from `src/platform`. The simulator has its own loop, network and etcd.

| question | chosen | the other way |
|---|---|---|
| A machine that is restored with its memory | The relay's `Node` is copied with the files, at a moment when all is durable, and later runs on over a recovered engine. Its workers are new | Copying fibers and their heap was not tried |
| Runs with heavy work cost about 160 ms each, and have few elections | A third focus, `failovers`, has light work and no fault inside a host. A run costs about 30 ms and has nine elections | With only the heavy runs, the rarer mistakes would take minutes each to catch |
| The protocol's own simulator | It stays. It has five hosts, wrong clocks and restored workers, and the protocol's unit tests are written on it | |

**What it found** in its first few thousand runs: [three faults of copies](standbys-copies.md#four-ways-to-miss-pages), and these.

- A first copy whose opening failed half-way left the relay with half an engine, which then crashed.
- A standby whose record was too large for the moment ended its relay, where it can refuse the link and try again.
- On a node, a backup's token from another session passed for one of this session about once in 60,000 times, and that increment could not be restored. The chance grows with the span of positions that count, which began at 0, and each session begins about 2^42 further on.

**What it took to catch the mistakes.** A free mixture of faults caught 20 of 24 within 1,500 seeds. The others needed slow disks, commits that travel one at a time, links that outlast a fault, and a second fault
just after a host had forgotten. `sure_too_soon` outlived 8,000 seeds even so, and fell at the 74th once one fault set its whole trap. Each of the 26 has now been caught. `resumes_epoch` shows only as the
engine's refusal to begin an epoch twice, and `match_without_digest` as a commit whose seal does not fit. The spare's three mistakes outlived 3,000 seeds here, and are left to the protocol's own simulator. A search that finds nothing says little until the planted mistakes show that it can.

## Every mistake in one run

At commit 4c5c62fa2, one run of `scripts/mutants` caught all 24 of the model's mistakes in the real code, and two more. The last column is one run of `plant.sh`, on the stand-in engine.
The three patches that it lacks change the engine, and are in `tools/sim/mutants`. The others are in `tests/cluster/mistakes`.

| the model's mistake | planted as | first seed on the real engine | caught as | on the stand-in |
|---|---|--:|---|--:|
| `ACK_BEFORE_SYNC` | `ack_before_sync` | 1,213 | a lost commit | 188 |
| `EMPTY_DISK_VOTES` | `empty_disk_votes` | 1,585 | a lost commit | 2,706 |
| `END_READ_BEFORE_PROMISE` | `end_read_before_promise` | 185 | a lost commit | 206 |
| `GHOST_SPEAKS` | `ghost_speaks` | 137 | parted histories | 314 |
| `GHOST_TAIL_WINS` | `ghost_tail_wins` | 93 | a lost commit | 126 |
| `GHOST_VOTES` | `ghost_votes` | 307 | a lost commit | 834 |
| `LONGEST_LOG_WINS` | `longest_log_wins` | 20 | a lost commit | 27 |
| `MATCH_BY_NUMBER` | `match_by_number` | 1 | a lost commit | 7 |
| `MATCH_WITHOUT_DIGEST` | `match_without_digest` | 6 | a refusal by the engine | |
| `NO_FENCE` | `no_fence` | 782 | parted histories | 5,721 |
| `NO_FIRST_COMMIT` | `no_first_commit` | 250 | a lost commit | 59 |
| `OLD_DISK_VOTES` | `old_disk_votes` | 13 | a lost commit | 429 |
| `ONE_REPORT_ELECTS` | `one_report_elects` | 3 | a lost commit | 11 |
| `OPENS_WITHOUT_ETCD` | `opens_without_etcd` | 6,427 | a lost commit | 7,158 |
| `READ_BEFORE_OPEN` | `read_before_open` | 12 | a stale read | 1 |
| `READ_JOINS_OLD_ROUND` | `read_joins_old_round` | 68 | a stale read | 318 |
| `READ_WITHOUT_ROUND` | `read_without_round` | 6 | a stale read | 5 |
| `RECOVERY_CONFIRMS_ALL` | `recovery_confirms_tail` | 24 | two orders | |
| `RESUMES_EPOCH` | `resumes_epoch` | 2 | a refusal by the engine | 48 |
| `SESSION_SKIPS_ETCD` | `session_skips_etcd` | 53 | a lost commit | 24 |
| `SURE_TOO_SOON` | `sure_too_soon` | 289 | a lost commit | 10,989 |
| `UNDO_TO_CONFIRMED` | `undo_to_confirmed` | 106 | a lost commit | 11 |
| `VISIBLE_AT_DURABLE` | `visible_at_durable` | 1 | a lost commit | 5 |
| `WAITER_IGNORES_EPOCH` | `waiter_misses_undo` | 27 | two orders | |
| not in the model | `ghost_leads` | 58 | a lost commit | 1,240 |
| not in the model | `ghost_spare_speaks` | not run | | 2,634 |
| not in the model | `spare_of_only_voter` | not run | | 57 |
| not in the model | `spare_outlasts_epoch` | not run | | 1 |
| not in the model | `standby_reads_early` | 2 | a stale read | 1 |

That run caught `session_skips_etcd` at seed 40 and `undo_to_confirmed` at seed 2, but only by errors. The table has a second run of those two, with `--as lost`.

**Later fixes as planted bugs.** Each had 2,500 seeds of one focus. All of them also have a test with no seed.

| the guard that was removed | |
|---|---|
| A last close, or a recovery, keeps a compacted log; a copy's late part is passed over | Caught, and kept as `compacted_close_outruns_archive`, `recovery_drops_compacted_log` and `late_part_is_taken` |
| A second archiver syncs the first one's opening | Caught at seed 1,545, but it survived at a later commit |
| The primary checks what a resumed copy counts on; a node with no history ends its session; no snapshot starts between an undo and the copy that it becomes | Survived |
| A copy begins again when the standby's confirmed commit moves; a node that gives up its history discards its copy | Not caught in 664 seeds, when another fault ended that search |
| The spare counts no replaced machine; files from before the quorum answer nobody | Not planted. The simulator has neither two machines of one name, nor such files |

## Mending a standby's pages

| way | |
|---|---|
| The primary sends the page | The standby is at another commit, so it would need the page as of that, or to know that it has not changed |
| A copy of every page | It works with no new message, but sends 40 GB for one page |
| The primary commits the page again, whole | Chosen. It travels in the log, in order, and needs no new code on the standby but the request |

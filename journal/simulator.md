# The simulator

**The problem.** The known bugs of shared logs are a few instructions wide: SQLite's reset race lasted sixteen years.
Real kills land at random, and cannot be repeated. We wanted every shared access to be a place to stop, on the real code.

## Decisions

**Fibers, abandoned when killed.** A kill must run no destructor, since the engine's destructors withdraw announcements.
Boost's fiber class unwinds on destruction, so we use its raw contexts and drop the stack. The heap of a killed process
leaks. We considered an arena per run, and rejected it because the standard library allocates lasting objects lazily.
Workers are forked, and replaced at 400 MB; they were needed anyway to survive an `INVARIANT`.

**A black-box checker.** A killed commit has no known position. We considered a ledger row in every transaction, and
watching the head's compare-and-swap. The first changes the workload and gives no order; the second trusts the code under
test, and cannot tell which of a large transaction's commits publishes it. So the checker tries each undetermined commit in
every gap that real time allows. Clients read everything soon after a restart, which keeps the candidates few: 4 of 3,000
histories passed the limit of 20,000. Its one look inside is the step `open.recovering`, which tells it when commits that
were not durable may vanish.

**Progress is checked through errors.** With a 2 s timeout and 4 s pauses, any wait for a paused process becomes a `busy`,
and every error needs an excuse among the faults. No separate liveness phase was needed.

**Failed syncs leave pages evictable.** This cost about twenty lines and found two bugs that destroy a database.

## What the planted bugs taught

The first search, with only random mixes, caught 52 of 60 within 1,200 seeds each. Three of those 52 were false: the plant
had shifted the schedule onto something else, twice a real bug. `scripts/mutants` therefore reruns the seed without the plant.

| survivor | why | what changed |
|---|---|---|
| `no_priority` | Work is finite, so nobody starved for ever | A slow `update` among fast ones, with a limit on attempts |
| `position_without_generation` | Planted in recovery, where it was harmless: the old record indexed itself below the horizon | Moved to the flusher's recheck, where a sleeper's offset is valid again |
| `trust_stale_shared_file` | Needs the first opener to die while a joiner is at one step. Faults hit only the running process | A fault that kills another process |
| `retained_unbounded` | We nearly argued that the guard was redundant. It matters when a write to `-old` fails over an old record of the same page | Failed writes aimed there, with four keys |
| four more | Need three or four conditions at once | Focuses: half the seeds now bend towards one area |

Focuses found real bugs too. The failing-disk focus hit bug 14 seven times in 12,570 seeds, after some 80,000 of the general search had not.

## Scenarios instead of pinned seeds

Each regression test began as a seed that caught its bug. Any change to the engine moved the seeds, and finding them again took
up to 7,305 runs of 10 ms. In the general search 23 of the 76 planted bugs survived 600 seeds, the rarest took some 30,000,
and `retained_unbounded` was never caught, so `scripts/mutants` was run on 19 machines.

| option | verdict |
|---|---|
| Keep the catching seed's plan, and vary only the schedule | Not built. It says nothing of why the bug shows, and any change to how plans are drawn moves it |
| More focuses | A focus makes each step a likely place for any fault. A bug that needs three particular faults in order stays rare |
| Tests with real processes, stopped at named steps | Used for 24 to 26, 39 and 40. They have no power cuts or failed syncs, and try one schedule |
| **A script of faults at named steps, in a run of a few dozen actions** | Chosen. Most runs take 1 ms, and everything else still varies |

Seeds for each catch, over the first 25 catches or 1,000 seeds:

| planted bug | pinned seed before | scenario |
|---|---|---|
| `recovery_rereads_tail`, `garbage_misses_last_commit`, `reset_not_logged` | 431, 469, 268 | 1 each |
| `unsynced_closed_mark_trusted`, by a dead creator | 4,121 | 4 |
| `expiry_reported_as_damage` | 7,305 | 8 |
| `retained_unbounded` | never in 186,000 | 12 |
| `lone_reader_refused_early` | 6,647 | 25 |
| `exclusive_fence_tried_once` | 2,904 | 28 |
| `segment_taken_as_allocated` | 3,201 | 48 |
| `trim_without_recheck`, the rarest | | 91 |

Five scripts failed at first, and each failure taught something:

- Two closers are both last only if one pauses between leaving and looking for others. That place needed a name (both scripts with two closers).
- With four index buckets every leaf looks changed, so validation by stamps never ran, and `moved_leaf_unchanged` was harmless.
- Taking every unusual path half the time turns small commits into large ones. A scenario now names the choices that it wants.
- The simulator charged anonymous files to the disk. So a reader could hardly ever work alone on a full one, and that path was barely tested.

A scenario can go stale, when the engine no longer passes its steps in that order. It then stops catching its bug, which fails its test.
The fence in `exclusive_fence_tried_once` has no named step, so that script counts 8 to 16 steps from the client's call.

The one step that 28 million runs never reached was `restore.recovers_target`: nothing wrote to the standby, so it never had a log.

## Where the checker was wrong

- It required a snapshot's position never to fall across a recovery. A first opener could start from a closed mark that was not
  synced, and a power cut then gave a lower position with the same contents. Nothing is promised about positions between
  commits, so we changed the check; but the cause was real, and came back as bugs 10, 14 and 15. A snapshot then had to hold every durable commit, and a new commit
  still had to come after every position ever seen durable, which is the check that found bug 11.
- It allowed no timeout for pauses. Four checkpointers, each paused just after taking over from the last, added up to 2 s.
  Each was replaced within 512 ms. So a timeout became a violation only if it included 1.5 s with no new pause or kill.
- It took `begin` to see only durable commits. After a deferred commit on the same handle it sees that commit, by design.
- All three of these allowances were later found too wide, and were narrowed or removed ([audit.md](audit.md)).
- It excused `outcome_unknown` on a full disk, which hid bug 13 until it showed as another error. That excuse is gone.

## Speed

The profile is flat: the largest entry was 6.5 %. Most of the engine's steps are loads, so a random fault is six times as
likely at a store or a call. Mappings are pointers into one reserved range for each file, reused between runs.

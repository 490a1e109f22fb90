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

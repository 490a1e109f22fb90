# Auditing the checks

Several fault tests were loosened after they failed. That is sometimes right, and is also how a bug gets explained away. So a
model that wrote neither the engine nor the tests put each old check back, or the narrowest one that the documents allow,
and looked at what failed.

## The loosened checks

| change | was the old check wrong? | was the new one strict enough? | now |
|---|---|---|---|
| Simulator: a snapshot's position may fall across a recovery if no known commit lies between | Slightly. With it restored, 8 of about 100,000 seeds failed by falling from offset 88 to 0, over a generation's opening record | **No.** One more seed fell by 6,704 bytes of log: a reader had served an unsynced tail ([bugs.md](bugs.md), 21). The loose check passes that seed, and met the bug only once in about 6 million | No fall is allowed. The one from 88 to 0 was a bug too (34) |
| Simulator: a timeout is excused if pauses and kills left no calm of 1.5 s | **No.** It had seen the inherited back-off, which the torture test found too (24) | No. It excused a real stall | Removed. About 145,000 seeds gave no timeout without it |
| Simulator: `begin` may see its handle's deferred commits | Yes; the API says so | No. One deferred commit excused that handle for good | Excused only while one is pending |
| Torture: the same | Yes | No. Every `begin` was excused, and nothing checked that it does see those commits | As in the simulator. A new doctored record passes the old freshness check and fails this one. The planted `miss_own_deferred_commit` passed a 2 s run, and now fails it 295 times |
| Torture: the doctored record stops an idle process | Yes. A real one that was stopped for ever in an exclusive transaction rightly excuses the wait | Yes; the checker did not change. But such excused stops were counted as tests of progress | They are not counted |
| A dead reader's space comes back, less a reserve | Yes. Four extents are kept on purpose | No. It allowed 400 KB for a reserve of 64 KiB, and trusted the engine's own counter | 64 KiB by the counter, and 128 KiB by the file's blocks |
| Simulator: a reader that opened on a full disk need not make the main file whole | Yes. It cannot write | Yes. The side files stay, so the commits are still checked | Unchanged; the format page now states the exception |
| Simulator: an opener may get `busy` while a reader that asked to work alone does so; and a test passes that option | No: by default it was a bug (33). The product changed | Yes. Only openers are excused, and only if the reader both asked and met a full disk | Unchanged |

The lesson: a check that fails may be right, and most of the allowances were wider than their reasons.

Two more allowances were narrowed later. The simulator excused waits for any process that was paused in a call for an exclusive
transaction, or while opening with nobody attached. Now it must hold the gate, or the first opener's lock.

### Changes made while the checkpoint was redesigned

Another model, which had written none of them, compared these with the tests that they replaced.

| change | as strict? |
|---|---|
| Scripted scenarios in place of pinned seeds | Stricter. All 13 regressions are kept, and each now also runs 300 seeds without its bug |
| The sanitizer build plants 3 bugs, not 23 | Yes. The plain build now plants all of them, and each regression runs 30 seeds under the sanitizers, not one |
| Anonymous files need no disk space | Stricter. They are memory on Linux too, and a lone reader on a full disk is now simulated, which found 50 |
| A carry record never opens a generation early | Yes. That choice broke the cap by itself. Carry records still open generations when they fill one |
| The benchmark's test of a named step | Stricter: three steps in place of one, and a step that never comes fails the run |

That model then changed the simulator three times after a failure, and a bound had been widened from four segments to five.
A third model, which wrote none of the engine or the simulator, checked all four with faults that it put into the engine and
then took out.

| change | was the old rule wrong? | was the new one strict enough? | now |
|---|---|---|---|
| A sync forgets failed write-backs past the file's size | Yes. A synced size is durable, and a file that grows again reads as zeros | Yes. A restore that does not sync its truncation of the log fails 34 of 3,000 seeds | Unchanged |
| A process that read alone excuses an opener's wait even once it is opening again; and even if it is then killed | Yes, both times. Such a reader keeps openers out, as promised. In the two seeds of the second change it died 1 ms before their timeout | **No.** Any overlap with a reader that had asked, on a disk that was full for anyone, excused the whole wait. An opener that never tried again after meeting one failed 1 of 1,000 seeds | The opener must itself have run into that reader's lock, in the last tenth of its wait. That fault fails 73 of 1,000, and the two seeds pass |
| One checkpoint may copy five segments, not four | Its measure was: it counted the unused end of the generation before the four | **No.** A plan that took five generations failed 43 of 500 seeds | Four segments, without that end. That fault fails 500 of 500 |

The narrower bound raised one false alarm. It had always looked at the database's log whenever *any* log was reset, the
standby's too, and by then the segment that showed the unused end had been reused. It now looks once at each horizon.

### Changes made for busy machines

Eleven commits after c3323e0 changed tests, most of them after a failure on starved cores. A model that wrote none of them read each,
and put faults into a copy of the engine where the answer was in doubt.

| change | as strict? |
|---|---|
| The watch game lasts for 20 resets, and its log must stay under three quarters of a 32 MiB cap | Yes. Old and new both fail when a watcher misses every 20th change, and with no background thread. Both pass when a due checkpoint wakes nobody, which the new `Waking.*` catches |
| A watcher's position may lie between the last commit and the newest position | Yes. They differ only if the log has moved on |
| No background checkpoints in two tests of the files | Yes. Each names one cause of refusal, and a checkpoint gave another |
| Claims never expire in three tests | Stricter. Other tests cover expiry |
| A killed reader's teller starts late | Yes. The bounds are the same, about as much is retained (9.3 to 9.5 MB, against 9.1 to 9.7), and it fails if nothing is given back. The teller no longer checkpoints beside the reader for long |
| A torture record is doctored only once it holds a backup, and only in whole lines | Yes. A failing run ends the test, and only the record's contents cause a repeat |
| The planted stale cache is sought without faults | Slightly weaker: the faults were not wrong, only the assumption that a commit gets through them. It was caught in 5 of 5 runs with them and 5 of 5 without. All ten were caught by the engine's `corrupt`, not by a wrong read |
| A tortured run must have committed | No weaker, but as written in 68b19a2 it required nothing. `acknowledged-commits-survive` is also checked once at each reopening, so it is `kept` with no commit |

Commit dd02c5e made the three repairs that this check proposed. The faults and the teller's long spell are back, and a run is repeated only
if its totals show no commit.

### Changes from 86cdf6d to 8e35323

A model that wrote none of them read the difference, and ran the planted bugs.

| change | as strict? |
|---|---|
| Planted bugs are patches | Yes. All 93 remain and are caught, and each regression keeps its scenario. The sanitizer build now plants none; it planted 3 |
| The simulator deletes the side files after a clean close, even in a run with an I/O error; three scenarios have tests again; a side file that goes missing in use is a violation | Stricter |
| The scenarios `slow-trim` and `segment-with-holes` have new scripts | Yes. Their bugs are still caught |
| A commit through another handle is refused only in a rerun of `update` | The product's rule is weaker, and the C++ tests cover the new one. Python's check through another handle went, with nothing in its place |
| A test sleeps 5 ms before it expects a deletion to be noticed | It follows the product, which looks again only after a commit that took a millisecond |
| A handle whose name another database took must fail to commit; blank files count as a user's | Stricter |
| The bound on a load's reservations moved from the tree's tests to `Large.*` | Yes. It is still 25, and now counts the real loader's |

[system-calls.md](system-calls.md) lists the ways in which the simulated machine was kinder than Linux.

### Changes made for the switch to format 2

A model that wrote none of them read the difference from 5261867.

| change | as strict? |
|---|---|
| The tests, scenarios and planted bugs of carrying, slices, `-retained`, direct pages, the trash and the reading through of copies went | Yes: those mechanisms are gone. Bugs with a counterpart have one, such as `piece_unannounced`, `piece_unsynced`, `sweep_is_one_piece` and `rewrite_forgets_old_past` |
| `target_not_durable` and `reuse_before_horizon_logged` went with them | **No:** both guards remain. They are planted again, and are caught at seeds 12 and 4 |
| `expiry_reported_as_damage` lost its regression test, and so its limit of 1,000 seeds | **No.** Restored |
| `bundles_use_the_reserve`, `truncate_without_exclusion` and `compact_ignores_checkpointers` went | Yes, by tests. With the three guards removed by hand, `Checkpoints.ThatKeepOldVersions*`, `Compact.NoPageIsAllocated*` and `Compact.WaitsForACheckpointer*` each failed |
| The bound of `AThousandSweepsCopyEachByteFewTimes` rose from 12 to 13 | 12 cannot hold with three runs. The least cost of *n* sweeps in *k* runs is C(*k*, *n*) = min over *m* of C(*k*, *m* − 1) + *m* + C(*k* − 1, *n* − *m*), where *m* is the last full merge. That gives 12.172 copies for three runs, and 8.008 for four. The policy makes 12.4, and the bound is now 12.5 |
| `SlowCopy.*` and `LiveCopies.*` went | `Mixtures.*` has more moments and blends. They allow an error at a read as well as at the opening, and any committed state, as the promise now does. Salvage's warning was **left untested**: `Mixtures.SalvageGives*` now covers it |
| The drop-in's descriptor had to show a commit's time only eventually | **No:** that hid a regression. The test and the behaviour are restored |
| `WriteBack.*` no longer checked that a load's rows are sent as they are written | **No.** It checks that again, of the checkpoint that now writes them |
| The simulator excused `outcome_unknown` from `poll` after any earlier I/O error | **No.** The error must now follow the start of the ticket's commit |
| It excuses `busy` for an opener behind a paused remover; `Opening.*`, `Identity.*` and `Rights.*` expect that | The promise is weaker, by design. The excuse needs an exclusive lock on a side file at the moment of the pause |
| `Limit.*` expects a small file for the highest page numbers | Yes for page numbers. **No test reached a far offset** any more; `Seals.HoldInBlocksFarIntoTheFile` works at 8 GiB, and passed once across block 2^31 |
| `Large.*` counts pages, not the file's bytes; `LongReader.*` counts blocks in use | Yes. The file's length now holds the reserve, and `Store.FreedBlocksAreUsedAgain` bounds it |
| The two tests of a generation whose header names a horizon below the floor went | Yes. Closers take turns, and a session's openings never name less than its floor |
| `live_blocks` follows trees of sheets, and replaces the stamps on sectors | Stricter: it also covers pasts, second copies and the in-use mark's root |
| The check on repeated page writes became one on wasted writes | The same eighth, but a run may waste 25 writes however few it makes |
| `NoRoom.*` has a child for each size; `FileCalls.*` looks at which directory is synced; `Salvage.*` finds blocks through the map | Yes |
| Three scenarios have new cues, and six planted bugs a new focus | Yes. The old cues named steps that are gone, and the six are caught |

An opener refuses a root with an unknown flag only after it has written the marks again. That writes the same marks or a higher floor,
which the header's own flags allow, so it was left.

## Each promise and its check

*Sim* is [the simulator](../docs/internals/simulator.md). Names with hyphens are verdicts of [the torture test](../docs/internals/torture.md). The rest are tests.

| promise | recorded and judged by |
|---|---|
| Success survives kills and power loss | sim; `acknowledged-commits-survive`, also across file-system shutdowns; the gateway's check |
| A prefix of one order, never stale or reordered | sim; `reads-see-a-prefix`, `reads-are-never-stale`, `one-commit-order` |
| No older page over a newer | sim, at every write to the main file; `Role.*`. Torture sees only the effects |
| Reopening gives exactly the committed prefix | sim; `reopening-yields-the-committed-prefix`; `Opening.*` |
| A sleeper never trusts an offset from an older log | sim, with `position_without_generation` and `cache_survives_reset` planted; `Role.*` |
| A torn record hides no later commit | sim, with `replay_stops_early` planted |
| A dead holder is replaced within 2 s; nobody waits for a paused one | sim (a 2 s timeout); `dead-holders-are-recovered`, `nobody-waits-for-the-paused`; `Lease.*`, `Exclusive.*` |
| A refusal means never committed; every error has a cause; `busy` only after the timeout | sim; `refused-means-never-committed`, `errors-have-a-cause`; `Errors.*` |
| A call that runs out of memory has no effect | `Allocation.*` |
| Strict serializability with ranges; only overlap conflicts | sim; `serializable-with-ranges`, `only-overlap-conflicts`; `Isolation.*` |
| An exclusive transaction runs alone | sim; `exclusive-runs-alone` |
| No starvation; priority delays only its keys | sim (24 attempts); `nobody-starves` (10 s); `Concurrency.*` |
| A long reader keeps its snapshot, holds up nothing, and expires at the cap | sim; `long-readers-keep-their-snapshot`; `LongReader.*` |
| At the cap, commits wait for only a part of the backlog | sim, which bounds the log that one checkpoint copies; `nobody-waits-for-the-paused` on two cores |
| Handles that give up early still replace a dead holder | sim (every run must end); `Takeovers.BriefHandles*` |
| Any mixture of sectors from different moments gives a committed state or an error | `Mixtures.*`, `Splices.*`, `PagerTest.*IsRefused`, `Files.*` |
| A log that is cut short, and unknown flags or records, are refused | `LogBytes.*` |
| The true main file and log are never refused, wherever a crash falls | sim, in which `incompatible` has no excuse; `reopening-yields-the-committed-prefix` |
| The log stays under its cap | sim and `log-stays-under-its-cap` for the backlog; `Role.*`, `LongReader.*` and `Takeovers.AStoppedOpenerOfAGeneration*` for the file |
| A full disk gives `no_space`, reads go on, and writes resume | sim; `NoRoom.*` |
| Deferred commits are seen by their handle, and durable after `wait`, or by themselves | sim; `reads-are-never-stale`, `acknowledged-commits-survive` |
| Savepoints, counters, large transactions and bulk loads are atomic | sim; torture's replay; `Large.*`, `AgainstAMap.*` |
| Erased values reach no later backup, and leave all files; one deadline for a call; a slow disk stops no commit | with real processes and faults, [once](#the-audit-of-8e35323); the last two also by sim |
| The main file alone is whole after the last close | sim; every eighth torture round; `PagerTest.*` |
| Backup, restore, compaction and waiting beside writers and faults | sim; `Backup.*`, `Restore.*`, `Compact*`, `Watch.*`; all but waiting also by `reads-see-a-prefix` |
| Damage is reported, not served; salvage | `Damages.*`, `Damaged.*`, `Salvage.*`; the fuzzers |
| Forks, namespaces, signals, users, mounts and renames | `Processes.*`, `Signals.*`, `Users.*`, `Mounts.*`, `Files.*` |
| A killed write tears no sector | sim, which cuts a write at any byte unless it lies in one sector; `FileCalls.NoPageOfMemoryEnds*` |
| What the manual pages allow each system call to do; other handlers of `SIGBUS` still run | `FileCalls.*`, `SignalCalls.*`; sim |
| A backup or restore uses one thread, or none at the limit on threads, and uses up no failure of its sync | `WriteBack.*`; sim, through `bulk.small_burst` |
| Files of format 1 stay readable | `Format1.*` |
| The stated limits | `Limits.*`, `Limit.*`, `Errors.*` |
| The command's exit codes; a load is all or nothing | `command.*` |
| The same from C, Python and the drop-in | `tests/bindings/`, `tests/packaging/` |

### Not checked

- **Waits in milliseconds**: takeovers, the 100 ms for a dead exclusive holder, the 5 ms for a dead claim. `wharf-bench`
  measures the first two; no test fails below 2 s. Nor does any test fail on speed, such as 25,000 commits a second.
- **One slow writer among fast ones.** Torture's stall is a time in which *nobody* commits. One call may take 10 s.
- **Starvation in rounds of the default length.** A round ends after 10 s, which is also the limit on a call, so `nobody-starves` can
  hardly fail without a longer `--round-seconds`. Three runs below had rounds of 30 s; their longest call took 6.1 s.
- **A stall that spans a kill of everyone.** Stalls are measured within calls, and the kill ends them all.
- **Waits near an exclusive transaction.** The torture test excuses any stop during that whole call, even while it only queues.
- **Plain copies under random faults.** `Mixtures` blends the files of scripted sessions. Neither the simulator nor torture makes copies.
- **A full copy-on-write file system under random faults.** It is among [the assumptions](../docs/reference/promises.md#what-they-rest-on).
- **Failed write-backs on a real disk under random faults.** Only the scripted tests of `tests/platform/` have them.
- **More paused checkpointers than a simulated run has processes.**
- **The log file's size under random faults.** Those runs judge the backlog; only the scripted tests look at the file.
- **That a load or a restore reaches the disk in small pieces.** Its bytes are checked, but not the size of its writes.
- **A handle's two threads and 24 GiB of address space**.
- **That a commit is slowed by at most 100 ms near the cap**, and that the room then lasts.
- **A real power cut**, with a disk's own cache. The cuts were file-system shutdowns, and the simulator's model.
- **A power cut on 40 GB.** The largest file that was cut had 6 GB, in format 1, and under 1 GB in format 2.
- **A failed write-back on a real disk beside the thread that sends a load.**
- **What a cut leaves in the directory.** The torture test neither lists it nor searches it for erased values.
- **The current engine at scale**; see [the wide runs](#the-wide-runs).
- **Any processor but x86-64**, and so weak memory ordering.
- **A stable C ABI**, beyond the status numbers. There is no earlier release to compare with.

## The audit of 8e35323

A model that wrote none of the engine ran the torture test and the simulator ([the wide runs](#the-wide-runs)), and a recorder and checker
of its own, which are not in the repository. No run lost a commit, served a wrong row or stalled. The faults were all in the handling of side files.

| fault | found by | since |
|---|---|---|
| A cut kept blocks of `-retained` but not its signature. The file was set aside for ever, with erased values that `compact` never reached | 20 of 39 real cuts on one machine | before 86cdf6d |
| An open database was moved to another file system, and a new one took its name. The old handle's close then deleted the log that the moved file needed, with acknowledged commits | reading | 2fb7c9d |
| A blank `-shm` without its sticky bit was taken for a user's file, and the database was refused. A cut blanks it, and so does a kill of the first opener. `chmod` and `cp` drop the bit, and 0.1.0 never set it | a real cut; 1 of 171 kills at system calls | 2fb7c9d |
| A symbolic link put over the name went unnoticed if the file had another name, so old handles went on committing | probes | |
| A user's own directory `db.wharf-trash` became writable by all. In a sticky directory, a dead closer's trash made other users leave their side files | probes | |

Commit 1c17173 fixed the first three, and their reproductions pass on it. It has had no real cuts.

Three of the twelve [earlier faults](open-and-close.md#what-the-review-of-this-design-found) were fixed only in part. 1,811 renames over a database
with writers still left about 340 logs of 8 MiB. In a sticky directory a copy put back could not be opened past another user's log. An opener still
needs to create files in the directory, which is now documented.

The simulator saw none of this: it has one database and no users, never loses a sticky bit, and does not search the files for erased values.

**The recorder** starts 1 to 24 processes at a time. Each opens the database, makes up to three calls and closes it, while they are killed and stopped.
Every transaction extends one chain, so the checker can compare each answer and each reopening with it. Five doctored records each failed as they should.

| on tmpfs and ext4, both geometries | |
|---|---|
| opens; acknowledged commits | 613,228; 583,652, of which 6,058 were large and 2,302 were bulk loads |
| kills, stops | 45,407, 77,343 |
| power cuts | 163 on 4 machines, 53 of them while a process was opening or closing |
| one file after the last close, which is whole when copied alone | 3,269 times. Always whole, but 149 times the files of the first fault lay beside it |
| no erased value in any file after `compact` and close | 240 times; the one failure was that fault |
| no replaced value in a later backup | 1,350 backups, all clean |
| calls with a timeout of 200 ms, beside exclusive holders that sleep | 36,474. The longest took 218 ms, apart from its own stops. Large transactions were not timed |

Two stopped workers also died of the `SIGHUP` that came when their shell ended.

**A slow disk.** 48 writers changed three random rows a commit in 865 MB, for 240 s on 2 cores, with about 2 kills and 7 stops a second.
The cap was on the machine's device, where a sync takes 8 to 10 requests. No call failed, and no acknowledged commit was missing.

| requests a second | commits | in the worst second | longest time with none | backlog at the end |
|---|--:|--:|--:|--:|
| 3,000 | 2,586,760 | 5,122 | 91 ms | 199 MB |
| 1,000 | 936,574 | 422 | 190 ms | 424 MB |
| 300 | 272,233 | 561 | 198 ms | 259 MB |

The last run ended before its log neared the cap or was reset, so it says nothing of a full log on that disk.

## The first audit of format 2

A model that wrote none of the engine ran these while others still worked on speed, so **none is of the final code**. It then fixed bugs
89 to 92 itself. No run lost a commit, served a wrong row or kept an erased value. "Near" means just before a rebase.

**Real cuts**, on ext4 and 1 or 2 cores, every 3 to 11 s for 200 s, with both geometries.

| | fbf72a9 | near 92ba27e |
|---|---|---|
| torture: cuts (under load); commits; kills | 123 (108); 1,037,947; 5,555 | 90 (80); 968,379; 7,806 |
| its 16 promises | all kept | all kept |
| its longest stall, call and reopening | 0.76, 2.8, 1.6 s | 0.48, 5.6, 3.5 s |
| short-lived processes: cuts; opens; acknowledged commits; kills | 137; 157,345; 85,681; 18,054 | 92; 150,132; 79,391; 20,895 |
| reads that settled a death; an `outcome_unknown`. Tickets confirmed | 21,974; 2,116. 24,843 | 21,257; 2,149. 23,365 |
| searches for erased values after a cut (straight after `compact` and close) | 98 (30) | 63 (22) |
| upgrades: cuts; copies under way (still in format 1) | 66; 239 (44) | 46; 162 (32) |
| planted `skip_log_sync` | caught at the first cut | caught at the second; only one of the two was under load |
| found | bug 89 | nothing |

The reopening of 3.5 s, of a file of at most 203 MB, was not explained. The upgraded files had 2.4 MB.

The short-lived processes have a recorder of their own, which is not in the repository. One to 16 at a time open the database, mostly make
one call, and close it. Every commit extends one chain, and each answer is compared with its replay. A fifth have timeouts of 20 µs to 5 ms.
Any process asks about any ticket, and each dead one's commit is looked up by a new handle, whose answer must last. With the call to `compact`
taken out, the search for erased values failed at once.

**The simulator**, with new seeds each time.

| engine | runs | violations |
|---|---|---|
| fbf72a9 | 225,234 general; 68,312 `marks`; the sweep | 28 timeouts, all on a slow disk (85); 1 of wasted writes; bug 90 |
| d316b58 | 1,016,314 general; 260,677 `marks` | 1 of wasted writes; 1 piece too long; 1 `corrupt` |
| near 38753fe | 557,753 general; 61,894 `slow-disk` | 5 timeouts (86); bug 91; 1 piece too long; 1 `outcome_unknown` |
| near 92ba27e | 740,899 general; 86,450 `marks` | bug 92 |
| near 8cfb318 | 584,356 general; the sweep | none |

The long pieces, the `corrupt` and the `outcome_unknown` were faults of the simulator. The auditor made the last three changes below, and [another checked them](#the-search-after-the-new-flusher).

| change | why |
|---|---|
| Only images that are written count towards a piece's length | It counted rewrites that a misread had refused. The bound is the same |
| Nor do those of a piece that an error has dropped | It added up three pieces, two of which had failed on misreads. A piece that goes on is bounded as before |
| A misread strikes only a checkpoint's parts, as documented | After a second try at a sheet it also struck a client's read, whose `corrupt` was then true. That error still has no excuse |
| `poll` may report an I/O error from before a transaction that wrote nothing | Its ticket is an earlier commit's, whose flush did fail. For one that wrote, the error must still follow its start |

Every step but the last found a new kind at about one in a million, so more of that rarity are likely.

## The search after the new flusher

Another model that wrote none of the engine ran these on 2c4ef46, and then fixed bugs 93 to 95.

**Real cuts**, as above: 91 under torture (1,082,305 commits), 96 under short-lived processes (149,908 opens) and 46 under upgrades. Every
check held, and `skip_log_sync` was caught at the first cut. With 1 or 2 cores no flusher becomes resident, so only simulated cuts had hit one.

**The simulator**: 3,312,725 general runs had five violations, of which four were those bugs. 321,465 of `marks` and 269,644 of the sweep had none.
The fifth was a fault of the simulator. A checkpoint found no room before anything was committed, which is allowed, but its process was
paused until another had committed. The check now asks whether any commit had been ordered when the call failed. [Another model checked that change](#the-final-check).
With the fixes, 830,805 general runs, 30,090 of `slow-disk` and 80,794 of `upgrades` had no violation.

**Places for layer sets.** Each row is the same 600 runs of 6 processes, with up to 3 clients each, that write blindly to a slow disk. It counts the
transactions that drained at least so many times. Bug 95 timed out at the seventh.

| places kept back | 1 | 2 | 3 | 4 | 5 | 6 | 7 | least left of the 2 s |
|---|---|---|---|---|---|---|---|---|
| none | 11,855 | 1,153 | 171 | 25 | 4 | 3 | 1 | 0.10 s |
| **one, until 2 drains** | 17,804 | 3,236 | 70 | 6 | 0 | 0 | 0 | 1.04 s |
| one, until 3 | 17,619 | 3,163 | 715 | 12 | 0 | 0 | 0 | 0.98 s |
| two, until 2 and 4 | 24,332 | 7,528 | 410 | 22 | 0 | 0 | 0 | 0.84 s |

This shortens the tail and does not bound it. A queue would, but needs shared state that a dead waiter must not block.

**Changes to checks since 073ef93.**

| change | verdict |
|---|---|
| A failed piece's images no longer count | As strict. `sweep.failed` comes only after the piece is dropped, and its writes still count as wasted |
| A misread strikes only a checkpoint's parts | As strict. Both tries at a part are still struck, and no error gained an excuse |
| `poll` may report an earlier I/O error if nothing was written | Right, and a little wide: any earlier I/O error serves, if no deferred commit had that ticket first. A writer's ticket is judged as before |
| Two planted bugs and `segment-with-holes` gave way to direct tests | Each test failed when its guard was taken out. They try one case each, where the simulator no longer reached any |
| Two tests of bus errors force the log's mapping; `LogBytes` holds the filler; `Compact` refills the disk; the lobby's signal is gone from the wrap-around test | As strict: they set up the same case, and assert the same |

**Review of the engine's changes since 073ef93** found no bug. Every sleep for a flush has a timeout, and a resident is displaced like any holder.
It publishes only what it wrote and synced itself, and its polling takes no error from the descriptor. A kept edit is dropped if any page
that it touched has changed. A check of names that was put off is made before the acknowledgement, and again after the flush if it failed.

## The final check

A model that wrote none of the engine listed the promises of the project's requirements and of [promises.md](../docs/reference/promises.md), and judged the records of
dd73bec against them. [torture.md](../docs/internals/torture.md#results) has the method; there were 259 cuts. No run failed, and none was repeated.
*Visitors* are the short-lived processes described [above](#the-first-audit-of-format-2).

| promise | check | verdict |
|---|---|---|
| A commit that returned survives kills and power loss | `acknowledged-commits-survive`, 1,075,662 times; the gateway's check after 25 cuts; the visitors' chain | Kept |
| So does a deferred one that `wait` or `poll` confirmed | The same; 12,690 tickets of visitors | Kept |
| Every transaction sees a prefix of one order, and nothing stale | `reads-see-a-prefix`, 1,434,943; `reads-are-never-stale`, 2,637,526; `one-commit-order`, 1,083,507 | Kept |
| Strict serializability with ranges; only overlap conflicts; an exclusive transaction runs alone | `serializable-with-ranges`, 1,091,310; `only-overlap-conflicts`, 104,570; `exclusive-runs-alone`, 5,948 | Kept |
| Reopening gives exactly the committed prefix; no older page over a newer | `reopening-yields-the-committed-prefix`, across 104 cuts and at least 1,462 resets; 240 backups | Kept. Only the effects of a write are seen |
| A refusal means never committed; `busy` only after the timeout | `refused-means-never-committed`, 98,858; `errors-have-a-cause`, 1,732,585 | Kept. No disk was full |
| An unknown outcome can be found out for good | Visitors settled 1,205 such errors and 12,314 deaths | Kept |
| A dead holder is replaced within 2 s; nobody waits for a paused one | `dead-holders-are-recovered`, 6,133; `nobody-waits-for-the-paused`, 319 | Kept: the longest stall was 0.44 s. The promises in milliseconds were **not checked** |
| A long reader keeps its snapshot, and the log resets | `long-readers-keep-their-snapshot`, 82,910; `log-stays-under-its-cap`, 7,296 | Kept, for snapshots of up to 10 s |
| No starvation | `nobody-starves`; the longest call took 3.8 s | Kept, but the limit of 10 s could hardly be reached between cuts |
| Erased data leaves all files after `compact` and the last close | 342 searches, 57 of them after a cut | Kept. Backups were **not searched** |
| One file is left after the last close | 463 listings | Kept |
| An upgrade loses nothing | 182 copies that were cut, and 3,430 that were not | Kept |
| Damage is reported, not served; a plain copy gives a committed state or an error | | **Not checked here.** Only [the tests](#each-promise-and-its-check) make damage and copies |

**The resident flusher.** A watcher read `has_resident` from `-shm` about every millisecond, and it was set at the last reading before 9 of the
gateway's 25 cuts. The plan was 48 saturated processes alone. In a trial on 6 cores they had a resident in 3 readings of 1,000, since a spinner
that loses its core gives up. With 12 processes that was 955, and with 48 at 20,000 commits a second 974. So the runs took turns among three loads.

**Without cuts**, 6cd259e kept all 16 promises for 60 s in each geometry, with 48 processes on 3 busy cores and ext4 (seeds 10182 and 10181):
251,595 commits, 2,378 kills and 1,440 stops. The longest stall was 0.63 s.

**The simulator** had no violation on dd73bec in 73,290 general runs from seed 9711000000000, and 99,276 from 9712000000000.

**Changes to checks.** Each old and new check ran on the same seeds, with a bug planted.

| change | as strict? |
|---|---|
| 5abb8cb: a checkpoint's lack of room is judged by when its call failed | Yes, in 8,000 seeds: both caught `commit_allocates_nothing` in the same 120, and `reserve_left_out` in the same 235. By reading, it can miss a `no_space` that no failed call caused, such as "cannot grow", and only while the disk is full |
| bf4c46c: a direct test replaces `kept_part_saw_anothers_edit` | Yes. The test fails with that patch, and with the guard gone, where the other three of `Rehearsal.*` pass. The simulator had not caught it |
| dd73bec: the images of a piece that was fenced off no longer count | Yes. That step always throws, and the piece is dropped. Its writes still count as wasted. Both checks caught `sweep_is_one_piece` in 300 of 300 seeds |

Commit edc2bca came after the cuts, and was only read. It changes when a compaction's piece turns tight, which needs an earlier `no_space`. No fault was found in it.

## The check after the speed work

A model that wrote none of the engine checked b99c727. Six of the runs below, the visitors and the tiny torture run were of db1f9e1, which differs
by one compile fix. No run failed, and none was repeated.

The new paths run only in particular conditions, so a new recorder, which is not in the repository, made those. Each writer's commits are fixed
beforehand, on skewed keys in shared pages, and each also sets that writer's row in a clock table. So the clock that a snapshot sees says what every
other row must be. Faults land anywhere, or at one of 25 named steps. At the end everyone is killed, and the reopened database is judged.

| condition | runs | commits | kills, stops | steps reached (and struck) in all runs |
|---|--:|--:|--:|---|
| The real disk, 16 to 48 writers, up to 104,000 commits a second | 18 | 7,650,863 | 970, 778 | resident's flushes 357,837 (65); post taken 626 (31); crowd woken ahead 245,476 (45); direct fills 4,888 (24) |
| btrfs | 3 | 354,458 | 1,088, 890 | lock used again 3.0 million (46); found by a sweep 19,194 (35) |
| 0.1 cores for each process | 2 | 1,000,920 | 427, 317 | sweep handed on 612 (40) |
| Four writers limited to 10 to 640 writes a second, alone or beside free ones | 3 | 917,220 | 599, 492 | gave way 400,795 (42) |
| Half or all of the commits wide | 2 | 73,858 | 351, 357 | queued 158,617 (33) |
| ext4 and XFS on loop devices | 2 | 904,864 | 85, 69 | hot page copied 33 million (140); alarms set 276,753 (140) |

| promise | evidence | verdict |
|---|---|---|
| Success is durable; reopening gives the committed prefix; no older page over a newer | Every row after each of 30 runs, and `check`; 33 more kills of everyone | Kept, under kills only |
| One order, and nothing stale | 31.6 million snapshots and 50 million rows; 1.36 million positions against those of the commits | Kept |
| Only overlap conflicts | No conflict in about half of those commits, which began with `begin` and shared only pages and counters | Kept |
| A dead writer's outcome can be found out for good | Each successor went on from what it read; 2,212 commits were there unacknowledged | Kept |
| Nobody waits for the paused or dead | The longest time with no commit was 101 ms, with stops of up to 2.5 s. In torture it was 414 ms | Kept. A single call's wait was judged only by torture |
| A long reader keeps its snapshot | 52,257 later readings, of snapshots up to about 6 s old | Kept |
| A watcher misses no change, and a certain one is the first | 53,985 answers. In the one run without faults none came over 4 ms late | Kept |
| Erased data leaves all files | 30 searches after `compact` and the last close, with erased values on hot pages. The unlinked `-shm` held none either | Kept |
| Refusals, ranges, exclusive transactions, backups, the log's cap, starvation | Torture kept all 16 in both geometries (seeds 7108 and 7118): 389,526 commits, 1,456 kills, 941 stops. The visitors: 3,200 opens and 729 kills | Kept |

The recorder can fail: it caught the planted `hot_page_of_a_loser`, `hot_page_taken_for_newest`, `watch_skips_a_later_flush` and `sweep_finds_one_lock`.
It **missed** `woken_means_durable`, which was tried only on tmpfs, where no run had a resident.

**Not covered:** power cuts, full disks, failed syncs, damage, cgroup v2, sanitizers, and runs of over a minute. A disk's cap was hardly reached (36 times).

**Reproductions.** Of 108 outside scripts, on format 2, loss, files, progress, Python, the tools, the drop-in and the kernel, 107 were right. The other is a
known miss: after one long snapshot the closed file takes 221 MB, against 117 MB with none, where 175 is allowed.

## Torture runs

Unless noted, each had 48 processes on 3 cores of a busy guest, on tmpfs, with 20 faults a second and a seed drawn at random. No run was
repeated or left out, apart from the short ones that tried the checker. There were no power cuts.

| commit | geometry, seed | seconds | commits | kills, stops | longest stall | verdict |
|---|---|---|---|---|---|---|
| ff60fa0, with the old checker | default, 560942 | 60 | 281,746 | 1,071, 732 | 295 ms | all 16 promises kept |
| the same | tiny, 532966 | 60 | 244,637 | 1,130, 757 | 155 ms | all 16 kept |
| 1f2ca13, 36 processes, 210 faults a second | tiny, 880849 | 40 | 93,230 | 4,744, 3,850 | 379 ms | all kept; the backlog peaked at 4.09 MB of 4.19 |
| 1f2ca13, 40 processes, 140 faults a second | default, 796173 | 40 | 120,347 | 3,052, 2,511 | 169 ms | all kept; 499 MB of 537 |
| 9b32673 | default, 874078 | 180 | 820,179 | 3,857, 2,269 | **1,965 ms** | all 16 kept |
| the same | tiny, 148109 | 180 | 1,028,093 | 3,210, 2,278 | 125 ms | all 16 kept |
| the same, `--stall-seconds 0.6`, to keep a stall's record | default, 874078 | 30 | 58,404 in its last round | 320, 134 in it | 248 ms in it | failed `nobody-starves`: a `checkpoint()` took 3.3 s, and this setting allows 3 |
| the same | default, 874079 | 100 | 668,999 | 2,345, 1,310 | 441 ms | passed |
| 7c5a8af | default, 658201 | 180 | 1,058,712 | 3,703, 2,319 | **1,411 ms** | all 16 kept |
| the same | tiny, 139743 | 180 | 1,160,766 | 3,928, 2,331 | 222 ms | all 16 kept |

### The long stalls

One run came within 35 ms of the 2 s limit, so we kept a later run's records and read its two longest stalls. In both the log
was at its cap (503 MB) and had not been reset since the last recovery. Commits then wait for a checkpoint of the whole backlog,
with no room freed until it ends, on 3 cores shared by 48 processes and other work (the guest's load was over 50). Stopped
checkpointers were replaced; the time went into the checkpoint itself, which kills of everyone interrupted. In all, nobody
committed for 4.9 s and for 2.3 s, of which the checker counts only the longest part within one call.

This became bug 36. A long backlog is now checkpointed in parts, and no stall in [the wide runs](#the-wide-runs) reached the limit.

## Format 1's last results

These runs **do not cover format 2**. The wide run, of 34e56a3, was of a still earlier engine, with other checkpoints, taking
of segments, opening and closing. Each run had 2 to 4 cores of a virtual machine, and processors differ between machines by up to a factor of two.

| | commit 8e35323 | commit 8e35323, with cuts | commit 34e56a3 |
|---|---|---|---|
| runs | 2, of 240 s: both geometries, with 48 processes at 100 faults a second and rounds of 30 s | 3 machines with 32 processes for four to nine minutes: ext4, both geometries | 52 machines with 32 processes for six minutes: ext4 and XFS, both geometries |
| cuts | none; on tmpfs | every 3 to 9 s for four minutes | every 3 to 7 s for four minutes |
| the 16 promises | all kept | all kept | all kept |
| power cuts (under load) | | 124 (113) | 2,286 (2,147) |
| commits judged | 1,593,161 | 2,371,396 | 60 million |
| kills, stops, kills of everyone | 33,678, 26,949, 356 | 9,843, 9,089, 137 | 210,167, 188,980, 3,016 |
| longest time with no commit | 0.32 s | 0.22 s | 1.1 s on one machine, for a reason that is not known; at most 0.3 s on the others |
| longest call, longest reopening | 1.6 s, 0.17 s | 5.3 s, 0.56 s | 4.0 s, 0.54 s |
| largest backlog, of a cap of 537 MB | 501 MB | 499 MB | 503 MB |
| planted `skip_log_sync`, caught at the first cut | | 1 of 1 | 4 of 4 |

Another 163 cuts of commit 8e35323 hit short-lived processes that kept opening and closing the database, and lost no commit. They did
leave erased values in a side file, which the torture test does not look for ([above](#the-audit-of-8e35323)).

The gateway has been cut only on commit 34e56a3: 6 GB on ext4, 48 processes with faults on 8 cores, about 80,000 commits a second.
It was right after a cut on each of 3 machines, and cold reopening took 278, 296 and 342 ms.
The gateway's 6 GB is what a machine's 8 GiB disk holds, with its log and its growth. The guest's cache was dropped before
each reopening, but its host may still have held the files.

## The wide runs

Each row used new seeds. None is left out.

| engine | search | found |
|---|---|---|
| 7a17e94 | 8 machines, 120 cuts | nothing |
| after 45 and 46 | under a core-hour of simulation; torture at 100 faults a second | 47 and 48 |
| edbe78d | 15 core-hours, 15.7 million runs | 50, 51, and one fault of the disk model |
| edbe78d | 60 machines, 2,580 cuts, 141 million commits; longest stall 0.40 s | nothing |
| 32483c4 | about 55 core-hours, stopped early | 52, 53, and one false alarm of the checker, in three seeds |
| 32483c4 | 56 machines, 2,464 cuts, 82 million commits; longest stall 0.32 s | nothing |
| 34e56a3 | 101 core-hours, 104 million runs | one false alarm, in two seeds |
| 34e56a3 | 52 machines, 2,286 cuts, 60 million commits; longest stall 1.14 s | nothing |
| ea61f3a | 0.3 core-hours, 117,707 runs, from seed 610000000000 | nothing |
| d3994ee | 0.8 core-hours, 293,642 runs, from seeds 630000000000, 640000000000 and 650100000000 to 651400000000 | nothing |
| d3994ee | 3 machines, seed 843512, 24 cuts, 728,455 commits; longest stall 0.09 s | nothing |
| d3994ee | 4 runs on tmpfs, seed 194672, no cuts, 4.9 million commits; longest stall 0.59 s | nothing |
| 87e17dc | 1.2 core-hours, 315,608 runs, from seeds 1172225330000000 to 1172225830000000; the sweep; 90 of 90 planted bugs | nothing |
| 87e17dc | 22 runs on tmpfs and 1 to 4 cores, seeds 298690 to 298713, no cuts; 9.6 million commits, 71,073 kills, 57,099 stops, 980 backups; longest stall 0.92 s | nothing |
| 3ef619e | 0.2 core-hours, 41,640 runs, from seeds 1172227000000000 to 1172227500000000; the sweep; 90 of 90 planted bugs | nothing |
| 3ef619e | 4 runs on tmpfs, seeds 298720 to 298723, no cuts; 1.4 million commits, 179 backups; longest stall 0.56 s | nothing |
| 3ef619e | 35,648 runs, from seed 8013000000000; 2 runs on tmpfs, 352,277 commits; longest stall 0.73 s | nothing; reading and probes found 58 |
| a085a8d | 0.9 core-hours, 193,961 runs, from seeds 9258513227200 and 9360513227200 to 9360813227200; the sweep | nothing |
| a085a8d | 4 runs on tmpfs, seeds 1673472584, 535317205, 2924677381 and 2387506704, no cuts; 940,261 commits; longest stall 0.39 s | nothing |
| **8e35323** | 0.8 core-hours, 399,097 runs, from seeds 1151929428000000 to 1151929480000000; the sweep; 93 of 93 planted bugs | nothing |
| **8e35323** | 2 runs on tmpfs, seeds 1151929429 and 1151929430, no cuts; 1.6 million commits; longest stall 0.32 s | nothing |
| **8e35323** | 3 machines, seeds 1151929500, 1151929502 and 1151929504, 124 cuts, 2.4 million commits; longest stall 0.22 s | nothing; [another recorder](#the-audit-of-8e35323) did |

Probes of a085a8d with real processes, at a backlog over 87% of the cap: no call was delayed twice, and handles that commit once took 0.5 ms.
A stopped checkpointer was replaced, and the slowest commit took 100.5 ms. Timeouts cut the delay short, but `Options::interrupted` is not asked
during it. 1,500 handles that each committed twice and closed were all delayed by 13 to 15 ms, and never finished a checkpoint.

The longest call on 87e17dc took 9.7 s, and its round ended first. It was a backup with its restore and reading, among 48 processes on
2 cores of a busy machine.

The thread that sends a load to the disk was also tried by itself, on 87e17dc, since torture's loads are small. The simulator started it
early 224,942 times. Real processes loaded, backed up and restored 8 MB tables while they were stopped and killed: 771 kills came part-way, and
every table and published file was whole or absent. A restore that is killed at its last step can leave an empty file, which opens as no database.
Forks, a fast timer, exceptions from callbacks and a limit on file size did no harm. ThreadSanitizer reported only `copy_shared` on `-shm`,
which races by design.

Bugs 52 and 53 each came once in 55 core-hours, so 101 clean ones do not rule out another of that rarity. Bugs 54 to 57 were in
34e56a3, and that search missed them all: it makes no plain copies, does not judge the log file's size, and has too few processes.

### Format 2

| engine | search | found |
|---|---|---|
| bf4c46c | 7,254,277 general runs in 47 core-hours, from 9100000000000 and each of the next 59 billions | bug 96, in three seeds |
| 4169f21 | 6,471,884 general runs from 9400000000000 and each of the next 49 billions; 321,099 from 9600000000000; 3,025,000 of `marks` from 9500000000000 likewise; the sweep | bug 97, in one seed, and one false alarm |
| dd73bec | 172,566 general runs from 9711000000000 and 9712000000000; about two fifths of the seeds above that can compact | seed 9412000121856: the first fix of 97 took a try that was fenced off for one that had failed |
| **edc2bca** | every seed of the last two rows that can compact, 450,406 runs; 1,003,865 fresh ones, all but 30,000 of `marks`, from 9800000000000, 9810000000000, 9810001000000, 9820000000000 and 9821000000000 | nothing |

There was no machine time for ten million new seeds after bug 97. But a seed is one run, step for step, and the fix is inside a compaction. So only the 7% of plans
that have that action can differ, and those were run again. The others' results carry over exactly, but they were not run on edc2bca.

The false alarm was the check of a piece's length. It counted the 12 images of a piece that had been fenced off towards the next piece.

Each search of a few million runs found something, at about one seed in a million: three bugs, then one, then one. None lost a commit or gave a wrong row. Another such bug is likely.

### After the speed work

| engine | search | found |
|---|---|---|
| 9775b6c | 1.3 million general runs from 20100000000000 and each of the next 13 billions, and 250,000 of three focuses | nothing |
| 407c77a | 1.05 million general runs from 20508000000000 and each of the next 10 billions, and 56,000 of two focuses | nothing |
| **b99c727** | 10,098,902 general runs, from 21013000000000 and each of the next 19 billions, and from 22000000000000 and each of the next 55; 812,243 of nine focuses and scenarios, from 23124000000000; 3,560,128 of `marks`, from 24000000000000 and each of the next 49 billions; the sweep | nothing |

But for `marks`, the last row's simulator was built with a profile of 2,000 seeds, and made 46 runs a core-second. The row before made 48 without one, on other machines, so that gained nothing that we could see.

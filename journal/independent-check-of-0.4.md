# An independent check of 0.4 on one host

Checked by a tester, who is a model and wrote none of the engine. The commits were 6aabd43a, 319da7a5, 8a0876ae, 1ef010f8 and, last, 06c6046f.

**The problem.** The flush, the commit path, membership, opening and the checkpoint all changed at once, and the feed, sparse increments and two event loops were new.
Their authors had cut power to most of these only in the simulator.

**The result.** No confirmed commit was lost, and no answer was wrong, in about 1,070 power cuts. Those are cuts of a loop disk that loses or tears what was not flushed.

## Each promise, and what judged it

| promise | the load and its judge | how much |
|---|---|---|
| Success is durable, and a crash leaves a prefix. That includes `update_many` and the feed | C++ clients under kills, pauses, failed requests, full disks and cuts. Whatever a reader or the feed has shown must outlive a cut | 725 cuts (472 ext4, 236 XFS, 17 btrfs), 1.8 million confirmed calls, 26 million batched commits |
| Late zeros harm no record | The same with 60 writers. A process that had a queue of asynchronous I/O was killed, paused or cut off | about 800 sightings of a queue |
| One order, and outcomes are final | A record of every request, replayed by a checker with no engine code. Up to 70 processes, so they shared their locks | 13 rounds, 144,000 commits |
| The feed has exactly the commits | Tables rebuilt from it, against snapshots. The writers used records, batches, savepoints, ranges, drops, bulk loads and large transactions. One load also changed settings, and expired and disabled the feed | about 900 comparisons, 82 cuts |
| A chain restores to the recorded state | One program against a dictionary, mostly on small pages, judged by scans, gets, seeks and later writes | 2,983 sparse increments, 3,395 restores |
| So it does with trays, and after crashes | A file of 450 MB with scattered changes, and the feed's load | 596 sparse increments, 74 restores, 73 cuts |
| Backups of copies that have parted never mix | Each sequence is refused, or gives its last backup's state | 17,485 sequences |
| Damage is reported, and not served | Blocks written since a base backup were damaged, mostly with their twins. Then came reads and an increment | 120 files, 30 of them with trays |
| Node and asyncio confirm only what is durable, and miss no change | Two processes of each, with cancellations, watchers and consumers | 61 cuts |
| The drop-in shows only what is durable, though its writers share flushes | Blind writers, and transactions that read and abort | 87 cuts |
| Old files open whole | Closed and crashed files of the real 0.3.0 and 0.2.4 were read in place, salvaged and opened. Their chains were continued, also over a return to 0.3.0 | 193 comparisons |

0.3.0 and this release refuse each other's live sessions by name. 0.3.0 refuses a file with a feed or trays, closed or crashed, and changes no byte of it. It opens the file once `compact` has emptied the trays.
Its six examples run unchanged. The earlier checkers of floods, churn, the store, models, an operator's month and the drop-in pass.

The judges can fail. A disk that ignores flushes, or an `fdatasync` that does nothing, failed each of the four loads that it was tried on within two cuts.

## Finds

| what | outcome |
|---|---|
| In Node and asyncio, a consumer of the feed that was between two waits got `invalid_argument` at a close, and not the documented interruption | Mended in 319da7a5, with a test for each |
| At 6aabd43a, a small database on a full disk refused plain overwrites. 0.3.0 did not | 04774ade had mended it by the time that it was reported |
| Python's page did not say that an increment takes `next_since`. A `position` is accepted, and then every page is stored | The page says so now |
| The locks of killed writers can outlast `waitpid` by 5 to 110 ms, and a reader with no write access is refused meanwhile. 0.3.0 refuses it too | Open, and a known issue. It has no script: only the C++ load showed it, and 600 rounds of a small program did not. The guess is that the kernel frees the dead process's mappings late |

## The reproductions

Of 318 scripts, 303 are right at 06c6046f. Four fail and five cannot be tried for [the reasons given after format 3](scripts-after-format-3.md). Six lack Debian packages.

- `short-timeout-is-passed-in-the-turn` failed once at a load of about 100, with three calls of 11 to 14 ms. It was then right twice beside 0.3.0, which also had such a call.
- `full-disk-first-sweep-needs-shm` could not build its backlog at 6aabd43a, since checkpoints kept to the disk's room. It is right again.

## The tester's own mistakes

- **For half an hour the Python loads passed `position`, and so made no sparse increment at all.** They passed, and proved nothing of the new format. The sizes of the files gave it away.
  The loads now count increments of version 3, and the table's rows on chains count only those runs.
- Three earlier checkers asked `wait` with a bare position, which is now refused on purpose. The checker of histories took that for an unknown outcome, and failed. They now pass tokens, and judge as before.
- A plain copy of a live database was once refused as older than its log. The promises allow that.

## Not tried

The sanitizers; a real disk's cache; containers and other users, beyond the scripts; `abstract-level`; SQLite under cuts; files over 450 MB; more than 80 processes.
The loop disk is slow, so the flusher's polling for a quick disk may never have met a cut. One run with failing flushes ended early, because ext4 itself could no longer be mounted.

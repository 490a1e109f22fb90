# What the reproductions showed after format 3

Checked by a tester, who is a model and wrote none of format 3.

**The problem.** The 333 reproductions that were run include 303 that 0.2.4 gets right. Many were written for a `-shm` file and a log with one copy.
Such a script can now fail with no fault, or pass having harmed nothing. Each failure was therefore sorted, and so was each script that names a side file
or damages the log. A failure that might be the busy machine's was run on 0.2.4 at the same time.

## Real faults

| script | what it showed | outcome |
|---|---|---|
| `scattered-commit-writes-much` | Every session zeroed 512 KiB before its first commit. That made 32,235 bytes a row, against 14,015 in 0.2.4 and a limit of 16,384 | A log's first step is 16 KiB of each copy: 15,851 bytes a row. A session that outgrows that step pays one more sync. `BriefSession.WritesFewZeros` |
| `killed-close-rereads-file` | A recovery read 50 MB, against 25 MB. It reads both copies of every free segment, and read the last segment twice | It reads that one once: 41 MB. `BriefSession.ThatCrashedHasItsLogReadOnlyOnce`. Skipping holes would save more, and was not built, since the search for damage would then rest on `SEEK_DATA`. It was built later, and a review found that sound: a hole is by definition what reads as zeros, only holes at a segment's end are left out, and any doubt reads everything. `LogDamage.AHoleInBothCopiesIsRefusedByTheRecordsAfterIt` |
| `copied-database-has-no-reserve` | On a full disk 4 of 19,000 overwrites passed a timeout of 2 s, twice. 0.2.4 had none beside it | [Mended since](bugs/commit-waits-for-a-whole-sweep-on-a-full-disk.md). The first guess was load, but a slow commit waits for 100 to 160 flushes. Padding fills the log far sooner, and `current_load` paces by the cap, which a log on a full disk cannot reach |
| `older-log-of-the-last-second-opens-quietly` | It cannot be tried as written. With `-note` for `-shm`, 10 of 110 rows are there | Open, and a known issue, as in 0.2.4 |
| `unreadable-map-stops-every-commit` | Commits stopped in five of six runs, and on 0.2.4 in five of seven | Not new. A checkpoint wrote a leaf of the map to the very two blocks that never read back. [It no longer does](bugs/few-bad-blocks-stop-checkpoints.md) |
| `forked-worker-commits-to-another-database`, `way-back-loses-key-order` | A worker in a chroot could not join, and the page on upgrading lacked a whole command | Both were mended, and are right |

Reading the changed tests found a leak that no script did. In format 3 the sticky bit says that a log's maker could give it no more rights, and lifts the refusal
of a log that is more private than its main file. But 0.2 set that bit on every log. So root's upgrade of one user's old copy took in another user's private log,
which 0.2.4 refuses. The test had cleared the bit by its `chmod`, and now keeps it. An old log of another owner is refused whatever its flag.

## Scripts that fail, or cannot be tried, with no fault

| script | why | what stands for it |
|---|---|---|
| `partly-failed-write-back-misleads-newcomer` | It ends before its commit if there is no `-shm` | The fault cannot happen: the state is memory, which is never written back |
| `overlay-failed-write-back`, `foreign-read-lock-skips-recovery` | They sync `-shm` | The same, and no state outlives a power cut. Both are right with `-note` |
| `exits-without-close-grow-shm` | It measures `-shm` | Measuring the memory instead gives 2 MB after 100 programs and after 1,000. `UnusualHost.ProgramsThatCommitAndNeverCloseDoNotGrowTheSharedMemory` and `ProgramsThatNeverCloseLeaveFewSlotsBehind` |
| `joiner-gives-away-a-renamed-file` | It writes to `-shm` | `Planted.AFileThatIsRenamedIntoALiveSessionKeepsItsRights` and `NorIsItJoined*` write the same to the memory |
| `failed-write-past-log-end-blocks-reopening` | It needs a flush that fails in blocks that were never stored | Flushes go only to zeroed blocks, which the simulator checks at each write. `LogDamage.ABadSectorPastTheEndCostsARecoveryNothing` |
| `python-body-exception-outruns-its-read` | Its failing commit is the one that outgrows the first 16 KiB of zeros, so it fails before it is ordered | It is right with six more commits first. `test_a_bodys_exception_does_not_outrun_what_it_read` |
| `aged-reads-beyond-memory`, `bad-block-loses-many-rows` | They ran out of time on a busy machine | So did 0.2.4 beside them |
| `does-not-build-with-linux-5-15-headers` | On 0.5.0 it compiled a file of the command without that folder on its include path | That file no longer needs the kernel's headers, and the script is right again |
| `way-back-loses-key-order` | Since 0.6 it does not find the page from which it takes an option: `docs/upgrading.md` is now in `docs/guide` | It is right with a link at the old path. `tools/cli/test.sh` tests that option, `--as-stored` |
| `short-timeout-is-passed-in-the-turn` | It allows two slow calls in 20 s, which needs a quiet machine | At a load of 65 to 90, a build of 0.6 at `-O1` failed 5 of 5 runs, and 0.5.0 none of 5. Side by side and both at `-O2`, they failed 2 of 3 and 1 of 3 |
| `load-key-orders` | It loads `mdb_dump -a` alone, which is now refused on purpose | `command.orders`, with `--named-only` |

## Scripts that pass, but had lost their aim

| scripts | what was done |
|---|---|
| `cut-shm-*` (two), `older-shm-loses-commits`, `failed-write-back-serves-stale-row`, `unreadable-shm-blocks-reopening`, `power-cut-leaves-shm-that-is-refused` | The state has no file to harm (`SharedMemory.CannotBeCutShort`). All are right when aimed at `-note` |
| `damaged-last-flush-without-shm-is-dropped`, `older-log-opens-quietly`, `garbled-flush-hides-earlier-commits`, `idle-copy-with-its-log-is-refused` | They meant to lose the note, and kept it. All are right without it |
| `reader-without-write-access-changes-rows`, `setgid-folder-gives-log-to-outsider` | They are right when they plant `-note` too |
| `kill-in-first-commit-forgets-history` | The mark has moved from byte 160 to 208. It is right with 208 |
| `commits-are-confirmed-into-a-damaged-log`, `check-passes-a-damaged-log`, `salvage-drops-commits-before-a-bad-sector`, `bad-sector-past-the-live-log`, `damaged-last-flush-is-dropped` | They damage one copy, which now costs nothing. `LogDamage.*` does the same to both |
| `new-release-wipes-shm-of-running-old-one` | The fault cannot happen: no session uses `-shm` |

## Old files

Three processes of each real release, 0.1.0, 0.2.0 and 0.2.4, wrote random rows, large values, bulk loads and drops, in one to three sessions. Each release made
12 crashed databases and 4 closed ones, with a chain of backups. Each was read in place, backed up, salvaged and upgraded, and its chain was restored.
Every result had the rows that the old release finds, with every acknowledged commit.

The five examples of 0.2.4 run unchanged. Their `find_package(wharf 0.2)` was refused at first, so the package now accepts it.

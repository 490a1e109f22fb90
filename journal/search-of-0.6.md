# The search of 0.6

## A check that was wrong five times in six

Six seeds failed on 0.5.0 (commit 698035ee). All passed without the check that an onlooker's latest snapshot settles the commits in doubt, and the first trace showed that check to be wrong.
It would have been easy to blame it for all six. One was [a real bug](bugs/a-commit-called-lost-comes-back.md), which only that check sees.

In the other five (541050849, 541061665, 541073239, 541093768, 541097456) a writer saw a commit that was only ordered, then the session died, and an onlooker rightly lacked the commit. The check ruled it out at every later *position*, so
the model could no longer explain what the writer had read *earlier*. Now a state with such a commit stays a candidate, but it explains nothing that became known after the onlooker's answer, no durable position, and no later epoch.

The planted bug `onlooker_calls_its_snapshot_latest` is caught by the same 4 of 1,500 seeds under the old check and the new. The new one still fails the real bug's seed. Six more seeds that failed later (633659484, 633680245, 633688362, 634644655, 634663611, 634694222)
pass with the new check on the old engine.

## What a run costs

A run took 49 ms of a busy machine's processor time, over 601 general seeds. The profile is flat: the allocator has 13%, and no other function more than 4%. Garbling a word at a time, and fewer look-ups in a file's sectors, brought 42 ms.
`GLIBC_TUNABLES=glibc.malloc.tcache_count=60000` gave 39 ms and jemalloc 38 ms, side by side with the 42. Each is one run, and the first two were minutes apart, so their difference is rough. The searches below use that setting.

Over 4,000 later seeds, side by side, `-O2` took 41.0 ms, a build with `-fprofile-use -flto` 37.3 ms, and that with jemalloc 35.9 ms. All three gave the same counters, so they make the same runs. I had hoped for 30% from the profile.

## The question for many machines

Does something fail once in ten million runs? One shared machine makes about a million in an hour, and earlier releases had bugs that only one seed in a million or ten million showed.

## Finds while the engine was changing

A first cluster of 18 machines of 8 cores searched commit 94baca68 for 560 s, in 25.3 core-hours. Machine *i* took seeds from 1,000,000,000 + 10,000,000 *i*. It made 1,896,812 runs: 1,011,658 general ones, 321,040 with
`--onlookers`, and the rest over the 30 focuses. Six failed. The other rows are from one machine, which followed the trunk.

| commit | seed | what failed | whose fault |
|---|---|---|---|
| 20f9fc87 | 635832027 | An open gave `busy` | The engine: [the door](bugs/a-paused-mender-holds-up-opens.md), just before its fix |
| 20170c74, ca139f92 | `quorum` 805800001; 809804230 | A handle's local reads went back | The engine, for half an hour: a former primary took a fresh copy from before what it had shown. Fixed in 94baca68 |
| 94baca68 | `--onlookers` 1100068066 | A false `snapshot_expired` | [The engine](bugs/a-first-piece-expires-an-onlooker.md) |
| 94baca68 | 1090038522 | A last close left a log | [The engine](bugs/an-empty-log-comes-back.md) |
| 94baca68 | 1070011884 | `check` called a sound block damaged | The engine: it dropped the error of a failed `fstat`. Fixed in 39c3c3ef |
| 94baca68 | `backups` 1140010812 | A write hit the newest root | The check. The process also had an onlooker, and the check took the root from that one's private memory |
| 94baca68 | `archive` 1170003346 | A last close left the side files | The check. A copy had been put back from before the archive was forgotten |
| 94baca68 | `failing-disk` 1170003777 | `outcome_unknown` with no cause | The check. An earlier failed call had put the log in doubt, and a full disk kept it so. The manual names that case |
| b0337762 | 827404190 | A checkpoint lacked room | The check. A copy with no commit had been put back, and only commits allocate the reserve |
| b0337762 | `--onlookers` 827600935 | A watcher missed a change | The check. The change was deferred, and a power cut had lost it |

A change to a check moves no seed, so each of the last five was replayed at its own commit with only that change, and passes. So does 1070011884 with its fix.

## Ten million runs

A second cluster, of 50 machines of 8 cores, searched commit 61d48a77 for 1,000 s, in 120.4 core-hours. Machine *i* took five ranges of general seeds, from 2,000,000,000 + 1,000,000 *i* + 100,000 *k*. It made 11,885,583 runs,
at 33 ms each, and **23 failed**. So the answer to the question is yes. No run lost a confirmed row or read a wrong one.

| seeds | what failed, and why | what was done |
|---|---|---|
| 2023442158 | [A recovery forgot that its database was a node](bugs/a-recovery-that-replays-nothing-forgets.md) | Fixed, replayed, and planted |
| 2018203830, 2019435309, 2037115726 | One copy of the log had rotted, and two reads of the other failed. That open gave `corrupt`, which advises a salvage | It gives `io`. Replayed; it [later got a test](weakened-checks.md#guards-that-were-taken-out) |
| 2011205216, 2046230583 | With 16 pages to a commit, a large transaction's last commit pushed out so many of the feed's volumes that it overflowed in every round | That commit may now be stretched. Both seeds pass, though the second leaves its old path early; it has no test of its own |
| 2002328100, 2016036327, 2018446679 | A write failed while a standby installed a copy, and only a restart of its relay tried again. With a second empty host, nobody was elected | The relay tries again during an election. `Copies.AreInstalledWithNoPrimaryIfTheFirstAttemptFailed` tests the installation. Nothing tests the election after it. I read the first of these seeds only far enough to see the same state |
| 2022008200 | `Freshness::at_least` gave `io` for a lost ticket, since a second look no longer knew that it was lost | The first answer stands. It has no exact replay, and no test of its own |
| 2041251939, 2043232771, 2047412292 | An open waited for a paused newcomer in another container, as it must. The check objected, since a second newcomer, with an older session's memory, was within reach | The check was wrong. Replayed |
| 2004150728, 2021233267, 2022409870 | A first opener died between making an empty log under its third name and recording that | Open |
| 2039125381 | A last close left a file under the log's first name, which the session had passed over. I did not find out why | Open |
| 2043251623 | An archive was forgotten while the last closer, which had seen it, was checkpointing. The side files stayed | Open |
| 2010111773, 2024444609 | A primary had forgotten its oldest epochs, in the first seed on a full disk. It refused a standby that was that far behind, as `parted` | Open |
| 2042210159 | A reader was paused in its open of a file that had just been upgraded, and held the lock that keeps writers out. Others got `incompatible` | Open |
| 2000047590 | With one index bucket, an unconfirmed tail made a record outgrow its segment, which gave `limit_exceeded` | Open. I tried waiting until the horizon moved, but a test of that still failed, with `outcome_unknown` |
| 2015129573 | The run reached the limit of 200 million steps. Both standbys were still taking commits, slowly, while the primary's relay read about 100 slices of its log for each | A later run with the same symptoms [was traced and fixed](bugs/simulated-run-outlasts-its-steps.md) |

The engine that is released is not quite the one that was searched. It has these five fixes, a sync more at a close, and a read more in a checkpoint. With them, commit 48c568b0, I made only about 5,000 runs, all clean.

One machine made 1,228,222 runs on the moving trunk, over the general seeds, `--onlookers` and each focus and scenario, with the four failures at 20170c74, ca139f92 and b0337762 above. Of those, 100,000 general ones from seed 910,000,000 were on 61d48a77, and clean.
That is no clean million on one commit, and at two failures in a million it would have taken luck.

# Finding the tests that fail now and then

**The problem.** CI failed on one test that had passed by hand. The next full run failed on another. One run says little about 2,400 tests, each of which may fail once in fifty.

**What we tried.** Each suite was repeated in random order on machines of 4 cores, with twice as many tests at once as cores.

| build | tests run | unsteady ones found |
|---|--:|--:|
| plain | 27,200; later 19,700 | 2; 0 |
| ASan | 13,100 | 0 |
| TSan | 6,100; later 18,800 and 12,700 | 3; 0 and 1 |
| plain, with a random sleep of up to 0.3 ms, and seldom 8, at one named step in 32 | 42,100; later 35,800 | 3; 2 |

The sleeps found five in 5.5 core-hours, and TSan four in 17. And they make a failure easy to repeat: one that no plain run had shown came in 3% of runs. `scripts/shake`
repeats the suites in that way.

**What they were.**

- Most assumed that no background sweep or filler had come by. They now accept its effect, or go on for more rounds until the case that they are for has come up, checking each round.
- One guessed how many allocations a commit makes, and one replaced the step handler while a thread was in it.
- One was the engine's: [a compaction could end on a round that made the file longer](compaction.md).

**Our wrong guesses** were about a reader that must refuse a log which the disk failed to store. We blamed the filler, and held it off; the write that had also failed was
a mark in the main file. Syncing that first left one failure in 300, and holding every background thread hung the test whenever one was in a flush. The reader had refused rightly each time,
with another message. The test now asks for three refusals, and for the message of the last.

**A child that was forked under TSan** hung about once in 65 runs of the suite. That has [its own entry](bugs/forked-child-hangs-under-tsan.md).

Killing a test while its loop disk is failing leaves that disk failing, and Linux 7.3 then never finishes unmounting it, nor any `sync`. Setting the loop device's size limit back to 0 ends that.

**For 0.9.0** the suites were repeated in random order on a machine with two to seven times more work than cores, for about 46,000 runs. That found six, beside the one that had failed CI.
Three were the product's: [a planned switch](bugs/switch-never-took-effect.md), [logins to etcd](bugs/repeated-logins-keep-etcd-slow.md) and [a full disk](bugs/one-segment-takes-the-room-of-a-full-disk.md). So was [the first](bugs/a-deferred-commit-waits-for-the-quorum.md).
The others were [the tests' own](changed-tests-of-0.9.0.md): a search for bytes that zstd had recoded, a batch that was cut short, and a folder whose random name an earlier quorum's notes still refused.

**`Store.FreedBlocksAreUsedAgain`** failed in 6 of 480 runs under load. It bounds the file at 1,162 blocks. Timing decides where pieces end, so the highest block that they took varied: 883 on average, with a deviation of 17.
The reserve added 103. And the file was allocated up to 128 blocks ahead of need, a quarter of what it had grown by in the session, even once it had all but stopped growing. That step is now at most `checkpoint_bytes`,
or a 64th of the file. The test is unchanged, and passed 1,008 of 1,008. With default sizes a step was already less than that. With a small log, a load syncs its allocations more often.

**`SmallDiskThatIsFull.GetsRoomForSideFilesFromFreePages`** had found [a race in the engine](bugs/a-trim-hollows-the-logs-reserve.md). Random sleeps did not show it in 1,650 runs. Starving it of cores did, with a note of each step and each `fallocate`.

# An independent check of 0.5 on one host

Checked by a tester, who is a model and had written none of the engine. The first commit was 8289d535. The main runs were repeated at **43840270**, and all passed there.

**The problem.** Placed pages, onlookers, prints and mirrors were all new, and the flush had changed. Each had met the others' faults mostly in the simulator.

**The result.** Onlookers had three bugs, of which one gave a wrong answer. That one and another are fixed. One doubt remained, on ext4 over a disk that fails its flushes, and [was settled later](#the-doubt-settled).

## The method

The checkers of histories, floods and disk faults are [those of 0.4](independent-check-of-0.4.md). In a new load, every row follows from seven counters, so any snapshot or restored backup can be judged byte for byte.
Its clients record what they sent, what was confirmed or refused, and what any reader has seen. They write small rows, values of up to 4 MB, bulk loads, large transactions and tables.
They are killed and paused throughout, and the writers often all close or die while the onlookers stay. Most runs use the instrumented engine, to count the new steps and to sleep at them.

## Each promise, and what judged it

The counts are of 43840270 alone. Over all commits the new load ran about three times as much, with 580 power cuts.

| promise | the load and its judge | how much |
|---|---|---|
| Success is durable, and a crash leaves a prefix | The checker of disk faults, with failed writes, reads and flushes, and full disks | 164 cuts of ext4 and XFS, 210,000 confirmed calls |
| So it is for placed pages, with a paused loader or a full disk. A refused commit never shows | The new load | 184 cuts, 12,900 failed requests, 789 loads, 1,355 commits of large values; 536 placed pieces, and 25 that were overtaken |
| One order, exact conflicts, and final outcomes | A record of every request, replayed with no engine code | 4 rounds, 13,752 commits, 226 kills |
| Nobody waits for a paused or dead process, and nobody starves | The flood, which allows no error | 276,000 commits, 339 kills, 583 pauses; the longest stall was 165 ms |
| A long reader keeps its snapshot | Scans of snapshots that are held across loads, compactions and resets | part of 5,653 scans |
| An onlooker has every commit that returned, and only those on the disk | Another user, and a read-only mount. What either has shown must outlive a cut | 75,000 snapshots, 77 million gets |
| Backups restore, an onlooker's too | Chains of up to six, made by onlookers and members in turn | 473 backups, 296 of them by onlookers; 360 restores |
| The feed has exactly the commits | Each value, and each commit's count of rows | 81,000 commits, half read by onlookers |
| Prints give no stale value | Fast readers beside writers, also in threads and on over 450 MB | 200 million gets; about 23 million uses of a print |
| Damage is reported, not served | The same, while bytes, sectors and blocks of the live main file are overwritten | 1,304 harms, 46,000 refused gets |
| 0.4.0's files open whole, and it reads and writes ours rightly | The releases take turns against a dictionary, closing or crashing. They also take turns in the new load, with our onlookers open | 83 turns, 16 salvages, 25 restores, 38 increments in the middle of a load; 11 cuts |
| A mirror is never stale, even after 0.4.0 has written | After those turns, one block is damaged, often the catalogue's | 234 files: 82 read around it, 54 refused, 98 unaffected |

At 8289d535, each release refused to join the other's live session, and named the layouts. btrfs had 13 cuts there.

The judges can fail. All eight doctored histories were refused, and so was a flood with a false floor. A disk that ignores flushes failed both disk loads within two cuts, and syncs that do nothing failed the new load at the first.

## Finds

| what | outcome |
|---|---|
| After ext4 had turned read-only, an onlooker showed a commit that was gone at the next mount. The [guard for commits in doubt](bugs/read-only-disk-refuses-an-unfinished-flush.md) covered a page that is built afresh, but not a cached one that is brought up to date | Fixed by the tester. `FlushInDoubt.IsNotShownByAReaderThatHasItsPageCached` failed before |
| An onlooker's `check` reported damage to a sound catalogue. It met a reused block, and turned to the mirror before it had looked for a newer root | Fixed by the tester. `Onlooker.TakesNoReusedBlockOfTheCatalogueForDamage` failed before. The load showed it once, and that test overwrites the freed block itself |
| While the log ends with a write that the disk failed, an onlooker cannot catch up. Its `check` took that error for an unreadable page, and advised a salvage | Seen once, and fixed in 0.6. A reader that has its snapshot needs only the newer roots, so it now leaves such an end out. `UnusualHost.AnOnlookersCheck…` failed before |

## The doubt

Before the first fix, all four runs with readers on ext4 and failing flushes lost something that had been shown. In two, only onlookers had seen it. In the other two, a handle of root's had seen it or had it confirmed,
and the record did not yet say which. A read-only handle on a read-only file system is an onlooker too, so the first find may explain them. So may [the kernel's own loss](bugs/read-only-disk-shows-a-commit-that-vanishes.md). Neither was proved.

Writers alone then lost nothing in 39 such cuts, nor did 0.4.0's in 34, nor a plain program beside them. After the fix the whole load lost nothing in 149. Ten runs ended early, because ext4 itself could no longer be mounted.

## The doubt, settled

Another model, which had written neither the engine nor the judge, took this up for 0.6. It made the clients record who first showed each commit, whether through a restored backup, and whether ext4 had turned read-only by then.

| engine and judge, on ext4 with failing flushes | cuts | commits that were shown and vanished | confirmed ones that vanished |
|---|--:|---|--:|
| 8289d535, before the fix; every backup must outlive a cut | 173 | 11 that an onlooker had read, and 2 in its backups | 0 |
| the same, with all readers run as root | 157 | 2, both in root's backups | 0 |
| 0.5.0, the same | 98 | 0 | 0 |
| 0.5.0, with the judge below | 253 | 0 | 0 |
| 0.6 in the making, with the judge below | 289 | 0 | 0 |
| the same on XFS, where every backup must outlive a cut | 140 | 0 | 0 |

The second row has the mark of the two doubtful runs: root's floor is above what the file holds. In each of its two cases, root had made a backup after ext4 had turned read-only, and had restored it. The judge took that for a commit which root had seen.
All 15 vanished commits were first shown after that turn, and each file ended exactly at its last confirmed commit. The first two runs' records cannot be completed, so this is their likely cause and not a proved one.

**The judge had been relaxed too far.** Such a backup is right to hold a commit in doubt, since leaving it out could drop a confirmed one. Today's engine can do that too, though the third row did not meet it.
But the tester had excused every backup of a run with failing flushes, on any file system. The judge now excuses only one that ends after the kernel has marked the mount `emergency_ro`.

## The tester's own mistakes

- **The judge was changed once.** It had demanded that whatever a restored backup holds outlive a cut. But a backup takes commits in doubt on purpose, so where flushes fail it no longer demands that. The 149 cuts came after this change.
  Only the journal and an error's text had said so; [onlookers.md](../docs/guide/onlookers.md#what-it-sees) now does.
- My first guess at the first find was that the onlooker ignored a failed sync.
- One run failed because a client's ordinary exit was taken for a crash. Two failed when their clients got `SIGHUP`, as the shell that had started them ended.

## Not tried

Erased data; `chmod`, access lists and deleted or replaced files under load, which the flush now checks differently; plain copies; onlookers in a cluster, and their `wait` and `holds`; real containers; the sanitizers; the drop-in, Node and SQLite;
prints on files of gigabytes; more than 26 processes. No client was caught with a queue of asynchronous I/O, so zeros that land after their process has died were not tried. The builds were at `-O1`.

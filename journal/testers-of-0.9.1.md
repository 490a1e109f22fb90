# The testers of 0.9.1

Two models that had written none of the code each had about 20 minutes with the changes of this release. Neither lost data or got a wrong answer. A find of rank 3 is a stop, and one of rank 4 breaks another promise.

| part | covered | finds |
|---|---|---|
| The lease, uncounted voters, index builds, and turns across hosts | 3.5 million commits through 298 faults on clusters of four, six and lagging hosts; one rolling upgrade from 0.9.0; 866 index builds; 856,000 commits by 450 to 600 SQL writers | Two of rank 3, which 0.9.0 had too, and a regression of rank 4. All were in forwarding, and are fixed |
| Page masks, caches in huge pages, the second thread of a slow sync, and crowds | 20 million commits through 3,000 kills, 183 power cuts and 140 damaged blocks, on files of up to 1.4 GB, whose rows 0.9.0 read too | [A regression of rank 4](bugs/killed-writers-leave-no-checkpoint.md), which is fixed |

**No tester has tried** those four fixes, the queued drop on a full disk, the cheaper split of a last leaf, the waking on two cores, the onlooker's commit number, or the changes to Python, Level and the marks. The second thread of a slow sync seldom started on the busy machine. The clusters had no power cut.

## Leads that were not tried

- A relay accepts one connection in each turn. So a slow one with a backlog might extend its lease without having answered a promotion. By reading, that needs about a dozen waiting connections and turns that all take nearly 0.5 s, or a flood. It was [real, and is fixed](bugs/relay-that-answered-nobody-kept-its-lease.md).
- An idle writer under a limit on file size, or one who may not use ext4's reserve, might take up a late sweep, find no room, and expire others' snapshots. [It could](bugs/killed-writers-leave-no-checkpoint.md).
- 2,000 saturated workers with faults made only 3,000 to 8,000 commits/s, on 0.9.0 too. [Slow syncs give that](limits-of-0.9.2.md).
- No test now expects a mark's taken name to be reported.

## Planted bugs that survived

`admission_waits_for_the_dead` was caught only if a wait for admission and another wait happened to add up. Once the engine's steps had moved, it survived 16,000 seeds.
The simulator now has a focus `admission`, and bounds each such wait by itself. That catches it with the first seed, and 6,000 seeds were clean without it.

`company_waits_for_the_stopped` still applied after a change had copied its line's test into a quicker way out, and so was no bug any more. It now changes both. It takes 3,000 to 10,000 of its 20,000 seeds, so a later change may make it survive by chance.

## The fault scripts

`stay-right` and ranks 1 and 2 ran on 3d2b1896 beside the whole test suite: 545 were right, 9 were not tried, and one was wrong. That one is `short-timeout-is-passed-in-the-turn`, which needs a quiet machine, and was right on one.
Seven of the nine lacked their packages, one needs release 0.7.3, and one has [a set-up that no longer works](fault-scripts-after-the-bug-round.md).

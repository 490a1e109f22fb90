# Sweeps when the data is larger than memory

[checkpoints.md](../docs/internals/checkpoints.md#sweeps) describes the result.

## The problem

32 threads overwrote 200 bytes of evenly drawn rows, ten to a commit, in 4 GB under a memory cap of 1 GB. They fell from 56,000 rows a second to 3,900, and the last close timed out.
Nearly all of the sweep's waits were page faults in the log, one at a time. The kernel had evicted it, and a sweep follows chains through it at random.

## Options

| option | |
|---|---|
| spend the time that is lost in waits on bringing the window back into the kernel's cache | Written, and dropped unmeasured, as told below. It takes no private memory. But a chain begins at a page's newest entry, which often lies past the window, so all of the backlog would have to stay cached |
| always read the log in order, and sort it | Not built. Each holder would read the whole window, even for a stint of 3 ms, and take 32 MiB |
| **read it in order once the chains have waited for the disk** | Chosen. The sign is the thread's count of blocks read. Time would not do, since a process that is throttled would take itself for cold |
| run zones side by side, on several threads | Not built. A sweep takes 1.9 µs of a gateway commit on 8 GB, which is 5% of the CPU with deferred commits. So one thread can follow about 500,000 commits a second. Under the cap it now rests for much of its time, by its pace |

Three smaller changes came with it, and were **not timed apart**: runs and images are asked for ahead, bundles may reach a quarter of a zone while commits are delayed, and a long last checkpoint only adds bundles.

## Figures

An idle 32-core guest, three runs of 30 s each, in turn, on a fresh copy of the 4 GB. The new side has the release's other changes too.

| | 0.3.0 | now |
|---|---|---|
| thousands of rows a second, first 5 s | 73; 70; 64 | 70; 69; 68 |
| worst 5 s | 24; 20; 22 | 44; 46; 47 |
| mean | 49; 45; 49 | 63; 61; 63 |
| p99 of the worst 5 s, ms | 22; 24; 20 | 11; 11; 11 |
| the last close, s | timed out after 10, in the one run that tried | 1.6; 1.4; 1.8 |

So **a third of the rate still goes**, in the sweep that begins to rewrite the groups. By itself, on a busy machine and an aged file, the change raised the worst period from 3,900 rows a second to 41,000 in 40 s.
With its final policy, a run of 100 s on a file whose bundles had reached a quarter gave 21,000 to 52,000, and a close of 2.4 s.

**The gateway on five times its memory.** 10 GB under a cap of 2 GB, with faults, at 25,000 commits a second for 36 s, on the same guest. The second run went on with the first one's file. Both held the rate.

| | first | second |
|---|--:|--:|
| p99 of the whole run, ms | 2.6 | 20.2 |
| of its first second, in which 48 workers open a file that has just been evicted | 40 | 101 |
| of each later second | 1.4 to 2.7 | 1.5 to 3.1 |

These are bursts of three resets each. 40 GB was not run, and nor was 0.3.0 at this size.

**Keeping up.** Eight workers with deferred commits, on a busy machine: 0.3.0 sustained 349,000 commits a second on 4 GB in a quiet moment. In turn on 2 GB it gave 163,000 and 214,000, and this release 138,000 and 299,000.
The machine's load decided those, so they show only that the sweep can follow 299,000.

## What we got wrong

- **The first three runs measured nothing.** The probe was linked with a library that an earlier build had left. The first option was dropped on the strength of them. The argument against it came from their stacks, and stands, but it has no figure.
- **Easing off too early.** At first bundles could reach a quarter as soon as a sweep was behind its schedule. But the pace itself holds a sweep back when it has much to write, so that was nearly always.
  The bundles then outgrew the memory, and a row cost 8 to 10 KB of reads in place of 4. Now being behind only makes it read ahead.
- **Rewrites that were put off did not count towards a piece,** in the choice that ends pieces early for tests. Eight tests of salvage noticed.

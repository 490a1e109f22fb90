# Where the slowest commits spend their time

**The problem.** At 25,000 commits/s with faults on 40 GB, release 0.4.0 had a p99 of 1.3 to 1.4 ms against a floor of 0.4. The aim was twice the floor.

**How we looked.** Every commit and flush was traced on guests of their own, with 32 AMD EPYC cores, Linux 6.18, ext4 with no journal and a virtio disk. Every answer was checked. Variants took turns
every 40 to 300 ms within a run. Each table is one run, and times are in µs. *Turn p99* is the p99 of the median turn.

## The tail, by cause

We replayed each process's queue with one stage held to its ordinary length. This run was on 40 GB, after the log had its size.

| without | p99 |
|---|--:|
| nothing | 1,247 |
| slow stages near a sweep's write, which 54% of the slowest had met | 1,082 |
| the same near a sweep's sync | 1,146 |
| slow wakes. A quarter of their cost was on the core of a sweep | 1,131 |
| slow timers; reads, with their page faults; ordering | 1,222; 1,222; 1,223 |
| zeroing. In the first 16 s it took p99 from 1,095 to 1,265 | 1,237 |
| the loss of the resident to a fault | 1,241 |
| reruns after a conflict | 1,245 |
| any slow stage at all | 838 |

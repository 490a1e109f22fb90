# How the file was first written decides the p99

**The problem.** On 40 GB the virtual disk paused for 20 s of every 32, and p99 was 3 to 5 ms where the ceiling's was near 1
([checkpoint-plan.md](checkpoint-plan.md)). We had inferred a host that counts dirty memory in large units, and had spent our effort
on writing fewer and closer pages. We had not asked where the size of those units comes from.

It comes from us. Linux sizes a page-cache folio by the write that creates it. We knew that of the guest, and kept writes to 64 KB.
But write-back merged them into requests of 2.2 MB, and those are the writes that the *host* sees. This is still an inference: we
cannot see the host.

## The test, with no engine

Three 16 GiB files were made with `dd oflag=direct`, and the ceiling ran on each at 25,000/s for 36 s, in turn (machine B).

| written in | p99, ms |
|---|--:|
| 1 MB requests | 113; over 1,000; over 1,000 |
| 16 KB | 6.4; 8.1; 56 |
| 4 KB | 8.0; 4.4; 4.5 |

So the ceiling itself depends on how its file was made, which may be why it failed on some machines and not on others.

## In the engine

A load now starts the write-back of each piece by itself, and keeps few enough in flight that the kernel does not merge them.
The device's counters showed requests of 2,239, 31 and 15 KB. The variants differ by one constant. Gateway at 25,000/s with faults:

| pieces | B, 20 GB: load | p99 of three 50 s runs, ms | log, MB | A, 40 GB: load | p99 of 70 to 75 s runs, ms |
|---|--:|--:|--:|--:|--:|
| merged (d8cd593) | 65 s | 10.6; 23; 13.9 | 365 to 382 | about 100 s | 3.6 to 4.8, without faults |
| **32 KB** | 103 s | 5.9; 104; 16.5 | 277 | 88 s | 1.9; 2.9 |
| 16 KB | 161 s | 12.6; 7.2; 52 | 281 | 125 s | 4.9 |

On B the whole-run p99 decides nothing: it is set by stalls of 100 to 400 ms that hit every variant, on a host that was short of
processors in the last round. But a typical second fell from about 10 ms to about 6, and the log stayed at its intended size, which
means that checkpoints no longer had to give way. On A the regular pauses went: needless flush takeovers fell from about 15 a
second to under one in 3 s.

Three ten-minute runs with faults then gave a p99 of 2.75, 2.49 and 1.65 ms. The cycle of 32 s is still there, with a second's p99 near
1.5 ms in its good part and 3 to 4 in the rest, but the longest syncs are far shorter.

**A wrong guess:** that 16 KB would remove the slow spells that remain on A. Its one run was worse, so they have another cause.

**The cost.** On B a load took 1.6 times as long, since each piece is a system call and an exit from the guest. We took that,
because a file is loaded once and then checkpointed for years. A restore shares the code. A file that grows by ordinary commits is
written by checkpoints, up to 512 KB at a time when they hurry; that was not measured, and neither was a file made by `cp`.

## Getting the speed back

That left a sorted load slower than LMDB's. In a profile of a load, starting each piece's write-back was the largest part. Loads of
2 GB on A, in turn, in MB/s:

| option | this option | before | LMDB |
|---|--:|--:|--:|
| wait only for the older half of what is in flight (commit e945a90; a busy machine) | 356; 397; 532 | 262; 453; 343 | 446; 658; 635 |
| **a thread starts the write-back, 32 pieces at a time** | 777; 870; 665 | 403; 436; 515 | 638; 671; 734 |

We first guessed that the loader was waiting for the disk. It was using the processor. The thread gives only hints, and the writes
stay with the caller, so errors and durability are as they were. The device's requests still average 31.9 KB.

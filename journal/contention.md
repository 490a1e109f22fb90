# Contention: retry first, queue late

## The problem

Optimistic transactions starve when they are slower than their rivals. Without priority, a transaction that read and rewrote 10,000
keys had not committed after 799 attempts in 5 s, against about 6,000 small commits a second on those keys. With priority it
commits at its second attempt, in 0.05 s. But priority is a lock by another name: it must not let a paused process hold others up, or slow
down the hot keys that were doing well without it.

All figures are single runs on ext4, on a 32-core guest busy with other builds (load average 14 to 23), so differences under
about 25% mean nothing. Each transaction rewrites one row and inserts another, through `update`, in a closed loop.

## When to ask for it

48 processes for 2 s, either all on one key or with 5% of transactions on one key. No run had a `busy`.

| priority after | one key: commits/s | per flush | p99 ms | longest ms | most/fewest per process | 5%: p99 on the hot key, ms |
|---|---|---|---|---|---|---|
| never | 32,668 | 16.7 | 4.7 | 23.7 | 1.08 | 8.0 |
| 2 conflicts | 17,088 | 6.6 | 4.6 | 34.8 | 1.03 | 9.0 |
| 2 conflicts and 1 ms | 18,700 | 9.0 | 5.9 | 15.0 | 1.04 | 9.6 |
| the same, sleeping up to 50 µs between tries | 17,237 | 7.4 | 5.0 | 17.1 | 1.04 | 9.7 |
| **2 conflicts and 5 ms** | 27,520 | 16.0 | 5.8 | 22.0 | 1.05 | 5.9 |
| the same, yielding between tries | 25,356 | 16.3 | 5.7 | 16.3 | 1.08 | 8.5 |
| the same, sleeping up to 50 µs | 27,565 | 14.0 | 6.1 | 22.8 | 1.12 | 7.3 |

We had guessed that 1 ms was late enough. It is not: a queue of 48 takes longer than that to pass, so everyone who waits in it
qualifies to join it, and it never dissolves. Each commit then costs a wake-up, and the rate halves.

The surprise is the first row. Small transactions are fair with no policy at all, because `update` starts at the end of the log and each
winner then sleeps for a flush. Priority is there for the guarantee and for slow transactions, so it should come late. Backing off
bought nothing that we could measure, and is not in. A transaction that is dear to run asks after one conflict, since its third run
would cost more than the queue does.

## What a claim covers

Claims have since become exact ([catching-up.md](catching-up.md#exact-claims)). This is how the need for that first showed.

Only reads can be invalidated, so a claim lists reads, as a few spans and a Bloom filter. Here the bystanders write the keys between the
large transaction's own, so only the filter can tell them apart.

| large transaction | filter | bystanders' p99 ms | their longest wait ms |
|---|---|---|---|
| 100,000 keys, 100 MB | 88 KiB, 3 probes | 2.3 | 511 |
| | 4 bytes a key, 16 probes | 4.4 | 17 |
| 1,000,000 keys, 100 MB | 88 KiB, 3 probes | 1.9 | 2,257 |
| | 4 bytes a key, 16 probes | 2.0 to 19.9 | 7, 8 and 565 (the last while every wait on the machine was long) |

A false-positive rate of a few percent looked harmless, and the closed-loop p99 agrees. It misleads: a worker that meets one false positive
stops for the whole claim, and in an open loop everything queues behind it. The rate has to be near one in a million. So the filter grows
with the claim, up to half of the pager's shared area; the larger rows above had an area of 8 MiB.

The million-key transaction took from 3.1 to 9.9 s over seven runs of these variants, on ext4 and tmpfs, of which its own body, run twice, is a large part. So it does not always make 5 s on a
busy machine. The one of 100,000 keys took 1.1 and 1.5 s.

## Time

A deadline in shared memory means nothing to a process in another time namespace: trusted, it can block for days, and bounded, it can
expire at once and bring starvation back. So a claim has only a duration, and each handle times it from first sight. No reading of
one process's clock is ever seen by another.

## A slow body

Beside a writer of its key, a body of 12 s ran six times, and took 72 s. Two runs were lost before it asked for priority, and three more to claims of 0.4, 1.6 and 6.4 s, which were kept short because a run that seems slow may only have been paused.
The length of a run cannot tell the two apart, but a thread can: a pause stops it too. So the claim stays short, and a thread renews it (`Renewer`). A body of 0.1 s or more also asks after its first conflict.
The same body now runs twice, and takes 24.0 s. The other writer's longest wait is 12.0 s in both. A process that can start no thread still depends on the claims' growth.

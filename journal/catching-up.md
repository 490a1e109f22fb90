# Every call ends: one deadline, exact claims, and catching up

## The problems

Four reproductions, each an ordinary use under default settings, failed at commit 6de8f10.

| what a user did | what happened | why |
|---|---|---|
| put 1,900 rows beside 96 processes on 8 other keys | one call outlasted its timeout, until the others stopped | any new claim sent the commit back, each time with a new deadline |
| added to 200,000 counters beside single adds | it never ended | counters changed faster than their sums were written again |
| read 2,000,000 keys beside writers of the keys between | it starved, and its doubling budget moved the work into the serial section | leaves changed faster than they were compared |
| lost once with long keys, or with 50,000 small scans | writers of other keys waited for its whole second run | a claim had 32 ranges, of keys cut to 56 bytes |

## Catching up

If dealing with one change takes the large transaction c, and others make R changes a second, its rounds shrink only
while cR < 1. A changed leaf costs two lookups for each of its reads, while a deferred commit takes a few microseconds.
Only the last option was built, so the others have no figures.

| option | why not, or why |
|---|---|
| compare leaves more cheaply | lowers c, but a faster or larger crowd brings the problem back |
| skip validation under a claim | safety would rest on a hint, on every writer obeying it, and on bytes that a paused process may overwrite |
| have each commit publish its keys | converges, but costs every commit, and does nothing for adds |
| keep adds as amounts in the layer | a new kind of row, and so a new format |
| validate in the serial section | ends, but stalls everyone for as long as it takes |
| **hold the commit turn in slices** | lowers R for just as long as is needed, for reads and adds alike. The turn is a hint already |

Single runs through the Python package, on a 32-core guest busy with other builds (load average 18 to 35):

| the large transaction | others' commits/s beforehand | alone, s | beside them, s | a bystander's worst wait, ms |
|---|---|---|---|---|
| 200,000 adds | 271,000 | 0.24 | 2.6 | |
| the same, all on 2 cores | 218,000 | 0.23 | 2.8 | |
| 1,000,000 adds | 485,000 | 1.2 | 7.5 | |
| 2,000,000 reads | 188,000 | 1.8 | 6.7 | 25, from 23 |
| the same | 519,000 | 1.2 | 11.4 | 73, from 14 |
| 1,000,000 reads, all on 2 cores | 140,000 | 0.6 | 7.1 | 89, from 12 |

The price is the others' throughput during those seconds, which was not measured. By the design, each step up in pressure costs
two rounds in which nearly every leaf has changed, so a cheaper comparison would still be worth having.

We first stopped at slices of 16 ms. With a tiny index and under the sanitizers that never converged: leaves share buckets, so the
few commits of one gap made every leaf suspect, and a round took longer than a slice. Slices now go on growing, up to a second.

## Exact claims

A Bloom filter cannot hold ranges, and any fixed space is outgrown: a third large claim used to get 1 KiB. A sorted list of
bounds is exact, is one structure instead of three, and lets a check skip through both sides. It takes about 11 bytes a numbered
key where the filter took 4, so a large claim lengthens the shared file, as staging buffers do. The disjoint writer's worst wait is now
17 ms of a 1,290 ms run with long keys, and 7 ms of 646 ms with small scans.

## What the timeout is for

A deadline by the clock would fail a large transaction for its size, and one for each wait bounds nothing. So waits add up, and the
call's own work is discounted. Work that is spoilt without earning anything (more priority, more pressure, a smaller round) counts
again, up to an eighth of the timeout a time. Without that, an `update` that reads a new key at each attempt would never end.

The simulator's new check on a call's total wait found one more case within 7,000 seeds: the pages of a layer were written under a
timeout of their own.

## On a slow processor

Under ThreadSanitizer, with four test programs sharing one core, three of four runs of the tests for many adds and many reads ended in
`busy` after about 90 s. Tracing each round and build showed two causes.

- **False alarms kept the rounds from shrinking.** With the tiny index's 16 buckets, a few commits made all 30,000 reads suspect at
  nearly every pressure, and so did the transaction's own chunks. A leaf's stamps now clear it before its reads are compared.
  We guessed that this was all, but five of eight runs still failed.
- **Spoilt builds never raised the pressure.** Once the budget had doubled a few times, a build outlasted a generation of the log, and
  was overtaken by the reset before it could report being behind. It was simply tried again, and the tries counted as waiting. Now a
  round has three builds, which are discounted, and then counts as having fallen short.

After both, seven of eight such runs passed, in 160 to 186 s. With two cores to itself each test takes 11 to 15 s, and with 32 about 7.

The eighth ended in `busy` at full pressure. With 16 threads on a core, the holder is probably descheduled for longer than the 26 ms
for which others leave it the turn. Asking them to wait for a whole slice should cure that, and was not done: a dead holder would then
keep the turn for up to a second, and handles that time out and close sooner would never replace it.

# Where a quorum's commit spends its time

**The problem.** With a quorum of three, the gateway's p99 at 25,000 commits/s was 13.5 ms against a target of 2.5, and it saturated at 33,000/s against 50,000.

All runs had three hosts on one otherwise idle 32-core guest, over loopback, with every answer checked. The hosts either *shared* its disk, or had *modelled* disks: tmpfs, with each
sync sleeping for 110 µs, which made a flush take 210. The runs are bursts on 0.1 to 0.5 GB. [quorum-on-real-machines.md](quorum-on-real-machines.md) has three machines.

## The budget

A trace (4efd7d73) followed each commit from its ordering to its return, by way of the quicker standby. These are means in µs at 25,000/s, without the slowest 1%.

| | shared: before | awake | modelled: before | awake |
|---|--:|--:|--:|--:|
| until the relay sends it | 113 | 89 | 98 | 53 |
| TLS, loopback and the standby's loop | 108 | 43 | 100 | 32 |
| the append | 31 | 17 | 27 | 12 |
| the rest of the standby's flush before | 166 | 141 | 90 | 74 |
| its write and sync | 348 | 320 | 203 | 191 |
| until it acknowledges | 54 | 9 | 50 | 7 |
| TLS, loopback and the primary's loop | 139 | 39 | 151 | 33 |
| until it is confirmed, which needs the primary's own flush too | 21 | 42 | 14 | 28 |
| the writer's waking | 124 | 97 | 115 | 84 |
| **in all** | **1,106** | **802** | **854** | **519** |

Three guesses were wrong. Commits were already shipped during the primary's sync, a standby already received during its own, and transactions start at the ordered position, so under 1% ran again.

## Each idea by itself

The variants took turns every 250 ms within one run for each column. The figures are a commit's mean time in µs.

| 4efd7d73 | shared, 25,000/s | saturated | modelled, 25,000/s | saturated | |
|---|--:|--:|--:|--:|---|
| before | 1,106 | 1,681 | 854 | 1,142 | |
| **relays stay awake** | 802 | 1,477 | 519 | 955 | kept, above 10,000 commits/s. A relay already took 0.9 of a core at the peak |
| and a resident flusher on each standby | 787 | 1,357 | 523 | 996 | no gain |
| and, instead, a standby syncs on its loop's thread | 964 | 1,310 | 626 | 971 | lost: it no longer appends during the sync |
| awake, and each commit is sent at once | 796 | 1,422 | 528 | 995 | landed in 2effa9e9, and removed: it lost 6% between real machines |
| that, the resident, and writers that spin from their flush to the confirmation | 753 | 1,230 | 445 | 594 | the best here, but see below |

| 2539bf7b; the host was short of processors but for the third column | | | | | |
|---|--:|--:|--:|--:|---|
| before | 1,671 | 1,692 | 932 | 1,250 | |
| awake, sending at once | 1,501 | 1,331 | 557 | 1,026 | |
| and each woken writer wakes two more | 1,564 | 1,367 | 546 | 929 | |
| **or four more** | 1,548 | 1,382 | 544 | 896 | kept. It gains only where the relay's loop is the limit |
| or writers spin | 1,848 | 1,830 | 497 | 1,149 | lost on a busy host, and nearly doubled a commit's processor time in the first trial |
| two more, and one standby gets a batch only every 2 ms | 1,543 | 1,363 | 603 | 941 | no gain |

Four changes keep the primary's loop short, and **were not timed one by one**. A standby that is catching up gets 16 KiB in a step, the kept log is read in slices of 64 KiB, a link encrypts 32 KiB in a turn,
and a generation's buffers are reused. An append at the log's cap still holds up that standby's loop, and the other standby then makes the quorum.

## Figures

Commit d9d41d26. Each row has three periods of 2 to 7 s in one run.

| | shared disk | modelled disks | limit | target |
|---|---|---|---|---|
| p99 at 25,000/s with faults, ms | 4.6; 5.0; 4.3 | 4.0; 4.2; 4.3 | 1.2 and 0.75, for these flushes | 2.5: **missed** |
| the next 30 s, with relays among the victims | | 2.2 | | 10 |
| saturated, thousands/s | 45.2; 43.6; 43.6 | 65.0; 61.8; 66.7 | 106 and 145 | 50: **missed** on the shared disk |
| PostgreSQL 15's quorum in the same call | 10.6; 10.0; 10.4 | | | a fifth of ours: **missed**, at 4.2 times |
| saturated, with 0.5 ms more for a round trip | | 38.8; 39.1; 39.6 | 60.7 | |
| with 2 ms more | | 17.9; 18.0; 17.9 | 20.7 | |
| a failover; a switch, ms | 541, 541, 530; 51, 51, 56 | | | 700; 100: met |
| a standby's lag, p99 in ms | 1.1; 1.3; 0.9 | 1.9; 2.3; 2.3 | | 5: met |

The first row falls within the 20 s in which three logs grow. On the modelled disks each second's p99 then dropped from about 4 ms to between 1.7 and 3.3. The shared disk was not run for longer at this commit.
The 30 s had eight faults of relays, but only one pause of the primary's, and no kill of it: see [spare-relay.md](spare-relay.md). A run at 25,000/s with the longer round trip was cut off by the call's time limit.

Two first copies of 1.6 GB onto the primary's own disk took 20 s, as before, since their writers give way to its commits. The writers' p99 went from 1.8 to 8.5 ms. It was about 3 in most seconds, and 10 to 19 in the last three.

## What is left

On the shared disk, 460 of the 800 µs are a flush and a half, each twice as long as alone. Then come the writers' waking and the relays' 230 µs. The p99 is four to five times the mean, because each writer queues behind its own commits.

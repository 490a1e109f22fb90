# Waiting when the cores are all busy

**The problem.** Beside 32 readers on 32 cores, the gateway's p99 at 25,000 commits/s was 66 and 499 ms. Earlier runs beside builds
had also had unexplained waits. The commit path called `sched_yield` in two places: while waiting for the turn, once its holder had
shown no progress for 10 µs, and while standing by for the next flush. With an idle core a yield returns at once. With a
competitor it gives away a time slice of several milliseconds.

The variants are switches in commit ba9cafa. Runs are 5 s on 2 GB, in turn, beside shell loops that never sleep. p99 in ms:

| variant | 32 loops, 15,000/s | 24 loops, 25,000/s |
|---|--:|--:|
| yield in both places | 60; 37; 19 | 6.5; 9.8; 4.7 |
| nobody stands by | 1,812; 16; 17 | 7.7; 6.4; 6.1 |
| nobody stands by, and waiters for the turn sleep 20 µs | 41; 24; 19 | 7.2; 7.8; 5.1 |
| **waiters for the turn spin** | 20; 11; 14 | 3.2; 4.7; 3.3 |

The run at 1,812 ms came just after 50 GB of files were deleted on that disk; we did not establish its cause.

Spinning is bounded, because the turn is taken over after 0.2 ms. A waiter still yields to a holder that has asked for more
patience. Takeovers rise from about 60 in a run to 600, and each costs one rebuild.

We expected spinning to hurt where it competes with the holder for a core, so we tried the final form there, in turn with the old:

| run | yield: commits/s, p99 | spin: commits/s, p99 |
|---|--:|--:|
| 200 processes on two cores | 16,666; 16,609; 17,061, with 37; 36; 31 | 17,594; 22,365; 17,468, with 25; 19; 24 |
| 200 processes | 65,818; 61,468; 63,292, with 5.2; 5.2; 5.7 | 64,228; 63,910; 63,240, with 5.6; 5.8; 5.8 |
| 1,000 processes | 37,197; 61,390; 38,300, with 203; 187; 252 | 45,724; 50,219; 66,694, with 89; 102; 76 |
| 1,000 at 25,000/s | 18; 5.1; 21 | 17; 3.2; 8.7 |
| 48 at 25,000/s | 3.2; 2.6; 2.0 | 3.8; 3.9; 1.8 |
| the same beside 24 loops | 2.8; 6.2; 3.3 | 5.6; 2.6; 4.0 |

It helps where processes far outnumber cores. The gain beside 24 loops did not repeat, and with 48 or 200 processes two or three
runs were a little worse. We kept it for the crowded cases.

**Wrong guesses.** We blamed standing by first, since nobody is woken to flush while a deputy is thought to be awake. Removing it did
nothing for p99. And we hoped to hold 25,000/s beside 32 loops. No variant did, in one run each with builds going on too: they gave
17,000 to 22,000/s. The ceiling held the rate, with a p99 of 122 ms. A woken process waits for a core, and a library should not
change its caller's scheduling.

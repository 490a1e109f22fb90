# The real protocol on the real engine, in one simulator

**The problem.** One simulator ran the engine under a stand-in relay, and another ran the protocol over a stand-in engine. The code between them, `RealEngine` and the copy server, ran in neither.
The stand-in relay was also more careful than the real one in one place, and less in another, so it hid one bug and reported two false ones.

**What was built.** `wharf-sim` now links `cluster/protocol` and those files of `cluster/host`. They needed only to take their threads, clock and files from `src/platform`. The simulator has its own loop, network and etcd.

| question | chosen | the other way |
|---|---|---|
| A machine that is restored with its memory | The relay's `Node` is copied with the files, at a moment when all is durable, and later runs on over a recovered engine. Its workers are new | Copying fibers and their heap was not tried |
| Runs with heavy work cost about 160 ms each, and have few elections | A third focus, `failovers`, has light work and no fault inside a host. A run costs about 30 ms and has nine elections | With only the heavy runs, the rarer mistakes would take minutes each to catch |
| The protocol's own simulator | It stays. It has five hosts, wrong clocks and restored workers, and the protocol's unit tests are written on it | |

**What it found** in its first few thousand runs: [three faults of copies](standbys-copies.md#four-ways-to-miss-pages), and these.

- A first copy whose opening failed half-way left the relay with half an engine, which then crashed.
- A standby whose record was too large for the moment ended its relay, where it can refuse the link and try again.
- On a node, a backup's token from another session passed for one of this session about once in 60,000 times, and that increment could not be restored. The chance grows with the span of positions that count, which began at 0, and each session begins about 2^42 further on.

**What it took to catch the mistakes.** A free mixture of faults caught 20 of 24 within 1,500 seeds. The others needed slow disks, commits that travel one at a time, links that outlast a fault, and a second fault
just after a host had forgotten. `sure_too_soon` outlived 8,000 seeds even so, and fell at the 74th once one fault set its whole trap. Each of the 26 has now been caught. `resumes_epoch` shows only as the
engine's refusal to begin an epoch twice, and `match_without_digest` as a commit whose seal does not fit. The spare's three mistakes outlived 3,000 seeds here, and are left to the protocol's own simulator. A search that finds nothing says little until the planted mistakes show that it can.

## Mending a standby's pages

| way | |
|---|---|
| The primary sends the page | The standby is at another commit, so it would need the page as of that, or to know that it has not changed |
| A copy of every page | It works with no new message, but sends 40 GB for one page |
| The primary commits the page again, whole | Chosen. It travels in the log, in order, and needs no new code on the standby but the request |

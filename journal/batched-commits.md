# Batched commits: one process applies the others' writes

**The problem.** Each committer rehearses, takes a turn of 6 to 8 µs and orders its own record ([commit-path.md](commit-path.md)).
That missed the targets for 200 and 1,000 processes, for deferred waits and for CPU. We built the other side, in commit 0874ae7.

## What was built

A transaction of up to eight reads and eight writes posts a request in shared memory, and sleeps. It brings what its reads saw,
and copies of the leaves that it read. A leader validates and applies all that are posted, and orders them as one record. It wakes
a loser at once, and the others once, when they are durable. Retries and everything unusual take the old path.

- `WHARF_BATCH=1`, **rotating**: whoever finds no leader leads until the flush in progress ends, and then flushes.
- `WHARF_BATCH=2`, **resident**: a thread in one process leads for as long as requests come. Two more flush and wake in turn.

## Figures

Machine A, 1 GB on ext4: `scripts/measure DIR 1 gateway --seconds 20 --report-seconds 8`, in pairs. Other work used up to 12 cores
at the lowest priority. Every answer was right. With the leader's validation taken out, the gateway failed.

| run | side | commits/s | p99, ms | CPU, µs |
|---|---|--:|--:|--:|
| 48 processes | own | 47,963; 70,331; 66,796 | 2.9; 1.4; 1.5 | 106; 97; 102 |
| | resident | 54,719; 37,480\*; 68,325 | 1.9; 8.1; 1.5 | 99; 104; 88 |
| 200 | own | 62,849; 91,601\*; 84,320\* | 23; 3.9; 4.2 | 218; 230; 267 |
| | resident | 87,898; 93,508; 102,175 | 4.0; 3.9; 3.6 | 110; 97; 95 |
| `--deferred 8` | own | 108,695; 112,848; 118,865\* | 3.3; 2.8; 2.8 | 190; 195; 185 |
| | resident | 150,843; 175,288\*; 148,064\* | 2.9; 2.7; 3.3 | 106; 108; 92 |
| 1,000 | own | 41,194; 49,764; 39,522 | 243; 214; 208 | 522; 490; 487 |
| | resident | 62,575; 78,734; 69,960 | 86; 86; 53 | 263; 267; 238 |
| `--rate 25000`\* | own | | 4.5; 2.2; 2.6 | 158; 151; 154 |
| | resident | | 4.4; 2.2; 2.8 | 174; 170; 169 |

\* A burst. The runs at 25,000/s saw one reset each. The run at 37,480 saw eight, and a sync of 444 ms. The other five saw over 40,
but their backlog grew, by 2% to 9%.

A file of 1 GB is kind to checkpoints. On 40 GB they seem to limit the crowded runs already, so the gain there may be smaller.
We did not separate what batching gives from what the resident's flushing threads give.

The rotating leader was only run in bursts of 4 s, once each, on a busier machine. Commits/s, and CPU in µs:

| run | own | rotating | resident |
|---|--:|--:|--:|
| 48 processes | 65,932; 103 | 54,160; 93 | 56,285; 98 |
| 200 | 59,251; 298 | 66,521; 217 | 89,457; 102 |
| `--deferred 8` | 90,631; 231 | 99,432; 150 | 128,563; 108 |
| 1,000 | 23,389; 920 | 40,090; 407 | 80,397; 234 |
| `--rate 25000`: p99 in ms, and CPU | 3.6; 163 | 4.8; 148 | 6.1; 176 |

## What failed, and wrong guesses

These were seen in rough runs on tmpfs, except the first two.

- **Whoever holds the turn has no warm cache.** A rotating leader took 8 to 22 µs a request. The resident takes 4 to 8, and 10 to
  17 among 1,000 processes.
- **Batches hardly form.** With 48 or 200 processes the resident finds 1.2 to 1.7 requests at a time, and 8 with deferred waits.
- **A wake costs more than a commit.** Waking took the leader up to 10 µs a request. It now wakes one sleeper, who wakes the rest.
- A leader that spun without yielding lengthened the flushes, and halved the rate on crowded cores.
- Sending requests back after any new long claim, as the old path does, sent back up to 93% among 1,000 processes. The
  experiment ignores such claims.
- Posting retries was no faster. Posting those with priority fell to 1,700 commits/s: they kept their claims until durable.

## What making it safe would take

1. **A lease for the leader.** Requesters need short timeouts to watch it. A leader that is slow but moving, as in a throttled
   cgroup, would slow everyone, so slowness must cost it the lease too.
2. **Each request decided once.** The staged record must list every request's slot, sequence number and verdict, conflicts included.
   Whoever indexes the record delivers them. A leader reads the head and then skips decided requests, so the swap settles all races.
3. **Withdrawal.** To give `busy` or `interrupted`, a requester marks its request, fences committers and reads its verdict. Whoever
   takes a dead owner's slot must do the same. A commit could otherwise appear after its process was seen to be dead.
4. **Copy, then check.** A paused leader may read a request that has been reused, and must not cache its pages.
5. **Wakes that anyone can finish.** The list of sleepers is now private to the leader, and a failed flush strands them.
6. **Distinct positions.** A batch shares one, and the torture and simulator checks need one for each commit. A record for each would
   lose part of the gain.
7. Claims tested by the leader, the 64 MB of requests bounded, and simulator steps and planted bugs for all of this.

## Why we chose

Each committer still applies its own writes, although the resident leader won three of the five runs.

- On the main job it gains nothing: the same p99, the same rate with 48 processes, and 11% more CPU.
- What wins is in effect a server inside one of the processes. Every commit would depend on that one, and each pause of it would
  need a takeover. Today only the rare pause inside the turn or a flush does.
- The seven changes above replace the commit protocol, and the searches for bugs would have to start again.

It is the best way that we know to reach the goals for deferred waits and for 1,000 processes.

A caller can now pass many transactions of its own at once: see [several-in-one-turn.md](several-in-one-turn.md).

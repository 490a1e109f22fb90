# When to take a turn over

**The problem.** A stopped holder and a slow one look the same. Waiting too long lets one paused process stall all; the goal is
10 ms. Taking over too soon wastes work, and might never finish any. Safety does not depend on the choice.

| turn | patience | why |
|---|---|---|
| commit | 0.2 ms | A commit holds it for under 10 µs and shows progress every 32 pages. A needless takeover costs one rebuild. We saw 100 to 300 in each 200,000 commits. |
| flush | 4 typical flushes, at least 1.5 ms | A sync cannot show progress. The average is clamped so that one pause cannot inflate it. We saw 1 to 20 needless takeovers in each 10,000 flushes at 4 GB, but about 370 at 40 GB on a struggling disk, where each adds a write and a sync. What that costs was not measured. |
| checkpoint | 100 ms; 4 ms once the log is full | Nobody waits for a checkpoint until the log is full, and a successor must list the pages again. |

## Back-off: built, and removed

The first design had each takeover ask for twice the patience that its victim had, up to 128 times, so that a chain of takeovers
from merely slow holders would end. It is in commit 79cbac1. The torture test broke it twice.

- **Checkpoints.** On 2 cores with the log full, 32 committers displaced each other until the patience was at its maximum.
  Five successive holders were then really stopped or killed, and each cost 512 ms: nobody committed for 2.5 s.
- **Flushes.** Stops aimed at the takeover itself raised the patience each time, and nobody committed for up to 2.45 s. This was
  found only after the first was fixed; we had not seen that they were one mistake.

The mistake: the *taker* cannot know that its victim was slow rather than stopped, so it backed off exactly when it should not.
Only the victim knows, by waking up to find itself displaced.

Now a displaced committer asks for more patience on its own next try. Flushers need nothing: every one finishes and publishes,
so they cannot livelock. A displaced checkpointer keeps its work and competes again, so its progress is never lost. With the
same two torture commands, the longest stalls were then 0.20 s and 0.18 s, with 36 and 16 processes on 3 shared cores and 210
and 140 faults a second.

Probing whether the holder is dead would not help: most holders that matter are stopped, and the probe is a system call that
walks every lock on the file.

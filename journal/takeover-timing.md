# When to take a turn over

**The problem.** A stopped holder and a slow one look the same. Waiting too long lets one paused process stall all; the goal is
10 ms. Taking over too soon wastes work, and might never finish any. Safety does not depend on the choice.

| turn | patience | why |
|---|---|---|
| commit | 0.2 ms; now 0.05 for a quick one ([turn.md](turn.md)) | A commit holds it for under 10 µs and shows progress every 32 pages. A needless takeover costs one rebuild. We saw 100 to 300 in each 200,000 commits. |
| flush | 4 typical flushes, at least 3 ms | A sync cannot show progress. The average is clamped so that one pause cannot inflate it. The floor was 1.5 ms, but a busy disk stalls for 2.4 ms at a time ([checkpoint-plan.md](checkpoint-plan.md)), and each needless takeover adds a write and a sync at the worst moment. At 40 GB there were 111 in each 10,000 flushes; with 3 ms, and gentler checkpoints, 7 to 32; those two were not measured apart. A stopped flusher now costs 3.4 ms, against 2.1 on another machine before. |
| checkpoint | 100 ms; 20 ms when far behind; 4 ms once the log is full | Nobody waits for a checkpoint until the log is full. But a process throttled to 10% of a core shows progress every 90 ms, and would keep the turn while the log filled. We also tried 20 ms for a full log: at 100 to 140 faults a second, torture then stalled for 2 to 3 s, against 0.21 s. |

A checkpointer that waits for the disk keeps its turn, however long that takes: see [slow-disk.md](slow-disk.md).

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

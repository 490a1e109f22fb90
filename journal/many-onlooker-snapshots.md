# Many snapshots of onlookers

**The problem.** An onlooker announces each snapshot by three byte locks, and each piece of a checkpoint listed them all. The kernel answers one question by walking all of the file's locks, so that took time by the square of their number.
A reader without write access could therefore slow the checkpoints, and through them the writers.

| snapshots of one onlooker | a small checkpoint, before | after | `attachments`, before | after |
|--:|--:|--:|--:|--:|
| 0 | 0.3 to 0.7 ms | 0.3 to 0.6 ms | 0.1 ms | 0.1 ms |
| 100 | 1.6 to 2.1 ms | 0.5 to 0.7 ms | 1.7 ms | 0.4 ms |
| 1,000 | 77 to 78 ms | 1.5 to 2.4 ms | 80 ms | 1.4 ms |
| 4,000 | 3,200 to 4,700 ms | 11 to 13 ms | 3,900 ms | 10 ms |

These are processor times on tmpfs, at -O1 on a busy machine, for three checkpoints of one commit each. The checkpoint before those, which stored all the versions, went from 3,160 to 73 ms.

| option | verdict |
|---|---|
| List once for each sweep | Not built. It is still seconds, and `stat` pays them too |
| Refuse more than a few dozen snapshots | Not built. Many small readers would be refused for each other's sake |
| Past a limit, take every position for a snapshot | Not built. A reader that keeps its last 200 snapshots would have every version stored |
| **List 64. Past that, find the first and the last lock by halving, and cover what lies between; but list the locks after the horizon by themselves** | Chosen. Before the horizon a cover only delays the dropping of stored versions |

**What is left.** A checkpoint asks a few hundred questions at most, but each still walks every lock, as does each lock call of an open. Anyone who may read the file can add locks of their own without limit, or lock all of it.

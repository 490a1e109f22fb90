# A writer with a limit on its own writes

**The problem.** One writer's control group allowed it one request a second, and another's had no limit. The second one's commits took up to 1,013 ms. While the first one's request is
held, the log's last page is under write-back, and every sync of the file waits for that page. So a takeover cannot help.

**What was chosen.** A handle reads its limit from its control group. If a freer handle has lately committed, it starts no background work, and flushes only after waiting for
as long as its limit charges for a flush. So it loses no rate that it could have kept up, and when nobody helps it, it paces itself.

| the limited writer may make | the free one commits every | its longest commit, ms | the same on another database |
|---|---|--:|--:|
| 1 request a second | 2 ms | 7; 14 | 4; 11 |
| 1 request a second | 300 ms | 8 | 11 |
| 20 requests a second | 2 ms | 15 | 14 |
| 8 KiB a second | 2 ms | 14 | 14 |

| not built | because |
|---|---|
| Learning from its own slow flush | The first stall is then certain. And within its allowance a limited handle is as quick as any, so it would keep forgetting |
| Direct writes by the limited handle, which hold no page | On ext4 they hold the file's lock against buffered writers. Everyone would have to write directly, which [lost](flush-cycle.md) |
| Always waiting, whoever else is there | A lone writer in a container would pay at every commit, for nobody's good |
| A thread in each free handle that flushes on request | It would also cover a free writer that seldom commits, but needs a thread that every process can wake |

**Our first form asked every two seconds.** With 1,000 processes that fell on 2% of commits, at 90 µs each. A handle with no limit now asks again only after the log has stalled.
So a limit that comes in the middle of a session costs the others a stall or two.

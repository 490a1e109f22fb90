# A session's log starts short

**The problem.** At 25,000 commits/s a new log grew for 15 s, to 680 MB, and all of that had to be [zeroed](zeroed-log.md) first. Meanwhile each second's p99 was 1.3 to 2 ms, against 1.0 to 1.1 afterwards.
With 200 processes at 100,000/s, single seconds had 20 to 150 ms. [Two ways to zero more gently](tail.md#a-growing-log) had lost.

A trace showed two costs. A step of zeros takes 0.8 ms, 80 times a second, and half of the commits above p99 had met one. And each flush wrote to memory that was new to the page cache,
which took 17 to 44 µs on average in place of 10, and 53 to 80 in place of 21 at 100,000/s.

## The options

| | |
|---|---|
| Zero all of it in large requests when the load appears | Not built. The disk takes about a nanosecond a byte and serves one request at a time, so that is a stall of 0.7 s |
| Pace checkpoints by the bytes of commits, without padding | That was already so, and is why the log was so long |
| A fixed, short window | With 48 MiB the log stopped at 226 MB, and p99 was then 1,120 µs, against 1,158 with the wide one. But a session of hours would make eight times the sweeps for ever, and we could not time that |
| **Start short, and widen slowly** | Chosen |

The window starts at 24 MiB. It grows by the bytes logged, times the mean record over 64 KiB. So the gateway's reaches its old width after about eight minutes, and a load of large records is hardly affected.
It is also a third of the log's length at least. A sweep that falls behind lengthens the log, and so widens its own window. The rule needs no new state.

**The zeros are spread out, and not saved.** A long session ends up with the same log. Until then the filler makes three steps a second, which a replay puts at 9 µs of p99.

## Figures

The gateway with faults on 10 GB, on a guest of its own with 32 cores. The runs are in order, from one traced program with a switch, and times are in ms.

| 25,000/s for 20 s | p99 | p99.9 | the floor's p99 | the log, MB | device bytes a commit |
|---|--:|--:|--:|--:|--:|
| **narrow** | **1.13** | 2.95 | 0.41 | 151 | 3,286 |
| wide | 1.47 | 4.06 | 0.40 | 679 | 3,891 |
| wide | 1.44 | 3.93 | 0.40 | 688 | 3,862 |
| **narrow** | **1.16** | 5.24 | 0.40 | 159 | 3,986 |

| 200 processes at 100,000/s for 8 s | p99 | each second's p99, after the first |
|---|--:|---|
| wide | 52 | 1.9 to 82 |
| **narrow** | **8.2** | 1.8 to 2.2 |
| **narrow** | **60** | 4.5 to 90 |
| wide | 106 | 3.4 to 147 |

In the last two the disk's syncs took 175 µs, against 100 in the first two.

**Our wrong guess** had been that more sweeps would lengthen the tail. On 40 GB they make 420 requests a second, of 51 KB. A replay without the slow stages near those took 142 µs off p99, and 165 with the wide window.

**The cost** is in bytes. Zeros are about 1,400 of a commit's device bytes in the wide runs above, and 300 in the narrow ones. So once a wide log had its size, a commit would cost 500 to 1,200 bytes less than it does while the window is still narrow.

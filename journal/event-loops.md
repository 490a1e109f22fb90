# Event loops: one descriptor, and where a commit is ordered

Under asyncio, each wait for a change held a thread, and a cancelled one kept it until its timeout. Each update held a thread through its flush. Node had no binding at all.

## Waking a descriptor

Commits wake their waiters through futexes in shared memory, and a futex cannot be polled.

| option | verdict |
|---|---|
| Committers write to each waiter's descriptor | It must be passed between processes, and costs every flush a system call for each loop |
| A futex wait through io_uring | It needs Linux 6.7, and containers often forbid io_uring |
| A thread in the waiter's process sleeps on the futex, and raises an eventfd | Chosen. Committers do nothing new |

One thread cannot sleep both until the next flush and until one of a few pages changes, and the second is what lets an idle watcher sleep through 5,000 flushes a second. So a notifier has a thread for each kind, started when it is needed.
Waking that thread for each new wait would mean waking a shared word, and so the threads of other processes. Instead the caller takes the first look itself, and sets its own pages' alarms.

A blocking watch holds two lanes, so a database's slots would have allowed about 2,000 waits. A notifier's watches hold none between looks. The price is that a checkpoint can pass a watch's position, which then says
`possible` a little more often. With 10,000 waits on single keys beside a writer of another table, the process used 12% of a core, and with one 0.9%. That is the look that each gets every 50 ms.

A feed could wait with `expect_commit`, but that wakes the loop for every commit. Its own wait takes as its alarms the pages that it read in finding that the feed had nothing new.

## Where a commit is ordered

`update_deferred` does not wait for its own flush. But it waits for exclusive transactions, for priority and for room in the log, and it flushes in a handle's first commit, when staging is full, and when its body throws.

| option | verdict |
|---|---|
| Order on the loop | The quickest, but any SQL writer or slow disk would stall every request |
| Try on the loop, and fall back on a thread | Several of those waits do the flush themselves, so no deadline bounds them |
| Run the body on the loop with `begin`, and commit on a thread | A process's own updates of one key would conflict with each other, and get no priority |
| Order on one thread of the handle's, and wait for the ticket on the loop | Chosen. In Node that thread lends the transaction to the main thread for each run of the body |

With syncs of 200 ms and 200 tasks that wrote, threw and read, the loop was late by at most 7 ms in Python and 11 ms in Node, on a guest with a load of 50.
Updates a second in one Python process there, in three alternated runs of a second:

| tasks | `wharf.aio` | `asyncio.to_thread(db.update, body)` |
|--:|--:|--:|
| 1 | 410 to 600 | 310 to 340 |
| 100 | 15,400 to 20,000 | 4,700 to 6,500 |
| 1,000 | 12,000 to 14,400 | 6,800 to 7,900 |

## Node

The addon uses libuv beside Node-API, to poll the descriptor. A further thread that polled it would have kept to Node-API, at the price of one more wake in each commit.
Node's own pool was not used for commits: an update holds its thread while the body runs, and `process.exit()` waits for the pool's threads.

Updates are not merged into one transaction, as the package `lmdb` does. That would make a lone process quicker, but one update's conflict or failure would be all of theirs, and the feed would show them as one commit.
Plain writes skip the main thread altogether.

On an idle guest, 16 processes made 6.8 to 7.6 times `lmdb`'s puts and 6.1 to 6.5 times its updates, against a target of three ([the figures](../docs/reference/node.md#speed)). The price of lending shows in one process with 100 updates
under way: 6,000 a second, or 160 µs each, where plain writes reach 60,000 and `lmdb` 26,000. Three changes were then timed, each by itself, in three alternated runs:

| change | thousands a second, before | after |
|---|---|---|
| Both threads stay awake for 100 µs while bodies are queued (idle guest) | 5.2; 5.7; 5.8 | 14.4; 15.5; 17.4 |
| ... the same on one core. So they now stay awake only if there are more | 4.8; 5.4; 4.8 | 4.0; 3.6; 3.1 |
| A plain `AsyncResource` for each update, in place of `AsyncResource.bind` (one core of a busy guest, in memory) | 11.4; 11.9; 11.9 | 18.2; 17.7; 15.6 |
| `db.get` is one native call, and not three (idle guest) | 137; 167; 225 | 276; 233; 299 |

We had guessed that the two wakes were nearly all of the 160 µs. But a profile gave the engine 8% and Node itself 35%: `bind` alone cost more than the commit.

JavaScript knows transactions and cursors by number, and they end with their connection or transaction. With a finalizer for each, the collector could have closed a cursor while the other thread was ending its transaction.

# SQL writers side by side, with almost no refusals

[SQL on rows](sql-on-rows.md) began with validation and replay alone. An independent application, `shop`, then had 9.6% of its
transactions refused, and the gateway with rowids in ORM style had 30%. The study's prototype claimed rows before it read them, and
still had 1.6% refused. Programs do not retry, so the target was 1 in 10,000. [A later design](sql-turns.md) replaced its kinds, its turns and its lock on `sqlite_sequence`.

## Decisions

| question | options | chosen, and why |
|---|---|---|
| When to lock | Before each read, inside the cursor, as the prototype did. Or after each step, from the read set | After. A scan's range is known only then, and cursors need no hooks. The price is a second run of a statement whose row has changed |
| Where locks live | A hash table of keys, which cannot hold ranges. The seats of priority claims. New seats | New seats. A claim is posted once, is timed, waits only for elders and binds every commit. Locks grow, keep readers apart and can deadlock. Moving priority onto them was judged too risky to do at once, so there are two structures |
| How to tell a pause from a slow program | A thread that renews. A time limit. `/proc` | `/proc`, with a limit of 0.25 s where that is hidden. On an overloaded machine a renewing thread is late too, and each false alarm is a refusal |
| A wait that runs out | `SQLITE_BUSY`, or taking the lock | Taking it. A wait then has no error to undo in the middle of a statement |
| Deadlocks | Refuse one member. Run all transactions in turn. Learn which kinds collide | Learning. To learn from deadlocks alone costs a refusal or more for each pair, so one wait and a known opposite order are enough |
| "Changed one row", when that row is not durable | Show it, as the prototype did. Always wait. Stay on the durable snapshot and replay at the commit | The last, for kinds whose statements have kept giving the same count. Others wait. So nothing but a rowid is shown early |
| Default rowids | A counter, with a check that no higher id has committed. SQLite's own logic | SQLite's own, so the ids are exactly those of a serial run. Only the wait for the flush is left out |
| `sqlite_sequence` under `many` | A new kind of write that merges by maximum. A lock at the commit | The lock. A new kind of write would reach the feed, large transactions and forwarding. Inserters of one table queue for the length of a commit |
| A single statement with `RETURNING` | The turn. Committing at its first row. Running it to its end and keeping the rows | Keeping the rows. The commit is then SQLite's own, with its hooks and deferred checks. These are 38% of `shop`'s requests |
| The line | Strict order. Newcomers may pass a sleeper | Passing, up to three holders. See below |

## Measurements

These are single runs of 2 to 3 s in memory, with 48 processes on 32 cores that other work kept at a load average of 50 to 190. Every answer was right.
A lock's hand-over then waits for a core, so the rates say little about a quiet machine, and **none of the targets for speed has been shown**.

| `shop`, saturated | default, commits/s | refused | `many`, commits/s | refused |
|---|--:|--:|--:|--:|
| validation and replay alone (load 140) | 1,607 | 9.6% | | |
| locks in strict order (load 90) | 1,663 | 2 of 4,990 | 2,673 | 8 of 8,020 |
| newcomers may pass (load 64) | 2,810 | 2 of 8,429 | 3,317 | 0 of 9,951 |
| with the faults below mended (load 50) | 2,231; 2,739 | 0 of 9,940 | 2,590; 2,912 | 1 of 11,000 |
| with kills and pauses (load 187) | 1,586 | 0 | 1,826 | 1 |
| with 1 ms of waiting (load 187) | 616 | 0 | 844 | 0 |

The loads differ, so the gain from passing is not established. One process alone made 5,675 commits/s, against SQLite's 16,472, with a flat profile.
At a load of 105 the gateway with `many` made 9,800 commits/s with arithmetic in SQL and 10,200 in ORM style, with no refusal, at 205 and 210 µs of CPU
each. The engine's own calls made 25,500, at 87 µs.

Ending a kind's turn as its commit begins took `many` from 1,983 and 2,022 commits/s to 3,445 and 2,677, in turn at a load of 83.

One quiet run, on a real disk and a host with stolen time, came before that last change. It missed every target but the one for refusals.

| commits/s | SQLite | default | `many` |
|---|--:|--:|--:|
| `shop`, saturated, 4 s | 3,339, with 338 failures | 4,426, with none | 4,167, with one |
| with 1 ms of waiting | 1,861, with 6,622 failures | 1,553, with none | 1,690, with one |
| the gateway at 0.5 GB; the engine's own calls made 71,400 | | 32,100 | 37,000, and 18,700 in ORM style |

The gateway had no refusal. At 25,000/s with faults its p99 was 31 ms with `many` and 49 ms by default, and ORM style did not hold the rate. It took 293 to 373 µs of CPU
a commit, against 134. The likely costs are the second runs of statements and the hand-overs of locks, but no budget was measured.

## What went wrong

- The simulator found that an advance which failed could leave a transaction on a mixture of two snapshots. The first cure made
  every interactive advance change lanes. A large exclusive commit then dropped its gate and lost an update, and the simulator found that too.
- A transaction gave up its locks when it could not advance and had not yet written, just before the replay that needed them.
  That caused two to eight refusals as each crowd started, when every index is empty and its first entry also writes its header.
- Two transactions that tried for one lock at the same instant each saw the other as a holder, which could pass for a deadlock.
- The filter of lock orders had one bit for each entry, and made `checkout` its own rival in every run. It has four now. A read that
  only guards against a named id did the same, and is no longer locked.
- `BEGIN IMMEDIATE` that twice found nothing to do was taken for a reader. Queues are polled in just that way.
- Random seeds 131, 251 and 517 were all refused at or after an `ANALYZE` inside a transaction that was out of date. A rollback leaves the
  new statistics in the connection, so the replay planned its earlier queries differently, and got their rows in another order. Such a statement now takes the
  turn first, after a replay if need be. Seed 1015 then showed that an R-tree's open blob was mistaken for a query of the program's.
- An id that a program names and then deletes could have been drawn by a transaction that is still running. Validation by value does not
  see that. Hence the stamps in `sqlite_sequence`.
- An independent check found four faults that the simulator could not, since they lie above the engine. Running one statement again undid the terms that a text
  index had flushed as it began. It could also end a savepoint of the program's. A transaction's own row of `sqlite_sequence` hid a higher number once its snapshot
  had moved, so an id was used twice. And a replay did not compare the names of columns.
- The gateway's report took its view to be fixed at its first read, as on SQLite, and failed when that view moved. A kind that has never written now keeps its view.
  In ORM style the report began with the same query as a writer, so it now begins with another.

## Not done then

- Locks across hosts. A standby's transaction that has shown a hot row is often refused.
- A kind is only its first statement. An application whose transactions all begin alike is one kind, and takes turns with itself after one deadlock.
- A kind that is its own rival takes turns even on cold rows.

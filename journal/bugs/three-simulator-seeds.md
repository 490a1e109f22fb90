# Three simulator seeds, and a visitor's limit

A tester, which is a model, traced the three seeds that had failed in 702,313 runs of 0.2.4. None lost data. Any change of schedule hides a seed, so each has a test that needs none.

| seed | cause | fix | test |
|---|---|---|---|
| 8800167730 | A read failed during `check`, which then called the pages behind it lost | A walk that met damage reports no lost pages | `Damaged.TheCheckDoesNotCallThePagesBehindDamageLost` |
| 8800066006 | A piece marked the file in use before it wrote, and that takes a segment. While writes failed, 60 restarts took a log with a cap of 32 MiB to 264 MiB | The mark comes just before the root | `FailingCheckpoints.RestartsDoNotGrowTheLogPastItsCap` |
| 8800503197 | Takeovers had raised the patience to 512 ms, and three dead checkpointers each got all of it | After the plain patience, a waiter asks whether the holder lives | `DeadCheckpointer.*` |

**The mark.** The first patch put it off only for a file that was in use already. That case is needless: a piece writes only blocks that are free in the newest root, and a
closed mark names the newest root. A crash between the mark and the root can still cost a segment.

**The dead holder.** The turn names a slot, and a newcomer may own that slot by now. So a taker also leaves its incarnation as a hint. The tester proposed that the simulator excuse `busy`
after several *paused* holders. We did not add that excuse, since no run has needed it.

**The limit on old versions** was one word, which any opener set for all and for good. Now each slot shows its handle's limit, and a piece takes the largest among the snapshots that it serves.
That alone would let a backup with default options keep 16 GiB beside a service that allows 1 GiB. So a read-only handle that sets none follows the handles that are open. The tests are `RetentionLimit.*`.

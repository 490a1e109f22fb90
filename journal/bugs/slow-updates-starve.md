# Slow updates starved, and quick calls waited

Testers, which are models, found all four.

## `slow-consumer-of-a-queue-starves`

A consumer whose body took 20 ms ran it about 485 times and got `busy`, beside three quick ones. It claimed what its lost attempt had read: the keys up to a row that
was gone by then. Its rivals took the next row.

From its second setback an update also claims its cursors' *courses*, from where each set out to the edge of its range. It now wins in its fifth run. The cost is that
writers further along that range, such as the queue's producers, wait for that run too. Running it exclusively was rejected, since then all would wait for a paused process
without limit. A body that computes new keys each time, and reads them by `get`, still ends with `busy`.

The simulator's rule against needless waits now allows for courses, but only for a call that has claimed them. Tests: `Consumers.*`.

## `often-paused-commit-never-catches-up`

An update with 500,000 reads, run for 20 ms in every 70, had not ended after 120 s. Others took the turn 26 ms into each pause, and changed more leaves in the rest of it than it could check.

Each time that it comes back from losing a slice of 64 ms or more, it now asks for twice the patience, up to 205 ms and never past twice the slice. It commits in 19 s.
The cost: others then wait through its pauses, about as long as they would if it ran. A holder that stops for the first time, or dies, still loses the turn in 26 ms unless it has earned more.
Pauses over 205 ms still end in `busy`, by setbacks. We know no way without such a wait: comparing leaves ten times faster only moves the limit. Test:
`CommitTurn.ACommitThatIsPausedOftenAsItCatchesUpKeepsItThroughLongerPauses`.

## `short-timeout-is-passed-in-the-turn`

Behind a commit that pressed, calls with a timeout of 1 ms took up to 50, because the wait for the turn looked at its deadline only that often. Now it looks from 2 ms on.

It gives up only if it has seen the turn move. Otherwise handles that never wait would never replace a dead holder. So a call that arrives just as the holder stops may still pass its timeout by that
holder's patience. Callers with tiny timeouts get `busy` more often in a crowd. Tests: `CommitTurn.AWaiter*`.

## `deferred-commit-waits-for-disk`

A deferred commit waited for a flush whenever its 32 KiB of staging were full. Now it takes a buffer of twice the size, up to two segments, as a large record always did. The old one is never
written again, so no rule of the protocol changes. `db-shm` grows by at most four times what a lane commits during one flush. Test: `DeferredCommits.NeedNoFlushWhenTheyFillTheirStagingBuffer`.

**Still open.** The script's database is new, so its main file must grow, and each growth is synced before the commit is ordered. Without that sync a power cut can
[wipe the file](power-cut-without-journal-wipes-main-file.md), so it stays. A buffer that a slot's last owner may have left records in is not replaced either, or brief handles would
lengthen `db-shm` at every opening.

Giving a new file the room of a whole group of pages from its first commit was built. The script then passes, but with 1,000 commits the wait comes in the 229th, where it came in the 9th, and a database of one row
takes 1,984 KiB, not 268. Any headroom is outrun by a burst, so that was not kept. To order the commit first and sync later puts data at risk: the commit's own flush, which any process may make,
could then come before the sync, and such a flush is what wiped the file.
A shared word could make each flusher sync the main file first. That was not built: a running 0.2.1 or 0.2.2 would flush without it, and every writer would wait for a checkpoint's dirty pages where now only the grower does.

## Left open

| script | why |
|---|---|
| `staging-space-stays` | A buffer belongs to its slot, and the next owner takes it to have disk space. It could be taken off a free slot and then punched out. But flushers and readers copy staged records unannounced and check afterwards, so one that was paused would touch the hole, and on a full tmpfs that is a SIGBUS. Passing buffers between a handle's lanes might work, but two slots with one buffer would overwrite ordered records. Neither was built |

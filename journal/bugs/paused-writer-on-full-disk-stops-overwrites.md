# On a full disk, paused processes stopped overwrites

A tester, which is a model, made two scripts from limits that the documents admitted: `admitted/paused-writer-on-full-disk-stops-overwrites` and `admitted/paused-checkpointers-on-full-disk-stop-overwrites`.

**Cause.** One who is paused just before a write may make it at any later time, so its segment or its blocks cannot be used. On a full disk the log kept just the four segments that it goes round in.

**Fix.** The log allocates a fifth if it can, and keeps it when it gives the others back. That costs 4 MiB for each open database. Processes that are paused together mostly hold the same segment.

**Left: no finite reserve is enough.** A late `pwrite` from private memory cannot be called back or fenced off, so its bytes' place must stay unused. Each newcomer either may write, and can then be paused holding a new place,
or must wait for a paused process. With finite space one of the two fails after some number of pauses. That number is two segments for the log. For the main file it is four by the reserve alone,
and was 20 to 30 in the script, since free blocks help.

- Turning away a fourth checkpointer in favour of a live one only moves the pause to that one. A handle that never checkpoints would also stop commits sooner than today.
- Punching out the held range, to allocate it elsewhere, makes the late write itself take the space, or fail.

**A way that works in a prototype, and is not in the engine.** Write from a shared mapping of a file that the successor can cut. Linux copies the bytes under the target's lock, so a late write either
ends before the successor's or gives `EFAULT`. In 29,530 races on ext4 and tmpfs it stopped 18,533 writes, and lost none of the successor's bytes. Without the cut, over half of the races lost them.
It needs a side file for each writer, with its own room, rights and cleanup, and a copy of every write. A process of 0.2.0 would still have to be gone around.

Commits give `no_space` meanwhile, lose nothing, and go on once those processes resume or end.

**Test.** `SmallDisk.ThatIsFullTakesOverwritesBesideAPausedWriter`.

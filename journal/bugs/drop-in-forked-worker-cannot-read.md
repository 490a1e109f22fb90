# A forked worker could not use the drop-in's inherited read transaction

**Found by** a tester (a model): `drop-in-forked-worker-cannot-read`.

**How it showed.** A data loader began one read transaction and forked workers. Their reads gave `EINVAL`, where LMDB gives the rows.

**Cause.** A snapshot belongs to the process that took it.

**Fix.** At its first use the child takes a snapshot of its own, of the same file, and goes on if that has the same position. Cursors keep their places, as after a renewal.

**Left.** If the log has moved on, it is still `EINVAL`. The engine cannot take a snapshot in the past, and the parent may end its own at any time.
The child also opens the database again, so it needs the file's name, and the right to write it while its parent has it open: `drop-in/inherited-reader-needs-the-files-name`. A lock of its own needs a description
of its own, and the engine refuses newcomers to a deleted file.

The child cannot go on with its parent's snapshot: that rests on the parent's slot, which the parent may give up at any time, and checkpoints then reuse the blocks under the child.
If the whole folder is gone, as a temporary one is, the child now finds both files among its parent's descriptors in `/proc`, and joins for reading. Its check of names still fails, so it confirms no commit. `DropInFork.AnInheritedReaderOutlivesItsFolder` shows that.
It stays refused if the folder remains, where it might touch a new database's side files, or if it has given up its rights.

## Two more, from the same round's fixes

Found by a tester (a model).

| Script | Cause | Fix |
|---|---|---|
| `drop-in-childs-abort-empties-the-parents-rows` | Past 32 MiB a writer's memory is shared mappings of files. A child's abort unlinked entries there from the parent's map of reservations, which then committed empty values. Any store through a pointer reached the parent too | Each such block has a spare private mapping, which the child moves over it. The child drops that map without walking it, and refuses an inherited writer before any other step |
| `drop-in-forked-worker-hangs-on-a-lock` | A fork copied the lock of a transaction or of the handles while another thread held it | One fork handler takes them all (`bindings/lmdb/tracked.h`). The stand-in's lock is now the handles' |

**Cost.** Those blocks take twice the address space. A fork waits for the calls that other threads are in, but for those that begin or end a transaction. `_Fork` runs no handlers, so its child still shares the blocks.
A child reads its parent's later changes to pages that it has not written itself.

**Tests.** `DropInFork.*`.

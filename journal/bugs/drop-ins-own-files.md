# The drop-in's own file calls lacked the engine's care

**Found by** testers (models). The drop-in opened files by absolute paths, and made them with the rights of whoever came first.

| Script | Fix |
|---|---|
| `drop-in/relative-path-needs-every-ancestor` | It opens the path as given, and keeps a descriptor of the folder |
| `drop-in/roots-read-takes-the-owners-file-lock` | The stand-in gets the data file's owner, group and mode before it gets its name. A user who cannot write the data makes none |
| `drop-in/reader-gets-no-descriptor` | Such a reader gets the data file, on which a shared lock works. A `memfd` has no link, which Postfix takes for a replaced table |
| `everyday/drop-in-needs-writable-folder` | The error names the folder. The log has nowhere else to go |
| `drop-in/temporary-environment-refuses-first-commit` | A deleted new environment also moves at a commit, which takes its rows along, and before a fork |

An environment holds one more descriptor. The table of notes is now looked up at each use, since the database may change under a transaction.

**Tests.** `DropInUsers.*` and `DropInEndings.*Temporary*`.

## Scratch folders

`everyday/drop-in-leaves-scratch`: a killed program left its temporary environment in `TMPDIR`, and likewise the copy that `mdb_env_copyfd` was sending. The engine committed only to files that have a name,
and a forked child opens the database by name. A process that waits to tidy up would show in the program's `wait`, and die with its group.

Now the three files are unlinked while they are empty, and their folder is removed. A `Path` can carry their descriptors: `File` opens them afresh through `/proc`, so each handle has locks of its own, and
reports that they have their names. The engine above `platform` is unchanged, and treats them as files that it may not remove. A child can now also use the environment after its parent has closed it.

**Cost.** Five more descriptors. Without `/proc` the folder stays as before: it is locked while in use, and the next one removes those of killed programs. `mdb_env_copy` still builds in such a folder beside its target.

**Tests.** `DropInEndings.*LeavesNothing*` and `DropInEndings.ATemporaryEnvironmentLastsAsLongAsAnyForkedProcess`.

After that change, the test of named folders made them itself. `DropInEndings.*RemovesThose*` and `*RemovesTheFolders*` now pause and kill real programs again, and fail if the lock or either mark is left out.

## A temporary environment's first log

`drop-in/temporary-environment-leaves-its-first-log`, found by a tester (a model): a program that unlinked only LMDB's two files left 20 MiB each time. The engine keeps the log of a deleted file, since that may have been moved to another disk.
The drop-in now removes the side files at the move, or at a close that comes first, once it has seen the file deleted, no other handle, and then no rows. It does so under the lock on their names, since a new database may want them.
A program that is killed before either still leaves them.

**Tests.** `DropInEndings.DeletingLmdbsTwoFiles*`, and the two after it, which keep logs that may be needed.

## Still open

### `drop-in/real-lmdb-calls-a-wharf-file-invalid`

LMDB wants a flag at offset 10 and its magic number at 16, where format 2 has its version and its segment size. So it gives `MDB_INVALID` for any such file that it reads. Either it must fail before that, which only
`lock.mdb` can bring about, or `data.mdb` must be no such file. These were tried on LMDB 0.9.24:

| Way | Root | Another user | `MDB_NOLOCK` | Breaks |
|---|---|---|---|---|
| `lock.mdb` has other bytes | `MDB_INVALID` | `MDB_INVALID` | `MDB_INVALID` | |
| it is read-only | `MDB_INVALID` | `EACCES` | `MDB_INVALID` | |
| it is a folder, or a link that dangles or loops | another error | another error | `MDB_INVALID` | `cp db/*` fails |
| it is a named pipe | `ESPIPE` | `ESPIPE` | `MDB_INVALID` | `cp db/*` hangs |
| `data.mdb` is a folder that holds the data | `EISDIR` | `EISDIR` | `EISDIR` | `cp db/*` fails, and 0.2.0 cannot open it |

Each one that stops LMDB also stops the way back in the same folder. A link to `/dev/null` would let `chmod db/*` change that device, and a second name for the data would bring back what a program deletes on purpose; neither was tried.
A link to `/proc/self/comm` was then built into the drop-in, since `cp` can read that and LMDB cannot map it. The script passed, but two of python3-lmdb's own tests failed, which check the lock file's mode.
It would also stop the way back, and would not cover `MDB_NOLOCK`, a folder that has a lock file already, or a copy. It was not kept.
Baloo deletes its index after any error, so none would help it. Within format 2 there is no full fix. A later format can put LMDB's magic number there with another version, for `MDB_VERSION_MISMATCH`.

### `admitted/drop-in-file-lock-hangs`

A lock on the whole data file meets Wharf's own, and any other descriptor breaks the programs that compare inodes ([lmdb-behaviour.md](../lmdb-behaviour.md#the-descriptor)). Wharf's cannot move, since 0.2.0 looks for them there.
A library that defines `fcntl`, and ends such a lock below Wharf's bytes, was built and linked in beside the drop-in. The script's program then passed. It still hung with `lockf`, which calls the C library's own `fcntl`,
and as a plug-in, the way that Postfix and Python load LMDB. That is too little for taking over every `fcntl` of every program.

A read-only descriptor was built too. The script's program then gets `EBADF` at once. But so does one that locks a single byte, which works today, so it was not kept.

### `lmdb-features/other-user-blocks-writer`

A reader that cannot write cannot make its snapshots known, so it keeps writers out. To let go between transactions is to open the database for each. A program that did so on the drop-in took 15 ms a transaction, on a busy machine.
It would also fail for as long as the writer stayed, and after a `chroot` even with no writer. That moves the stop to the reader, so it was not built into the drop-in.

A model that checked the changed tests found that passing LMDB's own format to the real library let `MDB_INVALID` through for a file that this library cannot read, on which programs delete it. That ends the program again (`DropIn.AProgramNeverGetsTheChanceToDeleteAFileInLmdbsFormat`).

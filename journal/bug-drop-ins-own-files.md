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

## Still open

- **`drop-in/real-lmdb-calls-a-wharf-file-invalid`.** LMDB wants its magic number at offset 16, where format 2 has the segment size. It opens `lock.mdb` first, and making that a looping link
  does change its error to `ELOOP`. But then `cp db/*` fails, so does the way back in the same folder, and `MDB_NOLOCK` is not helped.
- **`admitted/drop-in-file-lock-hangs`.** A lock on the whole data file meets Wharf's own, and any other descriptor breaks the programs that compare inodes ([lmdb-behaviour.md](lmdb-behaviour.md#the-descriptor)).
- **`lmdb-features/other-user-blocks-writer`.** A reader that cannot write cannot make its snapshots known, so it keeps writers out. If the drop-in let go between transactions,
  that reader would fail for as long as the writer stayed, and could not come back after a `chroot`. It was not built.

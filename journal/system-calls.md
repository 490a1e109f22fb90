# Each system call against its manual page

A model that wrote none of the code read every call in `src/`, `bindings/` and the command against man-pages 6.03, and
against the kernel's source where the manual says too little. The tests are in `tests/platform/`, and each failed before
its fix. They ran on tmpfs, on Linux 7.3. Wharf does not use `O_DIRECT`, `msync` or asynchronous I/O.

## The calls

Numbers refer to the mismatches below.

| call | the manual allows | Wharf | |
|---|---|---|---|
| `open` | `EINTR`; descriptors 0 to 2; `EWOULDBLOCK` under a lease; a name ends at a zero byte; rights and path are checked each time | retries; moves the descriptor above 2; follows no link; takes only regular files | 1, 3, 4, 9 |
| `close` | an error, which must not be retried; locks last until the last copy is closed | ignores the error, since what matters was synced; unlocks first | 6 |
| `pread`, `pwrite` | short counts, `EINTR`, `SIGXFSZ`; no atomicity | loops; checks the size limit first | 2 |
| `fdatasync` | a failure is reported once to each description; `ENOSPC`; `EINVAL` where there is no sync | each writer has its own description or its own count of failures; any error after ordering is `outcome_unknown` | |
| `fsync` of a directory | it needs the right to read that; `EINVAL` | done at creation, before a session's first commit, and after a rename | 4 |
| `sync_file_range` | no durability; waiting uses up a failure; a length of 0 means to the end | only a hint; waits through a description that is not synced; never passes 0 | |
| `fallocate` | `EOPNOTSUPP`, `EINTR`; it may stop half-way | appends zeros instead; blocks signals; allocates a claimed segment again | |
| punching a hole | the same | relies on neither the space nor the zeros | |
| `ftruncate` | `EINTR`, `SIGXFSZ`; the size lasts once synced | retries; checks the limit; syncs where it relies on it | |
| `rename`, `unlink` | they last once the directory is synced; `rename` replaces its target | syncs the file, renames, syncs the directory; tolerates a leftover | |
| `fstat`, `fstatfs` | an inode number is unique only on its device | compares files; refuses network file systems | 5, 10 |
| `fchown`, `fchmod` | `EPERM` | copies what it may, and gives no group more than it had | 7 |
| `F_OFD_SETLK`, `F_OFD_GETLK` | `EAGAIN` or `EACCES`; `ENOLCK`; a length of 0 means to the end; children inherit them | never waits; any other error is `io` | 6 |
| `mmap`, `madvise` | `SIGBUS` past the end, on a failed read, or in a hole on a full disk; `ENOMEM` | guards read-only mappings, and reads again with `pread`; allocates `-shm` first; keeps mappings from children | 11 |
| `sigaction`, `pthread_sigmask` | flags and masks; a blocked fault kills | passes on every `SIGBUS` that is not its own | 8 |
| `futex`, `nanosleep` | early returns | every wait has a timeout and rechecks; a short sleep only weakens pacing | |
| `clock_gettime` | each time namespace has its own offset | compares processes' readings only for statistics and one hint | |
| `pthread_atfork` | `vfork`, `posix_spawn` and `_Fork` run no handlers | closes its descriptors in the child, and on exec | 6 |
| `pthread_create`, `getentropy`, `memfd_create` | failure | `io`; committers do the work of a thread that did not start | |
| the command's streams | `EINTR`, `EPIPE`, `SIGXFSZ`, late errors | ignores the signals; checks each write, and the last flush | |
| the drop-in's `write`, `O_TMPFILE`, `MAP_FIXED` | short counts; `EOPNOTSUPP` | loops; falls back to the temporary folder | |

## Mismatches

| | what went wrong | fix |
|---|---|---|
| 1 | A path with a zero byte opened the database at the shorter name. If there was none, all four names meant one file, which was left there unusable. Only C++ callers could pass one | it is refused |
| 2 | **A database that would not open.** We had assumed that a killed write stops at a sector boundary. Linux keeps what it has copied when the *source* runs into a page that is not mapped in: we saw a write stop after 16 bytes. When the simulator cut writes at any byte, page 1 was left torn in 2 of 7,831 seeds, and in a scenario snapshots expired for no cause. No real kill was seen to do it | buffers are aligned to a sector, and a small write is copied into one page. The simulator requires the alignment |
| 3 | Checkpoints opened the main file again. So they failed for good after `setuid`, or if a directory took a renamed file's name, and commits would have stopped at the log's cap | they then share the handle's description, and a count passes its failed syncs on |
| 4 | The first commit of a session opened the directory by its path. It failed after a `chroot`, and synced the wrong directory if another had taken the name | the whole file system is then synced |
| 5 | A file with the same inode number on another device, as in a snapshot, passed for the main file and was written | the device counts too |
| 6 | A closed handle's locks stayed with a child that had yet to exec, so a restore was refused as `busy` | unlock, then close |
| 7 | Salvage failed on a write-protected file, whose mode it copied to its output | the owner of a new file can always write it |
| 8 | An earlier `SIGBUS` handler lost its mask and `SA_RESETHAND`, so a crash reporter would loop for ever. An ignored `SIGBUS` removed the guard. So did `BUS_MCEERR_AO`, which was swallowed. Background threads blocked `SIGSYS` and `SIGTRAP` | each does what it would without Wharf |
| 9 | Another program's lease, as file servers take, was an I/O error | `busy` |
| 10 | Lustre, GPFS, GFS2, BeeGFS and OpenAFS were not refused | they are |
| 11 | A mapping that did not fit gave no advice | it names the limit |

## Left as they are

All were found by reading, and none was reproduced.

- **A failed write-back of `-shm`.** Linux marks the page clean, and may evict it and read its older bytes back. That would
  turn shared state back in time, with no error, and could serve a stale page. It takes a failing disk and memory pressure
  together. Only keeping that file in memory would rule it out.
- **Space shared by a reflinked copy** is not reserved by `fallocate`. On a full disk a flush can then give `outcome_unknown`.
- **`pthread_cancel`** of a thread inside Wharf may abort the process. A child made without `fork` must only exec or `_exit`.
- **A side file has mode 0600 for an instant.** Another user who opens just then, or after its creator died there, gets `read_only`.
- **Salvage and `mdb_env_copy` look for their target and then rename**, so they replace a file that appears in between.
- **The drop-in's scratch file** can raise `SIGXFSZ` under a file-size limit.
- **A backup to a device or to standard output** is not synced. Compaction counts a hole as given back even if punching failed.

## Where the simulator was kinder than Linux

It now does each of these. Only the first found a fault in the engine.

- A write stops at any byte, unless its source is aligned.
- Waiting for write-back uses up a failure. A checkpointer that waited through its own description had passed 2,428 seeds,
  and now fails 40 of 2,205.
- A sync that reports an earlier failure may flush nothing, and may say `ENOSPC`.
- An allocation or a hole can be left half done. An unlink can fail, and a power cut can undo it.
- `fstat`, `mmap`, the lock calls and starting a thread can fail.
- A page of a read-only mapping can turn to zeros for good.
- Sleeps end early, and processes' clocks differ.

It is still kinder in three ways. A dead process's locks all go at once, a reader never sees a page's sector half copied by a
live writer, and the write-back of `-shm` and `-old` never fails.

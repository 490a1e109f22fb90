# Shared memory that is a file

**The problem.** The engine treated `db-shm` as memory, and the manual listed the ways in which it is not. Each was reproduced first.

| event | what happened |
|---|---|
| ext4 on a loop device refuses the write-back of `-shm`, and the kernel then evicts the clean pages | a read gave the row before the last commit, and the next commit **overwrote an acknowledged one** in the log |
| btrfs is full, and a reader begins a transaction, which stores to its slot | `SIGBUS` |
| `-shm` is cut short | `SIGBUS`; or, if it grew again, waits until the timeout |
| a thread that blocks all signals reads a log that was cut short | killed, in spite of our handler |
| the same failed write-back, of `-retained` | `snapshot_expired`. Its records carry checksums and the range of snapshots that they serve, so nothing was changed |

## Removing the hazard

| option | verdict |
|---|---|
| `/dev/shm`, System V memory or a `memfd` | Containers that share only the directory cannot reach the first two. A `memfd` must be handed over by a running member, so a paused one would block every opener. SQLite keeps its index in a file beside the database for the first reason. |
| Memory if all can reach it, and else the file | The first opener cannot know who will come, and the state cannot be moved under a paused process. |
| `mlock` in each process, so that no page is evicted | The index alone is 16 MiB, and the usual limit is 8 MiB. Locking 18 MiB took 4.4 ms, at each open. It does nothing for a full disk or a cut. |
| Pin the pages by splicing them into a pipe or a socket | It would evade that limit, which a library should not do. Not tried. |
| Stamp each page of the state, and compare with a summary | If all pages go back together they agree. Only the kernel knows. |
| **On btrfs, mark the file as overwritten in place** | Kept. With it a full btrfs served reads; without it the first store faulted. It needs a kernel that honours the mark for mappings, and a snapshot or reflink undoes it for each block once. |

So the file stays, and the rest is detection.

## Detecting it

- **A fault** replaces the whole mapping with private zeros. To the others that is a pause at that instruction, which the protocol
  already survives. Replacing one page would let later stores through without the one that failed. An exception from the handler would
  have to cross destructors. We had earlier rejected zeros as "two histories": that holds only if the process then writes or answers.
- **A cut** also drops private copies of the file's pages. A canary in such a copy shows it with one load, even after `cp` has refilled the file.
- **An overwrite** changes the session's salt, at the start of the file.
- **A failed write-back** is noted by the kernel before the page can be evicted. `sync_file_range` past the end of the file fetches the note
  and waits for nothing: 0.43 µs. Each write to the log or the main file asks first, so the files are safe. Reads ask once in each
  tick of the coarse clock, *after* reading, so a pause changes nothing.
- **A newcomer** is not told of a failure that someone has heard already. So whoever hears one erases the session from the header, and a newcomer checks
  that the log holds nothing past the shared head.

| one process on tmpfs, best of many runs | without the checks | with |
|---|---|---|
| snapshot and get, cached | 216 to 218 ns | 222 to 231 ns |
| the same, first after another's commit | 218 to 221 ns | 235 to 240 ns |
| a commit, with no disk to wait for | 3.7 µs | 4.2 µs |

Those are all the checks together. Asking at every get would triple its cost.

**What the tests found.** `tests/platform/shared_memory_test.cpp` does six kinds of harm at each named step. A close that ran on zeros
wrote a closed mark with a wrong floor, after which the database was refused. A garbage count of slots walked off the end of the mapping.
The simulator cannot do this: its processes share the file's own bytes, so one cannot lose its mapping alone.

## What is left, and why

| case | why no engine with shared memory in a file does better |
|---|---|
| A write-back fails, the page is evicted and it is read again, all within one tick (1 to 10 ms). A read may then be stale | Linux tells of the failure only through a system call, and of the eviction not at all |
| On an overlay the window is a second, and covers commits too | The cheap call does not reach the file beneath; we saw it return success. A sync of a clean page does, but took 89 µs on a fast disk, so it was made once a second. That lost a commit, and it is now made at every check ([side-files.md](side-files.md#overlays)) |
| Only some pages go back, not the head's; another program's `fsync` hears of it first; and a newcomer reads before any member does anything | The kernel has then told everyone whom it will tell |
| Other bytes are written into the middle of `-shm`, or an older copy of the same session's is written over it with no cut | That is the same as a stray store by a member. Members that are trusted to write the state can write anything |
| A thread blocks `SIGBUS` and faults within a tick of its last call | Only a system call shows the mask |
| Strict overcommit or a limit on data refuses the zeros | The fault then ends the process, as before |
| A commit on a full disk whose log has been reflinked gives `outcome_unknown` | Any process may share the blocks between our reserving and our writing them. The answer is true, and nothing is lost |

## ThreadSanitizer and the swap to zeros

The sanitizer takes `mmap` for a plain store to the whole range. So four of the six mishap tests reported a race between the handler's swap and
another thread's atomic access, though the kernel swaps a mapping in one step. We guessed that a suppression of that function would do (12c30da).
The same number still failed, since the sanitizer often cannot restore the handler's stack, and then nothing matches. The handler and the test now
make the system call directly, and nothing is suppressed.

## The other caveats

- **A reader that cannot write, after a failed sync,** saw commits that were only in the page cache, and could vanish after it had served
  them. Its own sync says nothing, since the failure was reported already. It now compares the unproven tail with a direct read.
- **A child of `_Fork` or `clone`** runs no handlers, so it took its parent's handles for its own and crashed. Forks are now counted in a page
  that the kernel wipes in any child. Such a child still holds its parent's descriptors, so until it execs or ends, a dead parent looks paused.
- **`pthread_cancel`** unwound from inside system calls, and our handlers swallowed it, which aborts. Cancellation is now held off around
  each system call, and passes through a transaction's body as an exception does.

# The shared state is real memory

This replaces the decision in [shared-memory-in-a-file.md](shared-memory-in-a-file.md).

## The problem

The shared state was a mapped file, `db-shm`. A file can be cut short, overwritten by an older copy, or lose a write-back and come back old. Each case had got a check, until a
cached get made five system calls, a joiner read the whole log, and a read on an overlay waited for the disk. Seven known issues were left, and two of them lost a commit or served a stale row.

## Options

A study by a model tried these on commit 005f3f0, on four busy cores.

| option | result |
|---|---|
| A file, with `mlock` | As many faults during write-back (5,121 against 5,125). Copies and cuts remain |
| System V memory | Another IPC namespace cannot reach it |
| `/dev/shm`, with a hand-over between containers | It cannot be sealed, leaks after a crash, and meets Docker's 64 MB. It would spare other users the wait for paused members |
| **A sealed memfd, handed over** | Chosen |

| in that study | a file | a memfd |
|---|--:|--:|
| cached snapshot and get, µs | 2.4 to 3.7 | 0.29 to 0.34 |
| the same on an overlay | 135 to 483 | 0.28 to 0.48 |
| join, get and close beside 20 MB of log, ms | 5.6 to 9.7 | 1.1 to 3.4 |

Sending a descriptor of the main file as proof of rights failed in four ways. Whoever listens under the name can write through it. Closing it drops the program's own locks. It keeps a
dead newcomer's locks alive while it is queued. And an `O_PATH` one needs no rights. So both sides prove themselves by exclusive byte locks.

## What the prototype got wrong

- **A newcomer that slept could bring an ended session back.** With a file, the next first opener wiped the header that the sleeper would read again. Nobody wipes a memfd.
  No order of locks cures that, since a later session may have come and gone. Keeping the session's number in the note would let a failed write-back decide. So a first opener
  takes each sleeper's memory through `/proc`, and marks it ended. Each of the three planted bugs for this is caught at the first seed.
- **One lock for members and newcomers alike** let a raw child's copy of a dead member's lock keep every first opener out. They now have separate ranges.
- **The answering thread ended with the main thread,** which left a program that goes on in other threads unreachable, even through `/proc/PID`. It now ends when only
  Wharf's threads are left. The tender joins it first, so exit handlers never run on its table of descriptors.
- **The door was bound under a temporary name,** which a kill could leave. It now has a short name, is bound directly, and a lost race is mended a second later.
- **The overlay's mark was in the socket's time and mode.** It is in the note, where a handle with no socket can write it too.
- **The note was written after *durable* was raised.** The flusher now writes it before.

Fault scripts found two more in the first version that landed. A worker that was forked after a `chroot` could not name the door, so with no `/proc` a bare thread now does that from inside the directory.
And a root without `CAP_FOWNER` gave the door away before it had set its mode.

The first planted bugs for giving staging buffers back survived. The simulated discard zeroed only ranges with disk space, and memory has none, so the simulator had tested nothing there.

## What it costs

- While every member is paused, another user or container gets `busy`.
- A process has one more thread for each database, and a handle has more descriptors, and five locks in place of three. Each lock call walks all of a file's locks, so opening 128 handles in one process
  beside 1,150 others took 1.2 s against 0.6 s for 0.2.4, in single runs on a busy machine. With a thread for each handle, as at first, that took 4 to 8 s.
- Another program can no longer take a shared lock on the whole main file while it is open.
- Tools that cannot copy a socket report an error for the directory.

## What stays

Snapshots by byte lock were for btrfs, where a store to a mapped file waits. Only the simulator uses them now. They stay for readers who may not write the memory.

A handle with no answering thread, on an overlay, checks its descriptor at each snapshot. Nothing else keeps its locks if the program closes them, and a later session cannot reach it.

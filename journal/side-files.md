# Side files: where they are, who can read them, and how they go

**The problem.** Trials in containers and with several users lost or leaked rows under default settings. A container that mounted only
the main file lost every commit. `/proc/PID/root/PATH` opened the host's database. A cleaner of old files deleted a busy database. A
stranger's empty file became the log. Several more came from the trash, which was itself a fix ([open-and-close.md](open-and-close.md)).
Each was a script that failed before the change below and passes after it.

## Removing them

The trash existed so that no opener waits for a closer that is paused between two unlinks. It made a world-writable directory at each
last close, in which a stranger could block the owner's opens. It needed room on a full disk, and Landlock forbade its renames.

Now a remover locks each file exclusively, checks its name, and unlinks it, which is the option that we first rejected. Openers
wait for those few calls, as they already did for a first opener's recovery. A first opener that clears a name locks one byte of
the same range, so one rule covers both, and setting a log aside no longer needs `RENAME_NOREPLACE`. The trash's 117 lines went, with the
retry of a removal that was called off. The lock also makes a late truncate impossible, so a file that cannot be unlinked, as in a sticky
directory, is now emptied.

| making the removal durable | verdict |
|---|---|
| Only after a `compact`, by a flag in `-shm` | Not built. A crash between the compaction and the close loses the flag |
| **Whenever a log that was not empty goes** | Chosen. It is the fifth sync of a `wharf put`: 0.5 ms of 12 on ext4, on a busy machine. Readers sync nothing |

The log is named `-wal`, since logrotate's usual `*log` took `-log`. The guess about whether a `-old` was an earlier release's is gone,
because it deleted a user's LMDB file.

## Paths

We used to resolve a path to text, and reopen by that. But the text of a link in `/proc` is not where it leads. Now the kernel opens
the directory, and every later call is relative to that descriptor. Only a link in the last place is followed by hand, to find the
directory that holds the file. If that link is in `/proc`, its text must lead to the same inode, or the path is refused.

It costs one descriptor for each handle. A renamed directory and a `chroot` then work with no special case, and no longer cost a `syncfs`.

A main file that is mounted on its own is treated as a file without write access, so no new kind of handle was needed. The test is
`STATX_ATTR_MOUNT_ROOT`. Comparing devices would miss a bind mount within one file system.

## Who can read them

Copying the main file's rights is not enough, since the side file may be another user's. There are two questions:

- **May a file that was found be used?** Only if its owner provably can read the main file. Even root must not adopt a stranger's file, since
  the stranger may hold it open. Otherwise it is replaced, and if that is not permitted, writing is refused. A log that recovery needs is kept.
- **Is it still private?** A commit asks when the main file's owner or mode has changed, which it learns from a `statx` that it made anyway,
  and every 100 ms for the sake of access lists. If the answer is no and it cannot narrow the file, it is refused.

Whether a user is in a group cannot be asked without the name service, which a library should not load. But only a member can give a file that group, so
the file's group is the evidence. The exception is a setgid directory that all may write, where it counts only for a session that is already running.
The price: side files of a user other than root who gets in only by `CAP_DAC_OVERRIDE` prove nothing, so others' commits are refused beside them.

In a user namespace every unmapped id shows as 65534, and we gave the side files to the container's own `nogroup`. Such an id is now left out of
the list, unless the namespace maps every id. So teammates cannot open the database while that container has it, which is safe.

## Times

Commits write to the log, and to `-shm` through a mapping, so two of the three files looked unused. The LMDB drop-in set the time at each
commit. The engine now does it in one commit of each 100 ms, in whichever process, and only if the time is older than that. Setting it takes the inode's lock, which a
checkpoint's write may hold, but then the time is fresh already.

## Overlays

An overlay passes on no cheap call that reports a failed write-back of `-shm`, so we asked by a sync once a second
([shared-memory-in-a-file.md](shared-memory-in-a-file.md)). A failure within that second lost an acknowledged commit.

| option | verdict |
|---|---|
| Lock the pages in memory | Not built. A container's usual limit is 8 MB or less |
| Sync only after this process has had a page fault | Not built. A flusher may act on what another process read from an old page |
| **Sync wherever ext4 asks: before each change to a file, and for reads every 10 ms** | Chosen |

One Python process on each, taking turns, median of nine rounds on a busy machine:

| µs | ext4 | overlay on it |
|---|--:|--:|
| a durable commit | 230 | 387 |
| a snapshot and a get | 0.49 | 0.52 |

So commits are slower on an overlay than on a volume. The sync is made once for each flush, so writers share it.

An overlay's mappings do not keep its locks alive either, so a program that closed its descriptors read on in a session that had ended.
The same check now looks at the descriptor, and a remover empties `-shm` before it unlinks it, which such a handle sees at once.

## A close that leaves the log

C++ and C report it as an error. Python only warns, and the command keeps its exit status. We first meant to raise there too, but `BusyError` from
the end of a `with` block, or status 4, tells the caller that nothing was committed and to try again.

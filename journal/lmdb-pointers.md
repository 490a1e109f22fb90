# LMDB's pointers, on an engine that overwrites pages

LMDB promises that a returned pointer is good until the transaction ends. That costs it nothing, since a page that a
reader can see is never overwritten. Wharf's checkpoints do overwrite, and a page's current bytes may exist only as a
base plus changes in the log. So the drop-in must return copies, and a scan of 10 GB in one transaction makes 10 GB of
them. No call ever says that the program has finished with one.

## Options

| Option | Verdict |
|---|---|
| Point into a mapping of the main file | Wrong: a checkpoint changes the bytes under the reader |
| Keep only recent copies | Wrong: breaks the promise silently, for the very programs that collect pointers |
| Drop old copies, and read them again from the snapshot on a fault | Needs no disk. But a `SIGSEGV` handler does not serve `write(fd, pointer)`, and userfaultfd serves it only with a privilege. Not built |
| The heap | Right until memory runs out |
| Store through a shared mapping of an unnamed file | Right, and the kernel can evict it |
| Fill anonymous memory, write it to that file, and map the file over it | The same, with no fault for each file page |

The last three were timed in a small program: 512 MiB of 256-byte rows, 16 MiB blocks, ext4, three runs each, on a
32-core guest that had other work. The time ends before any writeback.

| | MB/s |
|---|--:|
| anonymous memory, never moved | 1,641 to 1,682 |
| store through the file's mapping, after `fallocate` | 1,135 to 1,216 |
| write and remap | 262 to 603 |
| write and remap, with `MAP_POPULATE` | 554 to 900 |
| write and remap, with `MADV_HUGEPAGE` | 1,683 to 1,867 |

I expected write-and-remap to win because it avoids file faults. With small pages it was the slowest by far: it pays
for the anonymous faults, a copy and the teardown. It wins only with huge pages, and then matches plain memory. It was
chosen for that, and because a full disk is an error from `write` on every file system. Where huge pages are off, it
runs at about half the speed of the mapping. The first 32 MiB come from the heap, so ordinary transactions open no file.

## The same rows, again and again

Training-data loaders keep one read transaction and cycle over the same rows for days. Under LMDB that uses no space;
here it would fill any disk. So past the first 32 MiB a read transaction keeps a hash table of its copies, and returns
the same one again. The table stops growing at two million rows (64 MiB), and then keeps what it has, because a cyclic
scan larger than a table that evicts would never hit. Past that the file grows with each read. That limit remains.

## Pointers that are used too late

After an unrelated change to the engine's allocations, `postmap -s` printed a heap address in place of its first value.
The value had been read after its transaction's copies were freed. On LMDB that works, since the pointer leads into the
map and Postfix holds a lock of its own. Here it had passed by luck. LMDB promises nothing of the kind, but a drop-in has
to run the programs that exist. So each thread keeps the blocks that its last transaction had in memory, and 256 KiB of
earlier ones. Keeping them with the environment would let one thread free another's.

## Limits on files

One growing file passed `ulimit -f`, and `SIGXFSZ` killed a program that only read. Now each 16 MiB block has a file of
its own, and a block that no file can take stays in memory.

## Under a memory limit, and past two million rows

A reader in a container of 128 MB with a read-only root was killed in a scan of 300 MB. Copies that no file could take stayed in memory, up to a quarter of the *machine's*.
That is now a quarter of the control group's, for the whole process, and files on tmpfs count too. The read then fails, and says what to change.

The table of remembered copies stopped at 64 MiB, so each further scan of 3 million rows added about 60 MiB of files. Past 16 MiB the table is now an unnamed file itself, and has no limit.

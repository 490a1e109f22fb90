# Loads and large values, written once

[checkpoints.md](../docs/internals/checkpoints.md#pages-that-are-written-once) describes the result.

## The problem

A loaded page went into both copies of the log, in blocks that had first been zeroed, and a checkpoint then wrote it again. The gateway's 40 GB took 203 s to load.

## Options

Only the last was built.

| option | |
|---|---|
| lend blocks to the loader, and log an entry that adopts each page ([the first design](format-2.md#pages-that-bypass-the-log)) | It needs loans in the root, a new kind of entry and a second image in a line. Recovery, salvage, standbys and the room rule would all have to learn them |
| one extent and one checksum for each large value | The same, and it does nothing for small rows |
| **the loader makes an ordinary piece** | The fence already covers paused and killed writers, and the room rule a full disk. The format stays as it is. It pays only from about 1 MiB |

Reused pages were the hard part. The log may have older changes to them, a snapshot or a salvage may need them, and caches have them. Waiting until the horizon has passed the loan settles the first two with one rule.
One shared position settles the caches. It empties every cache at each piece that replaces pages, and what that costs busy readers was not measured.

A database with standbys or an archive still logs everything. Shipping images beside commits would need a second stream, and a second rule for what a quorum has.

## Figures

`wharf-bench load --gb 0.6`, in MB/s with the close, on a busy machine whose disk others shared. Each is one run, and this change is the only difference.

| | 0.4.0 | placed | LMDB |
|---|--:|--:|--:|
| sorted rows of 200 bytes | 55 | 372 | 362 |
| sorted values of 1 MB | 45 | 561 | 247 |
| random values of 100 KB, 2 MB to a commit | 58 | 113 | 190 |

On an idle guest, three runs of 0.4 to 0.6 GB in turn with LMDB gave these. The gateway's 40 GB had not loaded when its one run was ended after 65 s.

| | Wharf | LMDB |
|---|---|---|
| sorted rows of 200 bytes | 729; 497; 616 | 482; 436; 505 |
| sorted values of 1 MB | 809; 936; 882 | 683; 750; 778 |
| random values of 100 KB, 2 MB to a commit | 236; 285; 312 | 472; 488; 603 |

Reading large values still takes 2.6 to 4.5 times LMDB's time. In a profile, two copies and the checksum of each page are most of the engine's share. Nothing was tried.

Power was cut 126 times on ext4 and XFS, during reloads of 20 MB and overwrites of 6 MB. Everything that was acknowledged was there, `check` passed each time, and the file ended at 56 MB.

## What went wrong

- **Once in the log, always in the log.** A placer made a checkpoint only if the backlog was smaller than the pages in hand. Each refusal lengthened the backlog, so a reload never qualified. It now counts what it has had to log.
- **A lone loader gave way to itself.** A chunk took any record for another's commit, a root's too. It now goes by commit numbers.
- **A load of two tables could leave a tree with unwritten pages.** The tables share one queue, so the second may hold pages that the first could not place. The first was recorded as a tree before those were logged,
  and after a crash the cleanup followed their old contents. All tables are now stored before any is recorded.
- **A thread for every piece made a test unsteady.** A process that dies just after starting its sixth thread keeps its locks for about 75 ms after `waitpid`, as a plain C program shows. Small pieces now get no thread.

## Shapes that are still slow

This is the state in 0.5.0. [shapes-of-work.md](shapes-of-work.md) has what came next.

These are Wharf's times over LMDB's on tmpfs, each the best of up to three on a busy machine. The second column has the release's other changes too.

| | 0.4.0 | now | where the time goes |
|---|--:|--:|---|
| overwriting 40 KB; 400 KB | 21; 18 | 18; 19 | Two thirds is the kernel's, for two copies of the log and their zeros. They are too small to place |
| overwriting 4 MB; 40 MB | 13; 3.5 | 5.4; 1.7 | Copies, and a checkpoint before each reuse |
| rewriting; erasing while scanning | 13; 7.1 | 13; 6.0 | Several passes over the write set, the layer and the drain |
| one-row range erases | 8.2 | 4.2 | The drain now joins neighbouring ranges. By itself that took 510 ms to 263 |
| sorted appends of 500; 5,000; 50,000 | 3.0; 5.6; 4.0 | 3.0; 4.2; 3.7 | The drain copies each row into the table. Grafting the layer's leaves was not tried |
| `last()` then put; random inserts | 6.8; 5.2 | 5.5; 4.6 | Not profiled |
| the drop-in's scan; its `mdb_stat` | 20; 52 | 17; 27 | It copies and remembers each row, and no tree keeps a count |

## Other limits of size

| | |
|---|---|
| taking a queue's first row with a new cursor each time | From 134 times a plain walk to 1, by sharing the empty stretch between cursors |
| a watcher of 3,000,000 rows, beside other commits | From about 10 s behind to under 0.01 s. It lists the leaves again only when a branch changes |
| a bulk load of 3,000 tables | From 90 MB of memory to 76 |
| 100,000 scattered puts in one transaction, on a cold 4 GB | 3.1, 3.3 and 3.4 s on the busy machine, against a target of 3. Of that, 2.2 s is the processor's |
| scattered overwrites of 4 GB under a cap of 1 GB | They still fall, from 38,000 to 27,000 rows a second in one run of 50 s. A row's reads double meanwhile, from 3.9 to 7.9 KB. Nothing was tried |
| a closed database of one row takes 1.27 MB | Not tried. Most of that is the spare, which lets it open on a full disk |
| a handle maps 18 GB of address space | Not tried. The staging buffers would have to be mapped as they grow |
| a read-only open on an overlay copies the file up | Not tried |

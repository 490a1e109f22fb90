# Clearing what was erased

## The problem

A user erased 1,000 rows, took a backup, compacted and closed. A search of the bytes still found erased values in the backup
and in the main file. Edits leave dead bytes alone so that few words are logged, freed pages are not written, and compaction
moved pages with their dead bytes.

## When to clear

The gateway on 0.05 GB with 6 processes and 32 deferred commits each, for 6 s. Three alternating runs, on a 32-core guest
under a load of about 20, so the CPU figures show only that there is no large difference.

| | log bytes for each commit | CPU, µs for each commit |
|---|--:|--:|
| **clear in backups and compaction**: the commit path is unchanged | 542 to 546 | 21.2 to 23.0 |
| zero cells and slots at each removal, split and merge | 565 to 568 | 21.2 to 22.5 |

The guess was that clearing at each edit would cost far more than 4%. But that trial does only half the job. It leaves freed
pages alone, and zeroing them would end the bound on the pages that an erase edits: freeing a 1 GB value would write 1 GB.
It does nothing for files that earlier releases wrote. So backups and compaction would need to clear in any case, and then
the 4% buys nothing that is promised.

The cost falls on the operations. The database from those runs was 229 MB, and in the page cache:

| unpaced, median of 3 | before | after |
|---|--:|--:|
| a backup to `/dev/null` | 0.060 s | 0.079 s |
| `compact`, with nothing to move | 0.007 s | 0.99 s; 4.1 s at the default rate (one run) |
| `compact` again (one run) | | 0.10 s |

## Backups

A backup clears its copy of each node. A large value's pages have no header and can look like nodes, so it first walks
the branches to learn which pages are nodes.

An increment names the checksums of the pages that it leaves out, and clearing changes those. An increment on a base from an
earlier release would have been written without complaint, and refused at the restore.

| option | why not |
|---|---|
| store every node that has remains in every increment | after long use that is nearly all of them |
| put 8 bytes in the free space that keep the CRC the same | they are a linear function of what was erased, and equal it if that was 8 bytes |
| have `restore` accept either checksum | it cannot tell nodes from values, and earlier releases could not restore such a chain |
| **make `next_since` odd** | chosen: the one thing that an increment learns from its base now says which kind that is |

What is lost: an earlier release cannot add an increment to a new chain.

The random test found a leak that reading had not. A large transaction's committer merges it into the tables before it
returns, but waits only for its own commit to be durable. So the next durable snapshot still held the erased rows, hidden
under the layer. A backup now waits for that work, and does it if the committer has died and the handle may write.

`wharf backup` opens read-only, so a table whose dropper was killed still reached it. A read-only handle now opens a writer on the side
for that work. Blanking the rows in the copy, or cleaning up in private memory, would also serve a user who may not write. Neither was built: a mistake
in the first blanks live rows, and the second takes as much memory as the transaction, and makes the next increment a full one.

### Separators

Erased keys lived on in the branches. Renewing a separator when its key is erased would put two more leaves and a branch into those commits, and do
nothing for existing files. So a backup replaces stale separators in its copy. The shortest start of the key above that exceeds the old separator is
never longer than that. It can lack the branch's prefix only in the last place, and there one is made from the key below. So the branch always fits.

The copy of a branch then depends on the leaves below it. An increment stores it if any of those has changed, and the backup reads each leaf a second
time, out of turn. That cost was not measured on a database larger than memory.

### What a backup replaces

An increment knows only the position at which it starts. Recording the chain's start in each backup would need a new option in every API, and would
not serve `--since-position`. Refusing every earlier backup would stop weekday names in their second week. So the backup reads the headers in the
target's directory, and goes ahead if the others reach its base.

We took the rule that a backup during a bulk load makes the next increment full for a leftover of format 1, and removed it. A test failed at once: pages that
a load has logged are in no backup until it commits, and by then they are old.

### A file in LMDB's format

Baloo deletes its index after any failed open, so no error code is safe. Converting the file would not help programs that need sorted duplicates, and a
hard link would not survive the removal of its directory. The drop-in [leaves it to the real library](bugs/drop-in-ends-a-program-with-an-lmdb-file.md) instead.

## Compaction

[compaction.md](compaction.md#blocks-in-format-2) has how dead blocks and old versions are cleared.

- Nodes are cleared by key, in short snapshots. Writers can move a page's keys behind the sweep, so it also keeps a bit for each
  node, and ends only when no node is left that it has not seen.
- A separator is part of an erased key unless it is the start of the first key above it. Replacing it needs both neighbouring
  leaves to be touched, since their key ranges change.
- Free pages are zeroed through the log, as an entry with no delta. Punching them would be cheaper, but a late punch cannot be
  fenced, so each run would have to be reserved and waited for as the tail is.

# Matching what LMDB does

Of 11 real programs on the drop-in, four went wrong and one lost its data. Each relied on something that LMDB does and
`lmdb.h` does not promise. The random comparison had stepped around all that was unpromised, so it found none of them.
Now it steps around only what depends on where LMDB's pages split, and half its seeds keep every database in one page.

## Sizes

Knot DNS bounds its journal by `mdb_stat`'s pages, and Knot Resolver its cache by `MDB_MAP_FULL`. With neither, both grew
without limit.

| Count | Verdict |
|---|---|
| Wharf's own pages | A transaction has none until it commits, and the file can be larger than LMDB's, so a program that fits there would fail |
| The rows, walked at each check | A walk for each put |
| The rows as if packed into full LMDB pages, kept as a running sum | Never more than LMDB's, so no new failures. Each put must look up the old size |

With the last, Knot keeps 41 changesets in 496 KiB on both libraries, and the resolver's 2 MB cache holds 8,300 entries
against LMDB's 7,341. I first let a process take over another's larger map silently. python3-lmdb's tests expect
`MDB_MAP_RESIZED`, so it is returned.

## Cursors

LMDB's cursor is an index into a page, which each put and delete adjusts. A key alone cannot stand for that: after
deleting `k` and putting `k~`, LMDB is already on the old neighbour. Finding the neighbour at each delete would walk over
all the rows deleted so far when a loop runs backwards, so it is found only when a move or a new row needs it.

## The descriptor

| `mdb_env_get_fd` gives | Breaks |
|---|---|
| the data file | Postfix, whose `fcntl` lock on the whole file waits for ever for Wharf's byte locks |
| a lock file | Knot Resolver, which compares its inode with `data.mdb`'s, and Postfix's check of the time |

Locks belong to an inode, so no descriptor does both. A program that does its own locking says so with `MDB_NOLOCK`, and
only then gets a stand-in. Its name is one that only Wharf uses, because its time is changed.

Always to give the stand-in was tried later (commit 5aa3b04cf). `admitted/drop-in-file-lock-hangs` then passes, and so did a short run of Knot Resolver's cache.
But `lmdb.answers_as_the_real_library_does` fails, since the descriptor is no longer the data file: any program that looks at its inode or size, or reads it, gets a wrong answer in silence. That is worse than a hang
which shows at the first run, so it was taken out.

## Deleted on purpose

Once the engine refused commits to a deleted file, Knot DNS no longer started: it opens a new environment for its
configuration, and deletes the folder at once. Allowing all such commits would hide an operator's mistake. So only an
environment with no commit yet is taken to be temporary. It moves to a private folder, and does not stay in deleted
files, because a forked child must open the database by name.

## What no engine with checksums and checkpoints can match

- **A write through a read transaction's pointer**, under `MDB_WRITEMAP`. On LMDB it changes the file under every other
  reader, outside any transaction. There is no call at which to commit it, so the drop-in stops the program.
- **A pointer used long after its transaction.** On LMDB it works until a writer reuses the page. A copy that is never
  freed is a leak, and no call says when the program has finished with it. See [lmdb-pointers.md](lmdb-pointers.md).
- **Answers that depend on LMDB's page boundaries**, short of building its tree.
- **The real library deleting a Wharf file**, which happens in code that is not ours.

## A wrong guess

LMDB keeps one write transaction object for each environment, so I expected an abort after a commit to be harmless, and
built support for it. The comparison crashed on the real library: 0.9.24 frees the object. I took the support out.

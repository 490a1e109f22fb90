# SQL on rows: the foundation

SQL through the VFS has one writer at a time. A study measured 2,320 to 2,630 commits/s there, against about 100,000 for
Wharf's own calls. It weighed four designs. Shared flushes in the VFS made 6,350 to 7,790/s, but showed a commit before it was
durable. Optimistic pages and virtual tables were not built, since a VFS sees no statements to run again, and virtual tables have
no triggers or migrations. Answering SQLite's b-tree calls from rows made 55,600 to 95,800/s in a prototype. That prototype
reached into the engine's private members, refused 1.6% of an independent application's transactions, and reused
AUTOINCREMENT ids. This entry is about rebuilding it with correctness first.

## Decisions

| question | the prototype | chosen, and why |
|---|---|---|
| How to divert calls | Nine regular expressions on the amalgamation, with the shim appended | Compile SQLite's separate files, as Debian does, and rename with `-D`. The shim is then ordinary small files that can be linted, and the exports equal Debian's, internal ones included |
| What SQLite's pager has | A memory database | A file of ours that is never read. Names, URIs, the busy handler and pragmas then need no code |
| Rowids and AUTOINCREMENT | A counter in shared memory, and unvalidated reads of `sqlite_sequence` | SQLite's own logic, validated. It removes the state that reused ids, and ids rise in commit order. The price is that all inserters of a table conflict |
| What a replay must repeat | Every result, and always the rowid and the count of changes | The rowid and the counts only if the program asked. Python always asks |
| Interleaved statements | Not replayed | The log is of calls, so they are |
| `INSERT ... RETURNING` outside `BEGIN` | Optimistic | It takes the turn. It may commit inside `sqlite3_reset`, whose result programs ignore, after its id was shown |
| A query that outlives its commit | It went on in a newer snapshot | It keeps exactly that commit's view, or fails |
| A unique index's key | SQLite's count of fields, which follows `NOT NULL` | The count is stored, and a key with a null has all fields. Encoding all fields always would need no count, but SQLite does not tell such an index from a table `WITHOUT ROWID` |
| An entry's record | Stored beside its key | Left out whenever decoding the key gives the same bytes. Comparing them on each write makes it safe by construction |
| `NOCASE` | Folded every byte | SQLite stops comparing at a zero byte, so the key does too |
| The busy timeout of an optimistic commit | The handle's 30 s | `commit_deferred` under the timeout, then `wait` without it. One interruptible `commit` would turn a slow flush into an unknown outcome |

## Where it stands

The independent application, with 48 processes under kills and pauses, got only right answers. These are single runs of 4 s in
memory, on 32 cores at a load average of 140, so only the refusals mean much. With no claims yet they are six times the prototype's.

| its transactions begin | commits/s | refused |
|---|--:|--:|
| as it chooses | 1,607 | 9.6% |
| all `IMMEDIATE` | 1,493 | none |
| all plain | 3,602 | 10.0% |

Of SQLite's 1,148 TCL files, CI runs 748. Of those, 73 have failing checks, each under a reason, and every other file is listed with the
reason why it is left out. Those reasons were model-labelled from each file's first failures, and from the names of whole families such as
`wal*`. The new files found two bugs: a backup of temporary tables was called corrupt, and a lone writer's large commit was refused after a
second, since the limit that is meant for another's turn counted its own work. About 70 files that fail allocations ran for up to
15 s each, and none crashed. On SQLite 3.53.7, 440 files failed only for the same reasons as on 3.40.1.

Django 3.2 ran 14,679 tests on files, and the same 88 failed as on SQLite. SQLAlchemy 1.4 passed 14,934, and the one that failed also
fails on SQLite.

## Wrong guesses

- That a virtual table's inner statements could be judged as the program's are. They asked for the turn in the middle of a
  write, and every random seed failed on FTS5 or R-tree.
- That `BEGIN IMMEDIATE` could go by the last setting that its connection had read. It then waited for a turn after another
  connection had stored `many`. It now reads the setting first.
- That a statement which failed as it ran would run again. One that fails as its step prepares it again cannot be prepared in a
  replay at all, and the random test met a needless refusal. A failed prepare also tells the program about the schema, so after one, a
  replay needs the same schema.
- That a rollback ends the view. A virtual table's open blob counts as a query, so the view outlived `INSERT OR ROLLBACK`, and
  the next statement read an old snapshot. Random seed 639 found it.
- That `types.test` crashed since its connection has no databases. That was so too, but first its file was compiled against SQLite's
  unedited header, so the field that we add lay past the end of its structure.
- That SQLite copes with others' schema changes. They failed FTS5's constructor in 15 of 100 crowds. The shim now
  prepares again, and none of 100 failed. Changing the schema from an authorizer did not reproduce it, so only the crowd tests this.

Three further random seeds differed, and [the entry on writers](sql-writers.md) has their cause. The rule for FTS5's cache has a test, but
removing the rule does not fail it, probably since FTS5's other reads conflict first.

## What is still needed

[Writers](sql-writers.md), [cursors](sql-cursors.md), [copies](sql-copies.md) and [large transactions](spilling-transactions.md) have entries of their own.

1. A build with `SQLITE_DEBUG`, and SQLite's tests that fail allocations, run to their ends.
2. Reading part of a large value. A query that needs one small column still reads the whole row.
3. Histories checked against a serial run through power cuts and failovers.
4. The VFS's own items: its fault about causes, and its writes to SQLite's pager.

# SQL on rows: the foundation

SQL through the VFS has one writer at a time. A study measured 2,320 to 2,630 commits/s there, against about 100,000 for
Wharf's own calls. It weighed four designs. Shared flushes in the VFS made 6,350 to 7,790/s, but showed a commit before it was
durable. Optimistic pages and virtual tables were not built, since a VFS sees no statements to run again, and virtual tables have
no triggers or migrations. Answering SQLite's b-tree calls from rows made 55,600 to 95,800/s in a prototype. That prototype
reached into the engine's private members, refused 1.6% of an independent application's transactions, and reused
AUTOINCREMENT ids. This entry is about rebuilding it with correctness first. Nothing has been tuned.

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

Of 523 of SQLite's TCL files that were tried, 437 passed whole. CI runs 419, with a reason for each failing check. The first failures of most others
are about locks, the file's bytes, collations or counts of steps, but they have not all been read. Thirteen did not finish in 12 s.
`types.test` crashed. It calls the b-tree directly with a connection that has no databases, which the shim does not expect.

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
- That SQLite copes with others' schema changes. They failed FTS5's constructor in 15 of 100 crowds. The shim now
  prepares again, and none of 100 failed. Changing the schema from an authorizer did not reproduce it, so only the crowd tests this.

Of about 260 further random seeds, three more differ (131, 251 and 517). In the first, the same rows come in another order under
another plan. The others are refused at commit after an `ANALYZE` in the transaction. The likely cause of all three is that a
replay reads the schema and its statistics again, but that has not been shown. The rule for FTS5's cache has a test, but
removing the rule does not fail it, probably since FTS5's other reads conflict first.

## What is still needed, in the order to build it

1. In the engine, with the simulator: `Transaction::advance`, and becoming exclusive midway. `View::take_turn` now succeeds only
   if nothing has been written or committed since the transaction began. So a schema change late in a transaction is validated
   rather than exclusive, a write under an open query is refused in a crowd, and such a query can fail after its commit.
2. Row and range claims, with a fair line, and one claim for the end of each table, so that a later inserter waits for a running
   earlier one. Until then a transaction that has seen a contended row, or its rowid, is refused at commit. Then let kinds of
   transaction that have deadlocked take turns.
3. Shared flushes: `Sees::ordered` for turns, and `await_durable` in `statements.c` before anything is shown.
4. For `many`: shared counters for rowids, reads that are not noted, and a merge by maximum for `sqlite_sequence`.
5. The rest of SQLite's TCL files, with a reason for each failing check; a build with `SQLITE_DEBUG`; failing allocations.
6. The backup API and `sqlite3_serialize`, by copying rows. `wharf import --rows` and `wharf export`. Refuse a program's collation
   at `CREATE TABLE`, and not at the first insert. Refuse `dbstat` on an attached file, where it now gives no rows.
7. Releases of SQLite after 3.40: `pResultRow`, `sqlite3BtreeIsEmpty`, the integrity check's arguments, and the new configure.
8. Speed: trees kept between transactions, no copies or allocations in cursors, a commit with a limit in place of
   `commit_deferred`, no savepoint at each start, a quick `count(*)`, and buffered blob writes.
9. Spilling large transactions in the engine, for migrations.
10. Histories checked against a serial run through power cuts and failovers; backup, restore, the archive and standbys on such a file.
11. Django's and SQLAlchemy's suites; recipes for Python, Rails and better-sqlite3, with a static library; `scripts/demo --sql`.
12. The VFS's own items: its fault about causes, a setting that fails opens which are not on Wharf, and its writes to SQLite's pager.
13. The independent check, and only then installing it and writing the guide.

# Records

**The problem.** A small service that was moved from SQLite grew from 63 lines to 161, because it had to encode keys, keep indexes, choose ids and expire rows
by hand, and again in each language. SQLite on Wharf spares that, but has one writer at a time.

| question | options | choice |
|---|---|---|
| How a table is declared | structures in each language, or one string | One string, like the inside of `CREATE TABLE`. It costs a parser, and saves a builder API in each language. The same call creates a table and adds to it, so a deploy needs no separate migration |
| How writers learn of a new index | leases on a schema version, or reading the schema in the transaction | Reading it. Serializability then does the rest, and no clock is involved. It costs one cached get for each call |
| Ids | a counter row, blocks for each handle, or the time | The time, in steps of 256 ns, with a read to prove that the id is free. A counter makes every insert conflict. Reserving a block needs a commit of its own, which the body of `update` may not make, and blocks lose the order that `order by id` is used for. Two processes that draw in the same 256 ns conflict once |
| A write that fails half-way | check everything first, or a savepoint | A savepoint, taken only where there is more than one write. Checking first cannot know the engine's limit on keys, which depends on the page size |
| Expiry | sweep inside inserts, or hide and sweep on request | Hide, and sweep on request. Inserts that swept would all conflict on the oldest record |
| SQL | our own planner, or SQLite's virtual tables | Virtual tables. SQLite checks each condition again, so the search only has to be wide enough |

**What the comparison with SQLite found.** The test runs 800 random queries on records and on a real SQLite table. It caught a plain table that claimed a descending order
and walked forward. Two other differences were SQLite 3.40's own: it skips the sort for `where key = cast('7' as int) order by key`, and with any index it drops the
collation of `s = 5 or s = 'a' collate nocase`. The second applies to indexed records too.

**Speed,** in single runs on a busy machine, with the engine at `-O1` and files in memory. The gateway with 8 processes made 48,000 commits/s on records and 59,000 on plain rows.
From Python, with 300,000 records and two indexes:

| seconds | records | SQLite 3.40 |
|---|---|---|
| insert all in one transaction | 3.5 | 2.5 |
| 300,000 gets | 0.73 | 3.2 |
| scan | 0.10 | 0.22 |
| add a column and an index | 0.29 | 0.11 |
| `group by` over all, by `wharf sql` | 0.17 | 0.19 |

The insert's time goes to the engine's write set and read set, which are a red-black tree and a hash table, and hardly any to the encoding.

## Finding a row-valued IN

For `(key, 1) in (select ...)`, SQLite 3.40 hands a virtual table each value as it would a join's, and then checks the row again with the wrong affinity, so `'07'` is not found for 7.
Such a statement must not search a text column by that equality. It is found by looking at the text, which is ugly, so we looked for a way to ask SQLite.

| way | why not |
|---|---|
| `sqlite3_vtab_in`, `sqlite3_vtab_rhs_value` | They answer the same for this and for a join |
| The authorizer's `SQLITE_SELECT`, or `LIST SUBQUERY` in the query plan | They fire for every subquery, or every `IN (select ...)`. Joins on text in those statements would become quadratic |
| The bytecode | It shows the faulty check, but is not a stable interface |
| Setting `omit`, and comparing ourselves | The other side's affinity is not told, and decides whether `'07'` equals 7 |

So the look at the text stayed. It had a hole: SQLite also takes a vertical tab and a byte-order mark for space, and with one of those the row was missed. It also slowed every statement of a script for the sake of one.

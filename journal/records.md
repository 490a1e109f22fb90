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

## A put by a program with no whole definition

Such a program was taken to know every column that the table had when it started. So one that was restarted after a newer program had added a column reset it.

| option | verdict |
|---|---|
| Keep every column that it leaves out | A program that clears a column by leaving it out would silently stop clearing it |
| Store which columns the table began with, and keep the others | Existing tables lack that fact, and a newer program may have made the table |
| Refuse the put if it would change a column that it leaves out | Taken. It never guesses. A column that is added after the program started is still kept, since it cannot know that one |

Such a put now reads the old record if it leaves a column out, and so can conflict.

## Dropping and renaming, standbys and the feed

A trial service could not drop or rename a column, could not start a release with a new column on a standby, and could not read its own records in the feed.

**Clauses, and not calls.** Every program gives its definition at each start. A clause there needs no call in four languages, and no separate step of migration.

**Places are never reused.** Rewriting the rows would take a long time, and the names of indexes hold places. So a dropped column stays as a hole, which only the public `Record` and `Schema` leave out.

**Names are never reused.** Otherwise an older program that restarted would add its old column again, empty, and read nulls where it had stored values. A former name leads to the same column, so a rename
needs no order of deployment. A dropped name is refused. The schema has version 2 only once it has a former name, so other tables still suit older releases.

**On a standby** the handle keeps its definition, and applies it to each stored schema that it meets, since the primary may give the next place to another column. The first write stores it.
An index is not deferred in this way. In an upgrade that starts with the standbys, no program ever starts on a primary, so nobody would build it, and a unique one would silently allow duplicates.

**The feed** has no definitions in it, so `decode` uses the present one. That is right for every row since the table was made, because places never change.
Its first form misread the rows of an earlier table of the same name, where their types happened to fit, and was withdrawn.

| way to tell an earlier table's rows | verdict |
|---|---|
| The schema stores the commit that made it | A transaction does not know its own number, a load brings another database's, and existing tables have none |
| Each event carries its table's id | It changes the feed's format for all, and what 0.8 stored has none |
| Read ahead in the feed for a `create_table`, or a time when the table was left out | Taken. Nothing new is stored. A consumer reads its backlog twice, once for each definition that it meets |

A rename and a drop together took 0.5 ms, with 1,000 records and with 200,000.

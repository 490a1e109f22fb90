# Copying a SQL database to and from rows

The backup API and `sqlite3_serialize` copy pages, so they were refused on rows. Python's and better-sqlite3's backups use them, and
`wharf import --rows` and `wharf export` needed the same work.

| option | verdict |
|---|---|
| Run `VACUUM INTO`, which already converted both ways | It parses each `CREATE` again, so it fails on a `CHECK` or an index that names one of the program's functions, which the command lacks. It also cannot replace a database that others have open |
| Copy into a temporary file of SQLite's own, and hand that to SQLite's backup | It would keep the stepping, but needs the database's size in `/tmp`, and does nothing for a target with rows |
| **Copy tree by tree, through the b-tree calls** | Chosen. One function serves all four directions, needs only the collations, and keeps every rowid. Only the root page in each row of the schema is rewritten |

The first step copies everything. SQLite promises that a finished backup shows the source as it is at the end, and keeps that by
following the source's writes page by page. A snapshot held between steps would break it, and one step keeps it for free. The price is that
an event loop is held for the whole copy, and that a backup which is abandoned after one step has already replaced its target.

The command is linked with the system's SQLite, and the library is optional, so the command loads it by its path. That first needed the
library to bind its own data: with only `-Bsymbolic-functions`, its `sqlite3Config` would have been the system's. `RTLD_DEEPBIND` would
do that too, but the sanitizers refuse it, and it would hide the benchmark's slowed syncs.

An import must never replace a database that somebody has just begun to use. A check before the copy would leave a gap, so the copy
makes it inside its own transaction, when a URI parameter asks.

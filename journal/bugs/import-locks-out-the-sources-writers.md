# Importing a SQLite file that is not in WAL mode locks out its writers

A tester of 0.6.0, which is a model, found this. It is open, and SQLite's own `VACUUM INTO` does the same. Such a file keeps no old pages, so only its read lock keeps a copy whole. These ways round were considered, and none was built:

| Way | Why not |
|---|---|
| Copy in pieces, and start again after each commit, as `sqlite3_backup` does | It never ends beside a steady writer |
| Copy with no lock, and learn from the writers' journals which pages changed | Free pages are reused with no entry there, and a journal can come and go unseen. The copy would be torn |
| Put the source in WAL mode meanwhile | That changes a file which is not ours, and ends its program's atomic commits across attached files |
| Clone the file under the lock | ext4 cannot |

`tests/known_issues/sql/import-locks-out-the-sources-writers.sh` shows it.

# A SQLite without the extension overwrote a database

A tester, which is a model, found this in release 0.6.0. One read beside an old `app.db-wal` cut the file to 8 KiB. A first transaction on an empty file overwrote what Wharf had made of that file meanwhile.

**Cause.** SQLite applies a log or a hot journal before it looks at the header, and does not look again once it holds a lock. Wharf hid such a log and left it there, and ignored SQLite's locks.

**Fix.** Every opener that may write the file, in any binding, renames a `-wal` or `-journal` that starts as SQLite's do, or fails. A creator holds SQLite's lock bytes. Nothing can protect a file that SQLite opens before Wharf has ever opened it under that name.

**Test.** The first two of `sqlite.Neighbours`. They fail on 0.6.0.

**Cost.** Two failed `open` calls for each open, and a lock for each creation.

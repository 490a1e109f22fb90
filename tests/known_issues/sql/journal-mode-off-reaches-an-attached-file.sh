#!/usr/bin/env bash
# A report's main database is in memory, and it attaches app.db, which is on Wharf. It sets journal_mode=OFF. An INSERT then fails half way, and it commits.
# Right: the failed statement leaves no row.
# CONTROL=1 has the main database on Wharf too.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
judge python3 -c '
import os, sqlite3, sys
connection = sqlite3.connect("main.db" if os.environ.get("CONTROL") == "1" else ":memory:", isolation_level=None)
connection.executescript("""attach "app.db" as app; create table app.t(n unique); pragma journal_mode = off; begin; insert into t values(1)""")
try: connection.execute("insert into t values(2), (3), (1)")
except sqlite3.IntegrityError: connection.execute("commit")
rows = [n for n, in sqlite3.connect("app.db").execute("select n from t")]
print("stored:", rows), sys.exit(0 if rows == [1] else 3)'

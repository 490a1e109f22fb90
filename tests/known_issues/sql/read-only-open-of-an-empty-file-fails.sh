#!/usr/bin/env bash
# To SQLite, a file of no bytes is an empty database. Right: a read-only open of one works. CONTROL=1 opens it for writing.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"

: >app.db
judge python3 -c '
import os, sqlite3, sys
mode = "rw" if os.environ.get("CONTROL") else "ro"
try:
    print(sqlite3.connect(f"file:app.db?mode={mode}", uri=True).execute("select count(*) from sqlite_master").fetchone()[0], "tables")
except sqlite3.OperationalError as error:
    print(error)
    sys.exit(3)'

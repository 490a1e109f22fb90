#!/usr/bin/env bash
# A connection whose main database is in memory checkpoints all its files, and copies an attached Wharf file.
# Right: the copy has the row. CONTROL=1 names that file in the pragma.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
judge python3 -c '
import os, shutil, sqlite3, sys
schema = "app." if os.environ.get("CONTROL") == "1" else ""
live = sqlite3.connect(":memory:")
live.executescript(f"attach [app.db] as app; create table app.t as select 7; pragma {schema}wal_checkpoint(truncate)")
shutil.copy("app.db", "copy.db")
try: print("the copy has", sqlite3.connect("copy.db").execute("select * from t").fetchall())
except sqlite3.Error as error: print("the copy gives:", error), sys.exit(3)'

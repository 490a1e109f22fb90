#!/usr/bin/env bash
# A connection whose main database is in memory takes the turn of an attached Wharf file, sets locking_mode=EXCLUSIVE, and rolls back with nothing changed.
# Right: another connection can write. CONTROL=1 changes a row first.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
judge python3 -c '
import os, sqlite3, sys
other = sqlite3.connect("app.db", timeout=0.1)
other.executescript("create table t(n)")
mine = sqlite3.connect(":memory:")
change = "insert into t values(0);" if os.environ.get("CONTROL") == "1" else ""
mine.executescript(f"attach [app.db] as app; begin immediate; {change} pragma locking_mode = exclusive; rollback")
try: other.executescript("insert into t values(1)")
except sqlite3.OperationalError as error: print(error), sys.exit(3)
print("it wrote")'

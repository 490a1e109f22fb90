#!/usr/bin/env bash
# Two connections share the cache of an attached Wharf file. One, whose main database is in memory, sets locking_mode=EXCLUSIVE.
# Right: its later query sees another's commit, or fails. CONTROL=1 gives each its own cache.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
judge python3 -c '
import os, sqlite3, sys
other = sqlite3.connect("app.db")
other.executescript("create table t(n)")
cache = "private" if os.environ.get("CONTROL") == "1" else "shared"
both = [sqlite3.connect(":memory:", uri=True) for _ in range(2)]
for each in both: each.execute("attach ? as app", [f"file:app.db?cache={cache}"])
both[0].executescript("pragma locking_mode = exclusive; select * from t")
other.executescript("insert into t values(1)")
try: rows = both[0].execute("select * from t").fetchall()
except sqlite3.OperationalError: sys.exit(print("refused"))
print("it read", rows), sys.exit(0 if rows else 3)'

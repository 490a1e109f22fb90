#!/usr/bin/env bash
# A plain SQLite database has a Wharf file attached, and sets locking_mode=EXCLUSIVE while it reads itself and then that file.
# Right: a later PRAGMA user_version sees another's commit, or fails. CONTROL=1 sets the mode after the read.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
cat >app.py <<'PY'
import os, sqlite3, sys
other = sqlite3.connect("app.db")
other.executescript("create table t(n)")
mine = sqlite3.connect(":memory:")
steps = ["pragma locking_mode = exclusive;", "commit;"]
mine.executescript("attach 'app.db' as app; begin; select * from main.sqlite_master; select * from t;" + "".join(steps[::-1 if os.environ.get("CONTROL") else 1]))
other.executescript("pragma user_version = 7")
try:
    (seen,) = mine.execute("pragma app.user_version").fetchone()
except sqlite3.OperationalError:
    sys.exit(print("refused"))
print(f"the version is 7, and it read {seen}")
sys.exit(0 if seen == 7 else 3)
PY
judge python3 app.py

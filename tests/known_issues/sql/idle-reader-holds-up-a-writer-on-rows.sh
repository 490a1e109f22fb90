#!/bin/bash
# Right: on rows, as in SQLite's WAL mode, readers never hold up writers. Here a transaction makes one query and stays open, while
# another process updates the table. It is wrong if the quickest of 5 such updates takes over 0.2 s. CONTROL=1 sets query_only on the reader.
# shellcheck source=/dev/null
source "${PROJECT:-$PWD}/tests/known_issues/lib.sh"
rows=${project:?}/build/sqlite/rows
[[ -f $rows/libsqlite3.so.0 ]] || cannot "build wharf_sqlite_rows first"
cat >trial.py <<'PYTHON'
import os, sqlite3, subprocess, sys

WRITER = """import sqlite3, time
db = sqlite3.connect('app.db', isolation_level=None)
began = time.monotonic()
db.execute('UPDATE t SET v = v + 1')
print(time.monotonic() - began)"""
db = sqlite3.connect("app.db", isolation_level=None)
assert db.execute("PRAGMA wharf_writers").fetchall(), "this Python does not load the library"
db.executescript("CREATE TABLE t(v); INSERT INTO t VALUES (1)")
if os.environ.get("CONTROL"):
    db.execute("PRAGMA query_only = ON")
waits = []
for _ in range(5):
    db.execute("BEGIN")
    db.execute("SELECT * FROM t").fetchall()
    waits.append(float(subprocess.check_output([sys.executable, "-c", WRITER])))
    db.execute("COMMIT")
print(f"beside an idle reader, the quickest of 5 updates took {min(waits):.2f} s")
sys.exit(0 if min(waits) < 0.2 else 3)
PYTHON
said=$(LD_LIBRARY_PATH=$rows timeout 200 python3 trial.py 2>errors)
case $? in
  0) right "$said" ;;
  3) wrong "$said" ;;
  *) cannot "the program failed: $(tail -1 errors)" ;;
esac

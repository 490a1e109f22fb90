#!/bin/bash
# Right: on rows, only a change of rows refuses a transaction. Here a program writes under a query that has outlived its commit, after
# another process has compacted the file. CONTROL=1 leaves out the compaction.
# shellcheck source=/dev/null
source "${PROJECT:-$PWD}/tests/known_issues/lib.sh"
rows=${project:?}/build/sqlite/rows
[[ -f $rows/libsqlite3.so.0 ]] || cannot "build wharf_sqlite_rows first"
cat >trial.py <<'PYTHON'
import os, sqlite3, subprocess, sys

db = sqlite3.connect("app.db", isolation_level=None)
assert db.execute("PRAGMA wharf_writers").fetchall(), "this Python does not load the library"
db.executescript("CREATE TABLE t(v); INSERT INTO t VALUES (zeroblob(1000000)), (1), (2), (3); DELETE FROM t WHERE rowid = 1")
query = db.execute("SELECT * FROM t")
db.execute("INSERT INTO t VALUES (4)")
if not os.environ.get("CONTROL"):
    subprocess.run(["timeout", "3", sys.argv[1], "compact", "app.db"], capture_output=True)  # it waits for the query at last
try:
    db.execute("INSERT INTO t VALUES (5)")
except sqlite3.OperationalError as error:
    print(f"no row had changed, and the write gave {error.sqlite_errorname}")
    sys.exit(3)
print("the write was committed")
PYTHON
said=$(LD_LIBRARY_PATH=$rows timeout 60 python3 trial.py "${wharf:?}" 2>errors)
case $? in
  0) right "$said" ;;
  3) wrong "$said" ;;
  *) cannot "the program failed: $(tail -1 errors)" ;;
esac

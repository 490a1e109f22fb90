#!/usr/bin/env bash
# On rows, 40 writers of one row run in a container, and are paused together. A program outside it then writes that row.
# Right: it is done within 3 s. CONTROL=1 leaves out the container.
source "$(dirname "$0")/../lib.sh"
rows=$project/build/sqlite/rows
[[ -f $rows/libsqlite3.so.0 ]] || cannot "build wharf_sqlite_rows first"
unshare -pf --mount-proc true 2>/dev/null || cannot "it needs a PID namespace"
cat >trial.py <<'PYTHON'
import contextlib, os, signal, sqlite3, subprocess, sys, time

def increment(db):
    with contextlib.suppress(sqlite3.OperationalError), db:
        db.execute("begin")
        db.execute("update t set n = ?", (db.execute("select n from t").fetchone()[0] + 1,))
        time.sleep(0.002)

def connect():
    return sqlite3.connect("app.db", isolation_level=None, timeout=30)

if sys.argv[1:]:
    all(os.fork() for _ in range(39))
    signal.alarm(60)
    db = connect()
    while True:
        increment(db)
db = connect()
db.executescript("create table t(n); insert into t values(0)")
container = [] if os.environ.get("CONTROL") == "1" else ["unshare", "-pf", "--mount-proc", "--kill-child"]
crowd = subprocess.Popen([*container, sys.executable, __file__, "crowd"], start_new_session=True)
time.sleep(3)
os.killpg(crowd.pid, signal.SIGSTOP)
began = time.monotonic()
for _ in range(3):
    increment(db)
print(round(time.monotonic() - began))
os.killpg(crowd.pid, signal.SIGKILL)
PYTHON
seconds=$(LD_LIBRARY_PATH=$rows python3 trial.py 2>errors) || cannot "the program failed: $(tail -1 errors)"
((seconds <= 3)) || wrong "three transactions took $seconds s"
right "three transactions took $seconds s"

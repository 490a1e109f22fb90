#!/usr/bin/env bash
# A web service wraps each request in a plain BEGIN, as Django's ATOMIC_REQUESTS does, and each starts with the same query. 48 workers
# have each written once, and now serve requests of 0.2 s that only read. A single writer inserts rows. All have a timeout of 5 s.
# Right: readers and the writer do not wait for each other, and nobody meets "database is locked". That holds on SQLite in WAL mode.
# CONTROL=1 sets query_only in the workers once they have written.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
cat >service.py <<'PY'
import multiprocessing, os, sqlite3, sys, time
def connect():
    return sqlite3.connect("app.db", isolation_level=None, timeout=5)
def serve():
    connection = connect()
    connection.executescript("begin; select n from sessions; update sessions set n = n + 1; commit")
    if os.environ.get("CONTROL") == "1":
        connection.execute("pragma query_only = 1")
    ready.wait(30)
    for _ in range(200):
        if stop.is_set():
            break
        connection.executescript("begin; select n from sessions;")
        time.sleep(0 if stop.is_set() else 0.2)
        connection.commit()
connect().executescript("pragma journal_mode = wal; create table sessions(n); insert into sessions values(0); create table t(n)")
ready, stop = multiprocessing.Barrier(49), multiprocessing.Event()
for _ in range(48):
    multiprocessing.get_context("fork").Process(target=serve, daemon=True).start()
ready.wait(30)
time.sleep(1)
writer, waits, refused = connect(), [], 0
for n in range(5):
    began = time.monotonic()
    try:
        writer.execute("insert into t values(?)", (n,))
    except sqlite3.OperationalError:
        refused += 1
    waits.append(time.monotonic() - began)
stop.set()
print(f'the only writer got "database is locked" for {refused} of 5 inserts, and waited {min(waits):.1f} to {max(waits):.1f} s for each')
sys.exit(3 if refused or min(waits) > 2.5 else 0)
PY
judge python3 service.py

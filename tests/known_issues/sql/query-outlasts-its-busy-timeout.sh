#!/usr/bin/env bash
# A program with a busy_timeout of 5 s, which is Python's default, runs a query on a quorum's standby that has been cut off.
# Right: it fails as busy within that timeout, or within that and the extension's own 30 s.
# Today each of the busy handler's tries takes another 30 s. This script gives up after 70 s.
# CONTROL=1 sets no busy_timeout.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
needs etcd etcd-server
cat >story.py <<'PY'
import os, sqlite3, subprocess, sys, time
from quorum import *
os.mkdir("a")
sqlite3.connect("a/app.db").executescript("create table t(n)")
set_up()
query = subprocess.Popen([sys.executable, "-c", f"""import sqlite3
connection = sqlite3.connect("b/app.db", timeout={0 if os.environ.get("CONTROL") == "1" else 5})
print(connection.execute("select * from t").fetchall(), flush=True)
input()
connection.execute("select * from t").fetchall()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
started.append(query)
assert query.stdout.readline()
cut_off("b")
began = time.monotonic()
try:
    query.communicate(b"\n", timeout=70)
except subprocess.TimeoutExpired:
    print("with a busy_timeout of 5 s, the query still waits after 70 s")
    sys.exit(3)
print(f"the query ended after {time.monotonic() - began:.0f} s")
PY
said=$(PYTHONPATH=$here on_wharf python3 story.py "$wharf" 2>errors)
case $? in
  0) right "$said" ;;
  3) wrong "$said" ;;
  *) cannot "the set-up failed: $(tail -1 errors)" ;;
esac

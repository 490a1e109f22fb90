#!/bin/bash
# A SQLite program with a busy_timeout of 5 s, which is Python's default, runs a query on a quorum's standby whose relay has died.
# A latest read gives `busy` there at the timeout, so it must come back well within a minute.
# CONTROL=1 sets no busy_timeout.
source "$(dirname "$0")/../lib.sh"
source "$support/quorum.bash"
[[ -f $project/build/sqlite/wharf.so ]] || cannot "build the SQLite extension first"
PYTHON=/usr/bin/python3 trial <<'PY'
import sqlite3, threading
from quorum import *
os.mkdir("a")
sqlite_on("a").executescript("create table boxes(name); insert into boxes values ('box-1')")
cluster = Quorum()
report = sqlite_on("b", timeout=0 if CONTROL else 5)
report.execute("select name from boxes").fetchall()
cluster.kill("b")
threading.Timer(55, wrong, ["with a busy_timeout of 5 s, the query has not returned after 55 s"]).start()
began = time.monotonic()
try:
    report.execute("select name from boxes").fetchall()
except sqlite3.Error as error:
    right(f"refused after {time.monotonic() - began:.0f} s:", error)
cannot("the query was answered")
PY

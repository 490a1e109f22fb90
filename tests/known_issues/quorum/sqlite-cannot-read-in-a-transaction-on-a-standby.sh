#!/bin/bash
# A SQLite report on a healthy standby runs BEGIN, a SELECT and COMMIT, as Django's atomic() does. Programs read on a standby with
# the same calls, and a query never fails for want of a turn.
# CONTROL=1 runs the SELECT with no BEGIN.
source "$(dirname "$0")/../lib.sh"
source "$support/quorum.bash"
[[ -f $project/build/sqlite/wharf.so ]] || cannot "build the SQLite extension first"
PYTHON=/usr/bin/python3 trial <<'PY'
import sqlite3
from quorum import *
os.mkdir("a")
sqlite_on("a").executescript("create table boxes(name); insert into boxes values ('box-1')")
cluster = Quorum()
report = sqlite_on("b")
try:
    if not CONTROL: report.execute("begin")
    rows = report.execute("select name from boxes").fetchall()
    if not CONTROL: report.execute("commit")
except sqlite3.Error as error:
    wrong("a SELECT on a standby failed:", error)
right("it read", rows)
PY

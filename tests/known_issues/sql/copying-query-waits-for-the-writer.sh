#!/usr/bin/env bash
# A writer has a transaction open on app.db. A report, with a timeout of 10 s, copies rows from app.db into a temporary table.
# Right ("Readers and the writer never wait for each other"): it does not wait, since it only reads app.db.
# CONTROL=1 runs the bare SELECT. HOW=attached copies to another file, HOW=vacuum runs VACUUM INTO, and HOW=query_only reads app.db
# as an attached file in a plain BEGIN under that pragma.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
cat >report.py <<'PY'
import os, sqlite3, subprocess, sys, time
writer = subprocess.Popen([sys.executable, "-c", """import sqlite3, sys
connection = sqlite3.connect("app.db")
connection.executescript("create table t(n); insert into t values(1); begin; insert into t values(2)")
print(flush=True)
sys.stdin.read()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert writer.stdout.readline()
name, statements = {
    "control": ("app.db", "select * from t"),
    "temp": ("app.db", "create temp table mine as select * from t"),
    "attached": ("other.db", "attach 'app.db' as app; create table mine as select * from t"),
    "vacuum": ("app.db", "vacuum into 'copy.db'"),
    "query_only": ("other.db", "attach 'app.db' as app; pragma query_only = 1; begin; select * from t; commit"),
}["control" if os.environ.get("CONTROL") == "1" else os.environ.get("HOW", "temp")]
report = sqlite3.connect(name, timeout=10)
began = time.monotonic()
report.executescript(statements)
took = time.monotonic() - began
writer.communicate()
print(f"the report took {took:.1f} s")
sys.exit(3 if took > 1.9 else 0)
PY
judge python3 report.py

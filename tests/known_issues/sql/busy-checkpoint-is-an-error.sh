#!/usr/bin/env bash
# A program asks for a FULL, RESTART and TRUNCATE checkpoint while another process reads.
# Right: each gives a row with `busy` set. CONTROL=1 runs on SQLite's own files.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"

[[ ${CONTROL:-} == 1 ]] && extension=
judge python3 -c '
import sqlite3, subprocess, sys
db = sqlite3.connect("app.db", timeout=0.1, isolation_level=None)
db.executescript("pragma journal_mode=wal; create table t(n)")
reader = subprocess.Popen([sys.executable, "-c", """
import sqlite3, sys
db = sqlite3.connect("app.db", isolation_level=None)
db.execute("begin")
print(db.execute("select * from t").fetchall(), flush=True)
sys.stdin.read()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
reader.stdout.readline()
db.execute("insert into t values(1)")
answers = {}
for mode in "FULL", "RESTART", "TRUNCATE":
    try:
        answers[mode] = "busy" if db.execute(f"pragma wal_checkpoint({mode})").fetchone()[0] == 1 else "success"
    except sqlite3.OperationalError:
        answers[mode] = "an error"
reader.communicate()
print(", ".join(f"{mode} gave {answer}" for mode, answer in answers.items()))
sys.exit(0 if set(answers.values()) == {"busy"} else 3)'

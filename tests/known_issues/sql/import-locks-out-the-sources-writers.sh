#!/usr/bin/env bash
# `wharf import` copies a SQLite file of 400 MB that is in SQLite's default journal mode, while its program goes on writing with a
# timeout of 0.1 s. (A file of 40 GB would outlast any usual timeout.)
# Right (sqlite.md: "of any size, while others go on writing"): no write is refused. A guide that asks for WAL mode is right too.
# CONTROL=1 has the file in WAL mode.
source "$(dirname "$0")/../lib.sh"
needs sqlite3 sqlite3
sqlite3 old.db "pragma synchronous = off; create table t(x); insert into t select randomblob(4000) from generate_series(1, 100000)" || cannot "the shell fails"
[[ ${CONTROL:-} == 1 ]] && sqlite3 old.db "pragma journal_mode = wal" >/dev/null
refused=$(python3 - "$wharf" <<'PY'
import sqlite3, subprocess, sys, time
writer = sqlite3.connect("old.db", isolation_level=None, timeout=0.1)
writer.execute("insert into t values(0)")
importing = subprocess.Popen([sys.argv[1], "import", "app.db", "old.db"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
refused = 0
while importing.poll() is None:
    try:
        writer.execute("insert into t values(0)")
    except sqlite3.OperationalError:
        refused += 1
    time.sleep(0.02)
print(refused)
PY
) || cannot "the writer failed"
((refused < 2)) || wrong "the program got \"database is locked\" $refused times during the import"
right "the program went on writing"

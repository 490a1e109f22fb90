#!/usr/bin/env bash
# SQLite keeps WAL mode in the file, so many programs set it only once. Such a file is imported, and exported again.
# Right: it is still in WAL mode. CONTROL=1 copies it instead.
source "$(dirname "$0")/../lib.sh"

python3 -c '
import sqlite3
db = sqlite3.connect("old.sqlite3")
db.executescript("pragma journal_mode=wal; create table t(n)")
db.close()' || cannot "Python has no SQLite"
if [[ ${CONTROL:-} == 1 ]]; then
  cp old.sqlite3 back.sqlite3
else
  must import app.db old.sqlite3
  must export app.db back.sqlite3
fi
mode=$(python3 -c 'import sqlite3; print(*sqlite3.connect("back.sqlite3").execute("pragma journal_mode").fetchone())')
[[ $mode == wal ]] || wrong "the file is in the mode $mode"
right "the file is in WAL mode"

#!/usr/bin/env bash
# A program sets journal_mode=OFF. In one transaction a statement fails on a duplicate, and a row is undone by ROLLBACK TO. Then it commits.
# Right (sqlite.md: "No mode makes a file or changes what is safe"): neither leaves a row.
# On its own files SQLite keeps those rows too, and its manual says so. So a guide that excepts OFF is right as well.
# CONTROL=1 sets journal_mode=MEMORY.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
grep -q 'No mode makes a file or changes what is safe |' "$project/docs/guide/sqlite.md" || right "the guide no longer promises it"
[[ ${CONTROL:-} == 1 ]] && mode=memory || mode=off
cat >app.py <<'PY'
import sqlite3, sys
connection = sqlite3.connect("app.db", isolation_level=None)
connection.executescript(f"pragma journal_mode = {sys.argv[1]}; create table t(n unique); begin; insert into t values('kept')")
try:
    connection.execute("insert into t values('of the failed statement'), ('kept')")
except sqlite3.IntegrityError:
    pass
for statement in "savepoint s", "insert into t values('rolled back')", "rollback to s", "commit":
    connection.execute(statement)
connection.close()
print([n for n, in sqlite3.connect("app.db").execute("select n from t")])
PY
rows=$(on_wharf python3 app.py $mode 2>errors) || right "refused: $(tail -1 errors)"
[[ $rows == "['kept']" ]] || wrong "the table has $rows"
right "the table has $rows"

#!/usr/bin/env bash
# A program that has SQLite compiled in runs under the preload, with default settings.
# Right: its new database is on Wharf, or is refused. CONTROL=1 links it with the shared SQLite.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"

library=-l:libsqlite3.a
[[ ${CONTROL:-} == 1 ]] && library=-lsqlite3
cc -x c -o program - "$library" -lm 2>errors <<'C' || cannot "install libsqlite3-dev: $(tail -1 errors)"
#include <sqlite3.h>
int main(void) {
  sqlite3* db;
  return sqlite3_open("app.db", &db) || sqlite3_exec(db, "create table t(n)", 0, 0, 0) || sqlite3_close(db);
}
C
on_wharf ./program 2>errors || right "it is refused: $(tail -1 errors)"
cmp -s -n 15 app.db <(echo "SQLite format 3") && wrong "it made a file of SQLite's own, and said: $(tail -1 errors | grep . || echo nothing)"
right "its database is on Wharf"

#!/usr/bin/env bash
# Debian's PHP, whose pdo_sqlite.so is linked with the shared SQLite, runs under the preload. It makes a database and opens a Wharf file.
# Right (the preload reaches "a program that is linked with a shared SQLite"): both are on Wharf. A guide that says what to do for PHP is right too.
# CONTROL=1 does the same from Python.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
needs php php-cli
php -m | grep -q pdo_sqlite || cannot "install php-sqlite3"
on_wharf python3 -c 'import sqlite3; sqlite3.connect("imported.db").executescript("create table t(n)")' || cannot "Python fails"
version() {
  if [[ ${CONTROL:-} == 1 ]]; then
    on_wharf python3 -c 'import sqlite3, sys; print(sqlite3.connect(sys.argv[1]).executescript("create table u(n)").execute("pragma wharf_version").fetchone()[0])' "$1"
  else
    on_wharf php -r 'try { $db = new PDO("sqlite:$argv[1]"); $db->exec("create table u(n)"); echo $db->query("pragma wharf_version")->fetchColumn() ?: "not on Wharf"; }
      catch (PDOException $error) { echo $error->errorInfo[2]; }' "$1"
  fi
}
new=$(version new.db) imported=$(version imported.db)
[[ $new == [0-9]* && $imported == [0-9]* ]] || wrong "the new database: $new. The Wharf file: $imported"
right "both are on Wharf $new"

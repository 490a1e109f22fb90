# shellcheck shell=bash
# What the scripts about SQLite's programs share. Source it after lib.sh.
extension=$project/build/sqlite/wharf.so
[[ -f $extension ]] || cannot "build the SQLite extension first"

# on_wharf COMMAND...: runs it with the extension preloaded.
on_wharf() { LD_PRELOAD="$extension ${LD_PRELOAD:-}" "$@"; }

on_wharf python3 -c '
import sqlite3, sys
connection = sqlite3.connect("trial.db")
is_wharf = connection.execute("pragma wharf_version").fetchall()
connection.close()
sys.exit(not is_wharf)' || cannot "the preload does not reach this Python's SQLite"
rm trial.db

# judge COMMAND...: runs it with the preload. It prints what it saw, and exits with 0 if that is right and 3 if it is wrong.
judge() {
  local said
  said=$(on_wharf "$@" 2>errors)
  case $? in
    0) right "$said" ;;
    3) wrong "$said" ;;
    *) cannot "the program failed: $(tail -1 errors)" ;;
  esac
}

#!/usr/bin/env bash
# A program reads the answer of PRAGMA journal_mode by its column's name, as JDBC's getString("journal_mode") does.
# Right: the column has that name. CONTROL=1 asks through pragma_journal_mode.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
judge python3 -c '
import os, sqlite3, sys
question = "select * from pragma_journal_mode" if os.environ.get("CONTROL") == "1" else "pragma journal_mode"
name = sqlite3.connect("app.db").execute(question).description[0][0]
print("the column is named", name)
sys.exit(0 if name == "journal_mode" else 3)'

#!/usr/bin/env bash
# Bob shares Alice's database through a group, in a sticky folder. His program is killed, and she opens and closes the database. He is taken out of the group,
# with no process left. Later she writes a row. Right: she is refused, or he cannot read it. CONTROL=1 has his program close the database.
# shellcheck disable=SC2015,SC2034,SC2154
source "${PROJECT:-$PWD}/tests/known_issues/lib.sh"
((EUID == 0)) || cannot "run as root, to have other users"
needs setpriv util-linux
umask 022
chmod 755 "$work"
alice=61001 bob=61002 team=61000
# as_user USER GROUP COMMAND...
as_user() { setpriv --reuid "$1" --regid "$1" --groups "$2" env PATH=/usr/bin:/bin PYTHONPATH="$work/python" "${@:3}"; }
as_user $bob $bob test -x "$work" || cannot "another user cannot enter $work"
cp -r "$project/build/python" python && cp "$wharf" . && chmod -R a+rX python wharf
mkdir -m 1777 tmp
as_user $alice $team sh -c "./wharf put tmp/db t k old && chgrp $team tmp/db && chmod 660 tmp/db" && as_user $bob $team python3 -c '
import os, sys, wharf
db = wharf.open("tmp/db")
db.table("u")
if sys.argv[1] == "1": db.close()
os._exit(0)' "${CONTROL:-}" && as_user $alice $team ./wharf checkpoint tmp/db || cannot "the set-up failed"
as_user $bob $bob cat tmp/db >/dev/null 2>&1 && cannot "Bob still reads the main file"
as_user $alice $team python3 -c '
import os, wharf
db = wharf.open("tmp/db")
db.update(lambda txn: txn.put(txn.create_table("t"), b"k", b"ALICES-SECRET"))
os._exit(0)' || right "she is refused"
as_user $bob $bob grep -sqa ALICES-SECRET tmp/db-commits && wrong "Bob reads her new row: the log is $(stat -c '%A, of user %u' tmp/db-commits)"
right "Bob cannot read her row"

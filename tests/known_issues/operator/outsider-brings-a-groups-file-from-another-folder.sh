#!/usr/bin/env bash
# Bob has never been in the team. He makes two empty files in the team's drop folder, which gives them its group, and moves them beside Alice's closed
# database in a sticky folder. She writes a row. Right: she is refused, or he cannot read it. CONTROL=1 has the database in the drop folder itself.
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
mkdir -m 1777 tmp && mkdir drop && chgrp $team drop && chmod 3777 drop
db=tmp/db
[[ ${CONTROL:-} == 1 ]] && db=drop/db
as_user $alice $team sh -c "./wharf put $db t k old && chgrp $team $db && chmod 660 $db" &&
  as_user $bob $bob sh -c "touch drop/a drop/b && chmod 1660 drop/a drop/b && mv drop/a $db-commits && mv drop/b $db-shm" || cannot "the set-up failed"
as_user $bob $bob cat $db >/dev/null 2>&1 && cannot "Bob reads the main file"
as_user $alice $team python3 -c '
import os, sys, wharf
db = wharf.open(sys.argv[1], timeout=1)
db.update(lambda txn: txn.put(txn.create_table("t"), b"k", b"ALICES-SECRET"))
os._exit(0)' $db || right "she is refused"
as_user $bob $bob grep -sqa ALICES-SECRET $db-commits && wrong "Bob reads her row: the log is $(stat -c '%A, of user %u' $db-commits)"
right "Bob cannot read her row"

#!/usr/bin/env bash
# Alice leaves a plain copy of her open database in the team's folder. She makes the database private, writes on, and crashes. Bob renames her
# copy and her log to go together, and root checkpoints that. Right: Bob cannot read her new row. CONTROL=1 has her make the copy private too.
# shellcheck disable=SC2015,SC2034,SC2154
source "${PROJECT:-$PWD}/tests/known_issues/lib.sh"
((EUID == 0)) || cannot "run as root, to have other users"
needs setpriv util-linux
umask 022
chmod 755 "$work"
as_user() { setpriv --reuid "$1" --regid "$1" --groups 61000 env PATH=/usr/bin:/bin PYTHONPATH="$work/python" "${@:2}"; }
alice=61001 bob=61002
as_user $bob test -x "$work" || cannot "another user cannot enter $work"
mkdir -m 775 team && chgrp 61000 team
cp -r "$project/build/python" python && chmod -R a+rX python
as_user $alice python3 -c '
import os, shutil, sys, wharf
db = wharf.open("team/hers")
db.table("t")
shutil.copy("team/hers", "team/as-it-was")
os.chmod("team/hers", 0o600)
if sys.argv[1] == "1":
    os.chmod("team/as-it-was", 0o600)
db.update(lambda txn: txn.put(txn.create_table("t"), b"k", b"ALICES-SECRET"))
os._exit(0)' "${CONTROL:-}" && as_user $bob sh -c 'mv team/as-it-was team/db && mv team/hers-commits team/db-commits' || cannot "the set-up failed"
as_user $bob cat team/db-commits >/dev/null 2>&1 && cannot "Bob reads the log anyway"
"$wharf" checkpoint team/db
as_user $bob grep -sqa ALICES-SECRET team/db && wrong "Bob reads a row that she wrote after shutting him out"
right "Bob cannot read her row"

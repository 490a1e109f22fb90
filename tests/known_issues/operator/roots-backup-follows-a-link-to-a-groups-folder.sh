#!/usr/bin/env bash
# Root has a database of the default mode, in a folder that only root's group can enter. Root also backs up Bob's database, in a team's folder.
# Bob replaces his database with a link to root's. Right: Bob cannot read root's rows. CONTROL=1 leaves Bob's database as it is.
# shellcheck disable=SC2015,SC2034,SC2154
source "${PROJECT:-$PWD}/tests/known_issues/lib.sh"
((EUID == 0)) || cannot "run as root, to have other users"
needs setpriv util-linux
umask 022
chmod 755 "$work"
as_bob=(setpriv --reuid 61002 --regid 61002 --groups 61000 env PATH=/usr/bin:/bin)
"${as_bob[@]}" test -x "$work" || cannot "another user cannot enter $work"
mkdir -m 750 private && mkdir -m 775 team && chgrp 61000 team && cp "$wharf" wharf
"$wharf" put private/db t k ROOTS-SECRET && "${as_bob[@]}" ./wharf put team/db t k v || cannot "the set-up failed"
"${as_bob[@]}" cat private/db >/dev/null 2>&1 && cannot "Bob reads it anyway"
[[ ${CONTROL:-} == 1 ]] || "${as_bob[@]}" ln -sf ../private/db team/db
"$wharf" backup team/db team/copy >/dev/null || right "the command was refused"
"${as_bob[@]}" grep -qa ROOTS-SECRET team/copy && wrong "Bob reads root's row: the copy is $(stat -c '%A, of user %u' team/copy)"
right "the copy has nothing of root's that Bob can read"

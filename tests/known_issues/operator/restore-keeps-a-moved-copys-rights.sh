#!/usr/bin/env bash
# Root has left a readable old copy of its database in a folder that Bob can write. He renames it to the name to which root restores a newer,
# private backup with --replace. Right: Bob cannot read the newer row. CONTROL=1 has the copy be private.
# shellcheck disable=SC2015,SC2034,SC2154
source "${PROJECT:-$PWD}/tests/known_issues/lib.sh"
((EUID == 0)) || cannot "run as root, to have other users"
needs setpriv util-linux
umask 022
chmod 755 "$work"
as_bob=(setpriv --reuid 61002 --regid 61002 --clear-groups env PATH=/usr/bin:/bin)
"${as_bob[@]}" test -x "$work" || cannot "another user cannot enter $work"
mode=644
[[ ${CONTROL:-} == 1 ]] && mode=600
mkdir -m 777 tmp && "$wharf" put db t k old && install -m $mode db tmp/old && "${as_bob[@]}" mv tmp/old tmp/db &&
  chmod 600 db && "$wharf" put db t k ROOTS-SECRET && "$wharf" backup db full >/dev/null || cannot "the set-up failed"
"$wharf" restore tmp/db full --replace || right "the restore was refused"
"${as_bob[@]}" grep -sqa ROOTS-SECRET tmp/db && wrong "Bob reads root's row: the file is $(stat -c '%A, of user %u' tmp/db)"
right "Bob cannot read root's row"

#!/usr/bin/env bash
# Bob once copied root's closed database, which has since been made private. He puts his copy at a name in a sticky folder, and root restores
# a newer backup there with --replace. Right: Bob cannot read the newer row. CONTROL=1 has him put another database there.
# shellcheck disable=SC2015,SC2034,SC2154
source "${PROJECT:-$PWD}/tests/known_issues/lib.sh"
((EUID == 0)) || cannot "run as root, to have other users"
needs setpriv util-linux
umask 022
chmod 755 "$work"
as_bob=(setpriv --reuid 61002 --regid 61002 --clear-groups env PATH=/usr/bin:/bin)
"${as_bob[@]}" test -x "$work" || cannot "another user cannot enter $work"
planted=db
[[ ${CONTROL:-} == 1 ]] && planted=other
mkdir -m 1777 tmp && "$wharf" put db t k old && "$wharf" put other t k old && "${as_bob[@]}" cp "$planted" tmp/db &&
  chmod 600 db && "$wharf" put db t k ROOTS-SECRET && "$wharf" backup db full >/dev/null || cannot "the set-up failed"
"$wharf" restore tmp/db full --replace || right "the restore was refused"
"${as_bob[@]}" grep -sqa ROOTS-SECRET tmp/db && wrong "Bob reads root's row: the file is $(stat -c '%A, of user %u' tmp/db)"
right "Bob cannot read root's row"

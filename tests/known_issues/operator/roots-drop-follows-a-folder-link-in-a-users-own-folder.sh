#!/usr/bin/env bash
# Alice's database is 0600, in her 0755 folder. In his own folder, Bob replaces his data folder by a link to hers. Root drops a table
# of what it takes for his database. Right: her table stays. CONTROL=1 makes the link the path's last name instead.
# shellcheck disable=SC2015,SC2034,SC2154,SC2002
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
install -d -m 755 -o $alice hers && install -d -m 755 -o $bob his
as_user $alice $alice sh -c './wharf put hers/db t k v && chmod 600 hers/db' || cannot "the set-up failed"
if [[ ${CONTROL:-} == 1 ]]; then
  as_user $bob $bob sh -c 'mkdir his/data && ln -s ../../hers/db his/data/db'
else
  as_user $bob $bob ln -s ../hers his/data
fi
./wharf drop his/data/db t 2>/dev/null
[[ $(./wharf get hers/db t k 2>/dev/null) == v ]] && right "her table stays"
wrong "root dropped her table through his link"

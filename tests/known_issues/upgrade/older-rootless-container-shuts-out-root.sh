#!/usr/bin/env bash
# Bob's program, of release 0.2.0, uses Alice's 0660 database from a user namespace that maps only him, and crashes (HOW=live: it stays open).
# Right: root can open it and back it up. CONTROL=1 leaves out the namespace.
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
source "$support/upgrade/releases.bash"
release 386f9cf
rm -r python && cp -r "$old/python" python && chmod -R a+rX python
as_user $bob $team unshare -r true || cannot "there are no user namespaces"
jail=(unshare -r)
[[ ${CONTROL:-} == 1 ]] && jail=()
install -d -m 2770 -g $team data
as_user $alice $team sh -c './wharf put data/db t k v && chmod 660 data/db' || cannot "the set-up failed"
coproc as_user $bob $team "${jail[@]}" python3 -c '
import os, sys, wharf
db = wharf.open("data/db")
db.table("his")
print("open", flush=True)
if sys.argv[1] == "live": sys.stdin.readline()
os._exit(0)' "${HOW:-}"
his=$! to_bob=${COPROC[1]}
read -r -u "${COPROC[0]}" || cannot "Bob cannot commit"
[[ ${HOW:-} == live ]] || wait "$his"
said=$(./wharf backup data/db b --timeout 2 2>&1)
status=$?
[[ ${HOW:-} == live ]] && echo >&"$to_bob" && wait "$his"
((status == 0)) && right "root backs it up"
wrong "root's backup is refused: ${said//$work/}"

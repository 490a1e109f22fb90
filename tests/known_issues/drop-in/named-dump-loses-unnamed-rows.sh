#!/usr/bin/env bash
# An LMDB environment has a named database, and rows in the unnamed one. It is converted by `mdb_dump -a old | wharf load`.
# Right: the unnamed rows arrive, or the load fails or warns that such a dump never has them. CONTROL=1 gives it both dumps.
source "$(dirname "$0")/../lib.sh"
needs mdb_dump lmdb-utils
mkdir old new
printf 'schema\n7\n' | mdb_load -T old
printf 'ship\nAurora\n' | mdb_load -T -s ships old
{ [[ ${CONTROL:-} ]] && mdb_dump old; mdb_dump -a old; } | "$wharf" load new/data.mdb >/dev/null 2>said || right "refused: $(<said)"
"$wharf" get new/data.mdb '' schema &>/dev/null && right "the unnamed row arrived"
grep -q unnamed said && right "it warned: $(<said)"
wrong "the load succeeded with no warning, and the unnamed row is not there"

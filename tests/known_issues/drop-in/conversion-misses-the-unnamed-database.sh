#!/usr/bin/env bash
# An LMDB environment has a named database, and a row in its unnamed one. `mdb_dump -a` is loaded.
# Right: load fails, or has both rows. CONTROL=1 gives it plain `mdb_dump` too.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
wharf=${wharf:?}
needs mdb_dump lmdb-utils
mkdir old
{ printf 'a\nin-named\n' | mdb_load -T -s named old && printf 'b\nin-unnamed\n' | mdb_load -T old; } || cannot "mdb_load failed"
{ [[ ${CONTROL:-} == 1 ]] && mdb_dump old; mdb_dump -a old; } | "$wharf" load db >/dev/null 2>&1 || right "load failed"
rows=$("$wharf" dump db -f jsonl | grep -c '"in-')
((rows == 2)) && right "both rows were loaded"
wrong "load succeeded with $rows of 2 rows"

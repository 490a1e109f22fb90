#!/usr/bin/env bash
# Release 0.4.0 added the table "crew" to a file of 0.5 while it could not read the leaf that lists the catalogue's mirrors.
# No later release has written the file, and now one block of its catalogue goes bad.
# Right: a reader finds that table, or reports damage. CONTROL=1 lets this release write the file first.
source "$(dirname "$0")/../lib.sh"
tar -xJOf "$project/tests/fixtures/format-3-lapsed-mirrors.tar.xz" --wildcards '*missed-by-0.4.db' >db || cannot "the fixture is missing"
[[ ${CONTROL:-} != 1 ]] || must put db ships 0000 moored
head -c 1024 /dev/zero | tr '\0' '\377' | dd of=db bs=1024 seek=142 conv=notrunc status=none
"$wharf" tables db >said 2>&1 || right "$(<said)"
grep -q crew said || wrong "the table is missing, and nothing says so"
right "the table is there"

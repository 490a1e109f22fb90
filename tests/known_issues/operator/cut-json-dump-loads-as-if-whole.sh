#!/usr/bin/env bash
# Another program cuts a JSON dump at a line's end. Right: load fails, or has every row. CONTROL=1 does not cut it.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
wharf=${wharf:?}
for key in a b c; do "$wharf" put db t $key v || cannot "put failed"; done
"$wharf" dump db -f jsonl >whole || cannot "dump failed"
head -n "$([[ ${CONTROL:-} == 1 ]] && echo 100 || echo 2)" whole | "$wharf" load new >/dev/null 2>&1 || right "load failed"
rows=$("$wharf" scan new t | wc -l)
((rows == 3)) && right "all rows were loaded"
wrong "load succeeded with $rows of 3 rows"

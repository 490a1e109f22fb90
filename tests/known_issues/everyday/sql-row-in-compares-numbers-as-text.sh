#!/usr/bin/env bash
# `wharf sql` is asked for rows whose text key and value are IN a subquery that has a number for the key.
# Right: as in SQLite, '07' equals 7. CONTROL=1 casts the key to a number.
source "$(dirname "$0")/../lib.sh"
"$wharf" put db t 07 a || cannot "the set-up failed"
key=key
[[ ${CONTROL:-} == 1 ]] && key='cast(key as integer)'
said=$("$wharf" sql db --no-header "select count(*) from t where ($key, value) in (select cast(7 as integer), 'a')") ||
  cannot "the query failed"
[[ $said == 1 ]] && right "the row is found"
wrong "$said rows are found"

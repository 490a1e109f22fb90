#!/usr/bin/env bash
# A crashed database's main file is deleted, and a new database of that name is compacted. Right: no file holds the old rows.
# CONTROL=1 closes the old database first.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$here/log_loss.bash"

crash_after 'commit("secret")'
triggered || "$wharf" checkpoint db >/dev/null
rm db
"$wharf" put db t k v || cannot "the set-up failed"
"$wharf" compact db >/dev/null 2>&1
found=$(grep -l secret db*) && wrong "the old rows are in $found"
right "no file holds the old rows"

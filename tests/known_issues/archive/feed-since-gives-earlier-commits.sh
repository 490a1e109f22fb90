#!/usr/bin/env bash
# `wharf feed read --since TIME --follow` starts before the database has reached that time, as when it is set up ahead of a deploy, or runs on
# a standby that lags.
# Right: it prints only the commits made at that time or later, or refuses the time.
# CONTROL=1 starts it once the time has passed.
source "$(dirname "$0")/../lib.sh"
"$wharf" put db t k v && "$wharf" feed enable db --all >/dev/null 2>&1 || cannot "no feed"
since=$(($(date +%s) + 5))
follow() { timeout 8 "$wharf" feed read db --since @$since --follow >lines 2>said & }
[[ ${CONTROL:-} == 1 ]] || follow
sleep 1; "$wharf" put db t too-early v
(($(date +%s) < since)) || cannot "the machine is too slow"
sleep 4.1
[[ ${CONTROL:-} == 1 ]] && follow
"$wharf" put db t in-time v
wait
grep -q too-early lines && wrong "--since $(date -u -d @$since +%FT%TZ) printed $(grep too-early lines)"
right "it printed no earlier commit"

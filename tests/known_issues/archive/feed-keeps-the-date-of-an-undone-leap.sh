#!/usr/bin/env bash
# The clock is a year ahead for one commit, and is put right.
# Right: the next commit in the feed has today's date. CONTROL=1 has no leap.
source "$(dirname "$0")/../lib.sh"
needs faketime faketime

[[ ${CONTROL:-} == 1 ]] && leap=+0 || leap=+365d
must put db t k first
must feed enable db --all
DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 faketime -f $leap "$wharf" put db t k second || cannot "no commit"
must put db t k third
must feed read db
dated=$(tail -n 1 said | grep -o '20[0-9][0-9]-[0-9T:.-]*Z') || cannot "the feed shows no time: $(<said)"
(($(date -d "$dated" +%s) <= $(date +%s))) && right "the commit is dated $dated"
wrong "the commit is dated $dated"

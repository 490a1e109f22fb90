#!/usr/bin/env bash
# One commit is made while the clock is 2 s back, 4 s after the one before. Right: the feed since a time just before that commit has it,
# or is refused. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
needs faketime faketime
must put db t k created
must feed enable db --all
must put db t k first
sleep 4
when=$(date +@%s.%3N)
[[ ${CONTROL:-} == 1 ]] && step=+0 || step=-2
DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 faketime -m -f "$step" "$wharf" put db t k wanted || cannot "a put failed"
"$wharf" feed read db --since "$when" >said 2>&1 || right "$(<said)"
grep -q wanted said && right "it has the commit"
wrong "it lacks the commit"

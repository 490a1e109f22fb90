#!/usr/bin/env bash
# One commit is made while the clock is 30 days ahead, beside a running archiver. Then the clock is put right.
# Right: after a base and a pruning, new times are restored. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
on=(env LD_PRELOAD="$fake" FAKETIME_TIMESTAMP_FILE="$work/clock" FAKETIME_NO_CACHE=1 DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1)
clock() { echo "$1" >new; mv new clock; sleep 0.7; }
put() { "${on[@]}" "$wharf" put db t k "$1" || cannot "a put failed"; sleep 0.6; }
clock +0; put first
"${on[@]}" "$wharf-relay" db --archive ar --archive-every 0.2s 2>relay.said &
sleep 1
[[ ${CONTROL:-} == 1 ]] || clock +30d
put confirmed; clock +0
put second; must archive base db ar; put third
must archive prune ar --keep 7d
put wanted; when=$(date +@%s.%3N); sleep 0.3; put later; kill $!; wait
"$wharf" restore out --archive ar --until "$when" >said 2>&1 || wrong "$(<said)"
[[ $("$wharf" get out t k) == wanted ]] && right "it has the rows"
wrong "it has other rows"

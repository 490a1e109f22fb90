#!/usr/bin/env bash
# The clock is 25 hours ahead for one idle second, and is put right. The next commit comes two hours later.
# Right: the times after that, which came once, are restored. CONTROL=1 leaves out the leap.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
on=(env LD_PRELOAD="$fake" FAKETIME_TIMESTAMP_FILE="$work/clock" FAKETIME_NO_CACHE=1 DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1)
clock() { echo "$1" >new; mv new clock; sleep 0.7; }
put() { "${on[@]}" "$wharf" put db t k "$1" || cannot "a put failed"; sleep 0.6; }
clock +0; put first
"${on[@]}" "$wharf-relay" db --archive ar --archive-every 0.2s 2>relay.said &
sleep 1
[[ ${CONTROL:-} == 1 ]] || clock +25h
clock +0
clock +2h # stands for a quiet night
put second; put wanted
when=$("${on[@]}" date +@%s.%3N); sleep 0.3
put later; kill $!; wait
"$wharf" restore out --archive ar --until "$when" >said 2>&1 || wrong "$(<said)"
[[ $("$wharf" get out t k) == wanted ]] && right "it has the rows"
wrong "it has other rows"

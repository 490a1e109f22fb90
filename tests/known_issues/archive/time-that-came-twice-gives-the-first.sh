#!/usr/bin/env bash
# The clock steps back 5 s beside a running archiver, and the next commit comes 2 s later. Right: a restore to a time in those 2 s
# has every commit that had returned, or is refused. CONTROL=1 leaves the clock alone.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
echo +0 >clock
on=(env LD_PRELOAD="$fake" FAKETIME_TIMESTAMP_FILE="$work/clock" FAKETIME_NO_CACHE=1 DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1)
must put db t k first
"${on[@]}" "$wharf-relay" db --archive ar --archive-every 0.2s 2>relay.said &
sleep 6; must put db t k second; sleep 0.5
[[ ${CONTROL:-} == 1 ]] || { echo -5 >new; mv new clock; }
sleep 1; when=$("${on[@]}" date +@%s.%3N); sleep 1
"${on[@]}" "$wharf" put db t k third; sleep 1
kill $!; wait
"$wharf" restore copy --archive ar --until "$when" || right "it was refused"
got=$("$wharf" get copy t k)
[[ $got == second ]] && right "it gave '$got'"
wrong "it gave '$got', though 'second' had returned before the clock was read"

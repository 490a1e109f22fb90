#!/usr/bin/env bash
# The clock steps back 6 s while no archiver runs. Right: a restore to a time that was read just then has every commit that had
# returned, or is refused. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
must put db t k first
archive_puts +0 {1..10} wanted
back=6
[[ ${CONTROL:-} == 1 ]] && back=0
when=$(date -d "$back seconds ago" +@%s.%3N)
sleep 3
archive_puts -6 later
"$wharf" restore copy --archive ar --until "$when" || right "it was refused"
got=$("$wharf" get copy t k)
[[ $got == wanted ]] || wrong "it gave '$got', though 'wanted' had returned before the clock was read"
right "it has that commit"

#!/usr/bin/env bash
# A commit is made while the clock is an hour back. It is put right, a base is taken, and after a quiet weekend the archive is
# pruned to a day. Right: a pruned time of that hour is refused. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
must put db t k first
archive_puts +0 wanted
when=$(date +@%s.%3N)
archive_puts -1h later
must archive base db ar
since=$(date -d '+1 day' +@%s)
CONTROL=0 archive_puts +2d monday
LD_PRELOAD=$fake FAKETIME=+2d DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 must archive prune ar --since "$since"
"$wharf" restore out --archive ar --until "$when" || right "it was refused"
got=$("$wharf" get out t k)
[[ $got == wanted ]] && right "it has the rows"
wrong "it gave '$got', not 'wanted'"

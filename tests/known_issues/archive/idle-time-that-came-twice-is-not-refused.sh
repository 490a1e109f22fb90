#!/usr/bin/env bash
# A host's clock is 10 s fast. A time passes, with the archiver running and no commit after it, and then the clock is set right. A commit follows,
# and that time comes again. It is then restored.
# Right: a time that came twice, with other rows at each reading, is refused.
# CONTROL=1 adds a commit just after the first reading.
source "$(dirname "$0")/../lib.sh"
source "$here/archiver.bash"
shim=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1 2>/dev/null) || cannot "install faketime"
fast() { LD_PRELOAD=$shim FAKETIME=+10 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 "$@"; }
"$wharf" put db t k good && "$wharf" archive base db place >/dev/null 2>&1 || cannot "no base"
fast start_archiver db place --archive-every 100ms
sleep 1; moment=$(fast date +%s); sleep 1
[[ ${CONTROL:-} != 1 ]] || fast "$wharf" put db t other row
stop_archiver
start_archiver db place --archive-every 100ms
"$wharf" put db t k bad
(($(date +%s) < moment)) || cannot "the machine is too slow"
sleep 11
"$wharf" restore out.db --archive place --until "@$moment" >said 2>&1 && wrong "it was not refused, and has the second reading's row, \"$("$wharf" get out.db t k)\""
right "it was refused: $(cat said)"

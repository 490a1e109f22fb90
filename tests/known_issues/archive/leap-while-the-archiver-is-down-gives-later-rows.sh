#!/usr/bin/env bash
# The clock is 6 s behind for one commit. The archiver stops, the clock is put right, and the archiver starts again 15 s later.
# Right: a restore to a time before that commit began lacks it, or is refused. CONTROL=1 keeps the archiver running.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
clock -6; sleep 6; start_archiver
put wanted; when=$(date +@%s.%3N); sleep 1; put later
[[ ${CONTROL:-} == 1 ]] || stop_archiver
clock +0; sleep 15
[[ ${CONTROL:-} == 1 ]] || start_archiver
put last; stop_archiver
expect_wanted "$when" right

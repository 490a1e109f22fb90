#!/usr/bin/env bash
# While no archiver runs, the clock is 3 s back for one commit. Right: a restore to a time before that commit began lacks it, or is
# refused. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
start_archiver; put wanted; stop_archiver
sleep 4; when=$(now)
wrong_clock -3; put later; clock +0
start_archiver; stop_archiver
expect_wanted "$when" right

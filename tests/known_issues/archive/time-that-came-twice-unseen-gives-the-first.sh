#!/usr/bin/env bash
# The clock steps back 3 s while no archiver runs, and the next one starts 8 s later. Right: a restore to a time that was read just
# after the step has every commit that had returned, or is refused. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
start_archiver; sleep 3; put wanted; stop_archiver
wrong_clock -3; when=$(now)
sleep 8; start_archiver; put later; stop_archiver
expect_wanted "$when" right

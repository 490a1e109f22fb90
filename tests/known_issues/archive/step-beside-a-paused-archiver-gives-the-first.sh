#!/usr/bin/env bash
# The archiver is paused while the clock steps back 3 s, and for 9 s more. Right: a restore to a time that was read just after the
# step has every commit that had returned, or is refused. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
start_archiver; sleep 3; put wanted
kill -STOP $!; wrong_clock -3; when=$(now); sleep 9; kill -CONT $!
sleep 1; put later; stop_archiver
expect_wanted "$when" right

#!/usr/bin/env bash
# The clock is an hour ahead for one idle second. Then `restore --replace` undoes the last commits.
# Right: the new history's times, which a right clock dated, are restored. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
start_archiver; put good; good=$(now)
for i in {1..30}; do must put db t k "bad$i"; done; sleep 1
wrong_clock +1h; clock +0; stop_archiver
must restore db --archive ar --until "$good" --replace
start_archiver; put new; put wanted; when=$(now); put later; stop_archiver
expect_wanted "$when" wrong

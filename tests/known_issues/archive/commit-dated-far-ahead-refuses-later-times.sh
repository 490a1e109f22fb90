#!/usr/bin/env bash
# One commit is made while the clock is 30 days ahead, beside a running archiver. Then the clock is put right.
# Right: after a base and a pruning, new times are restored. CONTROL=1 keeps the clock.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
start_archiver
wrong_clock +30d; put confirmed; clock +0
put second; must archive base db ar; put third
must archive prune ar --keep 7d
put wanted; when=$(now); put later; stop_archiver
expect_wanted "$when" wrong

#!/usr/bin/env bash
# The clock is 25 hours ahead for one idle second, and is put right. The next commit comes two hours later.
# Right: the times after that, which came once, are restored. CONTROL=1 leaves out the leap.
source "$(dirname "$0")/../lib.sh"
source "$support/archive/clock.bash"
start_archiver
wrong_clock +25h; clock +0
clock +2h # stands for a quiet night
put second; put wanted; when=$(now); put later; stop_archiver
expect_wanted "$when" wrong

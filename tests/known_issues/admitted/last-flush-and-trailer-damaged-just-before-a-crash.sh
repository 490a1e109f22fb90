#!/usr/bin/env bash
# The machine stops just after a commit, which loses db-shm, and one byte of that commit goes bad. So does the trailer of its segment.
# Right: the row is kept, or opening is refused. CONTROL=1 waits 4 s before the stop.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$here/log_loss.bash"

crash_after '
for n in range(20): commit("%02d" % n)
if not triggered: time.sleep(4)
spoil("19")
with open("db-commits", "r+b") as log:
    for end in range(4 << 20, os.path.getsize("db-commits") + 1, 4 << 20): os.pwrite(log.fileno(), bytes(8), end - 8)'
rm db-shm
"$wharf" scan db t >/dev/null 2>&1 || right "opening is refused"
(($(kept_by db) == 20)) && right "every row is kept"
wrong "it opens with $(kept_by db) of 20 acknowledged rows, and says nothing"

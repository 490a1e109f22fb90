#!/usr/bin/env bash
# After a crash db-shm is lost, the log is cut short, and the header's note of how far the log had got goes bad.
# Right: the rows are kept, or opening is refused. CONTROL=1 leaves the note alone.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$here/log_loss.bash"

crash_after '
for n in range(20): commit("%02d" % n)
with open("db-commits", "r+b") as log: log.truncate(log.read(8 << 20).index(b"<10>" * 4))
if triggered:
    with open("db", "r+b") as main: os.pwrite(main.fileno(), b"####", 144)'
rm db-shm
"$wharf" scan db t >/dev/null 2>&1 || right "opening is refused"
(($(kept_by db) == 20)) && right "every row is kept"
wrong "it opens with $(kept_by db) of 20 acknowledged rows, and says nothing"

#!/usr/bin/env bash
# A service is killed just after a commit. Both copies of that commit are then damaged, and db-note is deleted.
# Right: every row is there, or the log is refused. CONTROL=1 keeps the note.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"
source "$here/log_loss.bash"

crash_after 'for n in range(20): commit("%02d" % n)'
python3 - <<'PYTHON' || cannot "the set-up failed"
import os, re
with open("db-commits", "r+b") as log:
    places = [found.start() for found in re.finditer(b"(<19>){4,}", log.read())]
    assert len(places) == 2
    for place in places:
        os.pwrite(log.fileno(), b"#", place)
PYTHON
triggered && rm db-note
rows=$("$wharf" scan db t --count 2>&1)
status=$?
[[ $rows == 20 || $status == [36] ]] && right "status $status: $(brief "$rows")"
wrong "20 commits returned, and the database opens with $rows rows"

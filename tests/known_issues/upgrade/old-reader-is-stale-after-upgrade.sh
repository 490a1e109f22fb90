#!/usr/bin/env bash
# A reporting program of the older release, whose user cannot write, is paused for 2 s in its open. Meanwhile the database is upgraded,
# and a row is changed. Right: the upgrade is refused, or the reader's open or new snapshot fails, or it shows the change.
# strace only makes the pause. CONTROL=1: no pause. RELEASE=6de8f10 tries 0.1.0.
source "$(dirname "$0")/../lib.sh"
source "$support/upgrade/releases.bash"
((EUID == 0)) || cannot "needs root, to be another user"
needs strace strace
release "${RELEASE:-d3994ee}"
umask 022
chmod 755 .
"$old/bin/wharf" put db customs box-7 cleared || wrong "the set-up failed"
cat >reader.py <<'PY'
import os, time, wharf
os.setuid(65534)
try:
    db = wharf.open("db", read_only=True)
    while not os.path.exists("done"):
        time.sleep(0.01)
    with db.snapshot() as snapshot:
        print(snapshot.get(snapshot.find_table("customs"), b"box-7").decode())
except wharf.Error as error:
    print(type(error).__name__)
PY
pause=(-e inject=pread64:delay_exit=2000000:when=1)
[[ ${CONTROL:-} == 1 ]] && pause=()
PYTHONPATH=$old/python timeout 30 strace -o trace -P "$work/db-log" -e trace=pread64 "${pause[@]}" python3 reader.py >seen &
for ((n = 0; n < 500; n++)); do grep -qs pread trace && break || sleep 0.01; done
sleep 0.3
"$wharf" put db customs box-7 held 2>said
status=$?
touch "done"
wait
((status == 0)) || right "the upgrade was refused with $status"
[[ $(<seen) == cleared ]] && wrong "a snapshot that began after \"held\" was committed gives \"cleared\", with no error"
right "the reader gives $(<seen)"

#!/usr/bin/env bash
# A program commits and exits without closing the database. Whoever reads its output unmounts the disk as soon as that ends.
# Right: the unmount succeeds each time. CONTROL=1 waits for the exit status first.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

unshare --mount true 2>/dev/null || cannot "this needs root"
mkdir disk
busy=$(unshare --mount python3 - <<'PYTHON'
import ctypes, os, subprocess
libc, busy = ctypes.CDLL(None), 0
for _ in range(20):
    assert libc.mount(b"none", b"disk", b"tmpfs", 0, None) == 0
    code = "import os, wharf; db = wharf.open('disk/db'); db.table('t'); os._exit(0)"
    with subprocess.Popen(["python3", "-c", code], stdout=subprocess.PIPE) as program:
        program.stdout.read()
        if os.environ["CONTROL"] == "1":
            program.wait()
        busy += libc.umount(b"disk") != 0
print(busy)
PYTHON
) || cannot "the set-up failed"
((busy == 0)) && right "all 20 unmounts succeeded"
wrong "$busy of 20 unmounts found the disk busy"

#!/bin/bash
# The file system of a quorum's primary turns read-only after an error, at a moment when no commit is under way. Its writers open the
# database for each job, as the command does, so all fail at the open. The two healthy hosts must take over, and the
# status must not exit with 0 meanwhile.
# CONTROL=1 has one writer that was already attached try to overwrite a row.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
source "$support/quorum.bash"
new_disk a ext4 400M
mount -o remount,errors=remount-ro a
DEVICE=${device##*/} trial <<'PY'
import contextlib, wharf
from quorum import *
put = lambda name: command("put", name + "/db", "boxes", "box-1", "here", "--timeout", "2")
put("a")
cluster = Quorum()
if CONTROL:
    db = wharf.open("a/db", timeout=2)
    boxes = db.table("boxes")
    db.update(lambda txn: txn.put(boxes, b"box-1", b"near"))
time.sleep(3)
with open(f"/sys/fs/ext4/{os.environ['DEVICE']}/trigger_fs_error", "w") as trigger: trigger.write("a test")
if os.system("touch a/probe 2>/dev/null") == 0: cannot("the file system stayed writable")
if CONTROL:
    with contextlib.suppress(wharf.Error): db.update(lambda txn: txn.put(boxes, b"box-1", b"away"))
if until(lambda: any(put(name).returncode == 0 for name in "abc"), 25): right("another host took over")
wrong(f"no host has taken a commit for 25 s; the primary is still {cluster.primary()}, and the statuses exit with",
      [cluster.cluster("status", name).returncode for name in "abc"])
PY

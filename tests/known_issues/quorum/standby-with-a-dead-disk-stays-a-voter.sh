#!/bin/bash
# The file system of one of a quorum's three hosts turns read-only after an error. It is a standby, and its relay runs on. A dead host
# stops being a voter after 5 s, and a relay may be restarted at any moment. So when the primary's relay is restarted 20 s
# later, the two healthy hosts must go on committing.
# CONTROL=1 also kills that standby's relay when its disk fails.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
source "$support/quorum.bash"
new_disk c ext4 400M
mount -o remount,errors=remount-ro c
DEVICE=${device##*/} trial <<'PY'
from quorum import *
os.mkdir("a")
commits = lambda: any(command("put", name + "/db", "boxes", "box-1", str(time.time()), "--timeout", "2").returncode == 0 for name in "ab")
commits()
cluster = Quorum()
time.sleep(1)
with open(f"/sys/fs/ext4/{os.environ['DEVICE']}/trigger_fs_error", "w") as trigger: trigger.write("a test")
if os.system("touch c/probe 2>/dev/null") == 0: cannot("the file system stayed writable")
if CONTROL: cluster.kill("c")
until(lambda: commits() and False, 20)
primary = cluster.await_primary()
voters = ", ".join(cluster.status(primary)["voters"])
cluster.relays[primary].terminate()
cluster.relays[primary].wait()
cluster.start(primary)
if until(commits, 25): right(f"the voters were {voters}, and commits go on after the restart")
waits = [problem for problem in cluster.status(primary)["problems"] if "election" in problem]
wrong(f"20 s after c's disk died the voters were still {voters}; 25 s after a clean restart of one relay nothing commits:", *waits)
PY

#!/usr/bin/env bash
# A lagging standby's disk is full as its relay is upgraded from 0.7.2, and is freed soon after. Later there are two failovers in a row.
# Right: the second primary is held as it returns. CONTROL=1 does not fill the disk.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
source "$support/small-disk.bash"
small_disk 200
with_hosts <<'END'
import glob
from hosts import *
a, b = everyone = hosts(["a", "db"])
set_up(everyone)
program = start([sys.executable, "-c", "import time, wharf; db = wharf.open('db/db', local_reads=True); time.sleep(99)"], "program.said")
time.sleep(1)
b.stop()
for note in "followed", "has-standbys", "standby-*":  # a standby of 0.7.2 has none of these
    os.remove(*glob.glob("db/.db-relay/" + note))
if not CONTROL:
    os.system("cat /dev/zero >db/filler 2>/dev/null")
b.start()
time.sleep(3)
os.system("rm -f db/filler")
await_(lambda: a.is_well(1) and b.is_well(), "both are well")
a.kill()
b.promote()
b.kill()
program.kill()
program.wait()
a.start()
a.promote()
must("put", a.db, "t", "k", "later")
a.kill()
b.start()
time.sleep(2)
judge_replaced(b)
END

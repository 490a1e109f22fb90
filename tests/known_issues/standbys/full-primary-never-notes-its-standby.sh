#!/usr/bin/env bash
# A lagging primary's disk is full from before its first standby joins until it dies. That standby is promoted.
# Right: the old primary confirms nothing as it returns with room. CONTROL=1 frees the disk before it dies.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
source "$support/small-disk.bash"
small_disk 200
with_hosts <<'END'
from hosts import *
a, b = hosts(["db", "b"])
must("put", a.db, "t", "k", "first")
must("cluster", "init", a.db, "--key-out", "key", "--lagging")
a.start()
await_(lambda: a.status().get("relay") and command("put", a.db, "t", "k", "first")[0] == 0, "the relay runs")
time.sleep(2)
os.system("cat /dev/zero >db/filler 2>/dev/null")
b.start()
await_(lambda: b.has("k", "first") and b.is_well(), "b follows")
if CONTROL:
    os.remove("db/filler")
time.sleep(3)
a.kill()
if not CONTROL:
    os.remove("db/filler")
b.promote()
must("put", b.db, "t", "k", "later")
b.kill()  # so that the two relays cannot meet
a.start()
time.sleep(3)
judge_replaced(a)
END

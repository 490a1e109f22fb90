#!/usr/bin/env bash
# A lagging primary's disk is full as a known standby returns at a new address. That standby is then retired with `cluster remove`.
# Right: it stays forgotten, so the primary commits after a restart. CONTROL=1 does not fill the disk.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
source "$support/small-disk.bash"
small_disk 200
with_hosts <<'END'
from hosts import *
a, b = everyone = hosts(["db", "b"])
set_up(everyone)
time.sleep(1)
b.kill()
time.sleep(2)
if not CONTROL:
    os.system("cat /dev/zero >db/filler 2>/dev/null")
b.port = free_port()
b.address = f"127.0.0.1:{b.port}"
b.start()
await_(lambda: b.is_well(), "b follows")
time.sleep(2)
b.kill()
time.sleep(2)
must("cluster", "remove", a.db, "b")
os.system("rm -f db/filler")
time.sleep(3)
a.stop()
a.start()
time.sleep(3)
put = command("put", a.db, "t", "k", "x", "--timeout", 2)
(wrong if put[0] else right)(f"put gave {put}")
END

#!/usr/bin/env bash
# Standbys have disks of 48 MB. 100 rows of 1 KB are overwritten until the logs are large, and then rows are added.
# Right: 1 MB of them fits. CONTROL=1 leaves out the overwrites.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
source "$support/hosts.bash"
for host in b c; do mount_at $host -t tmpfs -o size=48m,mode=755 none; done
with_hosts <<'END'
from hosts import *
import wharf
a, b, c = everyone = hosts("abc")
set_up(everyone, "--failover-after", 2, etcd=Etcd())
db = wharf.open(a.db, timeout=5)
table = db.table("t")
def put(keys): db.update(lambda txn: [txn.put(table, b"%07d" % key, os.urandom(1000)) for key in keys])
def logs_have_grown():
    for _ in range(10): put(range(100))
    return all(shutil.disk_usage(host.name).used > 36 << 20 for host in (b, c))
if not CONTROL:
    await_(logs_have_grown, "the logs grow")
    time.sleep(3)
rows = refusals = 0
while rows < 1000 and refusals < 50:
    try:
        put(range(100 + rows, 150 + rows))
        rows += 50
    except wharf.NoSpaceError:
        refusals += 1
        time.sleep(.2)
(right if rows >= 1000 else wrong)(f"{rows} rows of 1 KB were added")
END

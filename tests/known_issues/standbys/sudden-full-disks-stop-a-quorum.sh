#!/usr/bin/env bash
# Another program fills both standbys' disks while commits that add pages are on their way to them. Right: reads go on.
# CONTROL=1 fills the disks before those commits.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
source "$support/hosts.bash"
for host in b c; do mount_at $host -t tmpfs -o size=200m,mode=755 none; done
with_hosts <<'END'
from contextlib import suppress
from hosts import *
import wharf

a, b, c = made = hosts("abc")
set_up(made, "--failover-after", 5, etcd=Etcd())

def fill_disks():
    for host in (b, c):
        with suppress(OSError), open(host.name + "/other", "wb", 0) as other:
            while True:
                other.write(bytes(1 << 20))

def insert(batch):
    with suppress(wharf.Error):
        db.update(lambda txn: [txn.put(rows, b"%d-%d" % (batch, row), os.urandom(1000)) for row in range(1000)])

db = wharf.open(a.db, timeout=2)
rows = db.table("rows")
if CONTROL:
    fill_disks()
    time.sleep(1)
for host in (b, c):
    host.relay.send_signal(signal.SIGSTOP)
writers = [threading.Thread(target=insert, args=(batch,)) for batch in range(30)]
for writer in writers:
    writer.start()
for writer in writers:
    writer.join()
if not CONTROL:
    fill_disks()
for host in (b, c):
    host.relay.send_signal(signal.SIGCONT)
time.sleep(8)
if comes_true(lambda: any(command("get", host.db, "t", "k", "--timeout", 2)[0] == 0 for host in made), 15):
    right("reads go on")
wrong("no host answers: " + b.said().splitlines()[-1])
END

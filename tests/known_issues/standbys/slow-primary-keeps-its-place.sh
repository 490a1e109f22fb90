#!/usr/bin/env bash
# Each sync on a quorum's primary takes half a second, and the standbys' disks are sound. A standby's program keeps writing.
# Right: another host becomes the primary within 20 s. With CONTROL=1 those syncs fail instead.
source "$(dirname "$0")/../lib.sh"
source "$support/syncs.bash"
source "$support/hosts.bash"
export SHIM=$LD_PRELOAD
unset LD_PRELOAD
with_hosts <<'END'
from hosts import *
a, b, c = everyone = hosts("abc")
set_up(everyone, etcd=Etcd())
must("cluster", "allow-writes", a.db)
a.stop()
os.environ["LD_PRELOAD"] = os.environ["SHIM"]
a.start()
del os.environ["LD_PRELOAD"]
await_(lambda: a.cluster("switch", "--to", "a")[0] == 0 and a.is_well(2), "a leads again")
open("failing" if CONTROL else "slow", "w").close()
def has_moved():
    command("put", b.db, "t", "k", "v", "--timeout", 5)
    return primary_of([b, c])
if comes_true(has_moved, 20):
    right("another host is the primary")
began = time.monotonic()
must("put", b.db, "t", "k", "w")
wrong(f"a is still the primary, and a commit on b takes {time.monotonic() - began:.1f} s")
END

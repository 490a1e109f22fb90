#!/usr/bin/env bash
# c is removed while it is down. The quorum ends with `leave`, and a gets lagging standbys. c joins with an empty folder, follows, and its relay restarts.
# Its marks note no epoch, as after 0.7.0. Right: c follows again. CONTROL=1 keeps the marks that do.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
import glob
from hosts import *
etcd = Etcd(); a, b, c = all_ = hosts("abc"); set_up(all_, etcd=etcd); time.sleep(1.5)
c.stop()
if not CONTROL:
    for mark in glob.glob(".wharf-epoch-*"): os.remove(mark)
for h in (c, b): must("cluster", "remove", a.db, h.name)
for h in (c, b, a): h.stop()
must("cluster", "leave", a.db); must("cluster", "init", a.db, "--lagging"); a.start(); c.empty(); c.start()
await_(lambda: c.has("k", "first"), "c follows"); time.sleep(2)
c.stop(); c.start(); must("put", a.db, "t", "k", "second")
if not comes_true(lambda: c.has("k", "second"), 10): wrong(f"c has stopped: {c.status()['problems']}")
right("c follows")
END

#!/usr/bin/env bash
# A conversion with every host up, and a writer under `wharf cluster run`. One of three etcd URLs is silent, as when its machine is off.
# Right: the pause is under a second, and the program lives. CONTROL=1 has all three answer. RESTART=1 times a restart of the primary of a quorum instead.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
etcd = Etcd(); all_ = hosts(os.environ.get("HOSTS", "abc")); a = all_[0]; port = int(etcd.url.split(":")[-1]); p, q = Proxy(port), Proxy(port)
E = ["--etcd", f"{etcd.url},http://{p.address},http://{q.address}"]; set_up(all_)
if os.environ.get("RESTART"):
    a.stop(); a.start(*E); await_(lambda: len(a.status()["voters"]) == 3 and a.is_well(), "quorum"); must("cluster", "switch", a.db, "--to", "a"); time.sleep(1)
q.holds = not CONTROL
W = """
import wharf, time, os, sys
db = wharf.open(sys.argv[1]); t = db.table('t')
while True:
    try: db.update(lambda x: x.put(t, b'w', os.urandom(4))); print('at', time.time(), os.getpid(), flush=True)
    except wharf.Error as e: print('error', e, flush=True)
    time.sleep(.005)
"""
for h in all_: start([WHARF, "cluster", "run", h.db, "--", sys.executable, "-c", W, h.db], "w")
time.sleep(2); t = time.time(); a.stop(); t = time.time() - t; a.start(*E); time.sleep(14)
L = [l.split() for l in open("w")]; at = [l for l in L if l[0] == "at"]; T = [float(l[1]) for l in at] + [time.time()]
gap = max(y - x for x, y in zip(T, T[1:]))
(wrong if gap > 1 else right)(f"pause {gap:.2f} s, stop {t:.2f} s, {len({l[2] for l in at})} programs ran, {sum(l[0] == 'error' for l in L)} errors")
END

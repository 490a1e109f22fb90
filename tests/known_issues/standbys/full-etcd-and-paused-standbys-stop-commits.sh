#!/usr/bin/env bash
# etcd is out of space (ETCD=down: killed). The relay of b is paused for 2 s, and 4 s later that of c.
# Right: commits and reads go on. CONTROL=1 leaves etcd alone.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
etcd = Etcd(); a, b, c = all_ = hosts("abc"); set_up(all_, etcd=etcd); time.sleep(1)
def post(path, body): return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(etcd.url + "/v3/maintenance/" + path, json.dumps(body).encode()))
if os.environ.get("ETCD") == "down": etcd.kill()
elif not CONTROL: post("alarm", {"action": "ACTIVATE", "memberID": post("status", {})["header"]["member_id"], "alarm": "NOSPACE"})
time.sleep(4)
for h in (b, c): h.relay.send_signal(signal.SIGSTOP); time.sleep(2); h.relay.send_signal(signal.SIGCONT); time.sleep(4)
if not comes_true(lambda: (p := primary_of(all_)) and command("put", p.db, "t", "k", "2", "--timeout", 1)[0] == 0, 10): wrong("commits have stopped")
right("commits go on")
END

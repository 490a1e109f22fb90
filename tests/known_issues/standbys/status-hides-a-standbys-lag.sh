#!/usr/bin/env bash
# A standby's relay is down while the primary commits. 8 s later it starts again, and catches up over a slow link.
# Right: its lag is the age of the oldest commit that it lacks, so `status --max-lag 5` lists a problem there. CONTROL=1 asks the primary instead.
# HOW=primary restarts the primary's relay too, and asks there.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
a, b = everyone = hosts("ab", proxied=True)
set_up(everyone)
b.stop()
fill(a.db, 20)
time.sleep(8)
a.proxy.rate = 1e6
asked = a if CONTROL else b
if os.environ.get("HOW") == "primary" and not CONTROL:
    a.stop()
    a.start()
    asked = a
b.start()
await_(lambda: b.state() == "following", "b follows")
time.sleep(0.5)
status = asked.status("--max-lag", 5)
seen = status["primary"] or status["standbys"][0]
if seen["lag_commits"] == 0:
    cannot("b has caught up already")
if not status["problems"]:
    wrong(f"b lacks {seen['lag_commits']} commits that are over 8 s old, but {asked.name} shows a lag of {seen['lag_seconds']} s and no problem")
right(f"{asked.name} says: {status['problems']}")
END

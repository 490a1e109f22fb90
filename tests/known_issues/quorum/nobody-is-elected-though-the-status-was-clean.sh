#!/bin/bash
# A new quorum of three is safe from the loss of a host once `wharf cluster status` exits with 0. Its hosts join one by
# one, and the primary is lost just after that status. So a standby must take over. It tries up to 12 new clusters.
# CONTROL=1 waits a second more before the loss.
source "$(dirname "$0")/../lib.sh"
source "$support/quorum.bash"
trial <<'PY'
from quorum import *
began, top = time.monotonic(), os.getcwd()
for attempt in range(1, 13):
    os.makedirs(f"{top}/{attempt}/a")
    os.chdir(f"{top}/{attempt}")
    command("put", "a/db", "boxes", "box-1", "here")
    cluster = Quorum(starts=False)
    for name in "ac": cluster.start(name)
    until(lambda: len(cluster.status("a").get("voters", "")) == 2, 10)
    time.sleep(random.uniform(0.3, 0.6))
    cluster.start("b")
    while cluster.cluster("status", "a").returncode:
        if time.monotonic() > began + 70: cannot("the status never exited with 0")
    if CONTROL: time.sleep(1)
    cluster.kill("a")
    if not until(cluster.primary, 15):
        status = cluster.status("b")
        wrong(f"cluster {attempt}: the status exited with 0, the primary died, and nobody was elected in 15 s; the voters are {status['voters']};",
              "; ".join(problem for problem in status["problems"] if "election" in problem or "vouch" in problem))
    end_children()
    os.system(f"rm -r {top}/{attempt}/*")
    if time.monotonic() > began + 50: break
right(f"a standby took over in all {attempt} clusters")
PY

#!/bin/bash
# One of a quorum's four hosts dies. A dead host stops being a voter after 5 s, and a relay may be restarted at any moment.
# So when the primary's relay is restarted 15 s later, the three that are left must go on committing.
# HOW=five has five hosts, of which two die. CONTROL=1 has three hosts, of which one dies.
source "$(dirname "$0")/../lib.sh"
source "$support/quorum.bash"
trial <<'PY'
from quorum import *
names, dead = ("abc", "c") if CONTROL else ("abcde", "de") if HOW == "five" else ("abcd", "d")
os.mkdir("a")
command("put", "a/db", "boxes", "box-1", "first")
cluster = Quorum(names)
commits = lambda: (name := cluster.primary()) and command("put", name + "/db", "boxes", "box-1", "next").returncode == 0
for name in dead: cluster.kill(name)
time.sleep(15)
if not until(commits, 10): cannot("the others did not go on")
primary = cluster.await_primary()
voters = ", ".join(cluster.status(primary)["voters"])
cluster.relays[primary].terminate()
cluster.relays[primary].wait()
cluster.start(primary)
if until(commits, 25): right(f"the voters were {voters}, and commits go on after the restart")
waits = [problem for problem in cluster.status(primary)["problems"] if "election" in problem]
wrong(f"15 s after the death the voters were still {voters}; 25 s after a clean restart of one relay nothing commits:", *waits)
PY

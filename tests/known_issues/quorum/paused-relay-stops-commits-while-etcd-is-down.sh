#!/bin/bash
# etcd is down, and the primary's relay is paused for 2 s. Commits and reads go on while etcd is down, the spare covers a pause
# of up to 10 s, and a paused relay reconnects by itself. No host has failed or restarted, so commits must go on afterwards.
# CONTROL=1 leaves out the pause.
source "$(dirname "$0")/../lib.sh"
source "$support/quorum.bash"
trial <<'PY'
from quorum import *
os.mkdir("a")
commits = lambda: command("put", "a/db", "boxes", "box-1", "here", "--timeout", "2").returncode == 0
commits()
cluster = Quorum()
time.sleep(1)
cluster.etcd.kill()
time.sleep(1)
if not commits(): cannot("commits stopped before the pause")
if not CONTROL: cluster.relays["a"].send_signal(signal.SIGSTOP)
time.sleep(2)
during = "went on" if commits() else "stopped"
cluster.relays["a"].send_signal(signal.SIGCONT)
time.sleep(1)
if until(commits, 20): right("commits go on")
reads = [command("get", name + "/db", "boxes", "box-1", "--timeout", "1").returncode for name in "abc"]
wrong(f"commits {during} during the pause; for 20 s since the relay woke there has been none, and reads on the three hosts exit with {reads}")
PY

#!/usr/bin/env bash
# `cluster run` runs a shell script that starts a worker. The worker needs 1 s after SIGTERM to finish. The host is demoted.
# Right: the program and its children get SIGTERM, and SIGKILL only 5 s later. CONTROL=1 runs the worker with no script around it.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
cat >worker.py <<'END'
import signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
open("started", "w")
if signal.sigtimedwait([signal.SIGTERM], 60):
    time.sleep(1)
    open("finished", "w")
END
with_hosts <<'END'
from hosts import *
must("put", "db", "t", "k", "first")
must("cluster", "init", "db", "--lagging")
worker = [sys.executable, "worker.py"]
start([WHARF, "cluster", "run", "db", "--", *(worker if CONTROL else ["sh", "-c", '"$@" & wait', "sh", *worker])], "run.said")
await_(lambda: os.path.exists("started"), "the worker starts")
must("cluster", "demote", "db")
if not comes_true(lambda: os.path.exists("finished"), 8):
    wrong("the worker was killed within 1 s of its SIGTERM")
right("the worker had time to finish")
END

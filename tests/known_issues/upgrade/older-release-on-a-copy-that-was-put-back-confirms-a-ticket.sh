#!/usr/bin/env bash
# A closed database is copied, gives out a ticket, and the copy is put back. 0.2.0 opens it first and commits, and this release joins that session.
# Right: the ticket is not confirmed. With CONTROL=1 this release opens it first.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
source "${here:?}/releases.bash"
release 386f9cf
OLDER=${old:?}/python timeout 90 python3 - <<'PY'
import os, shutil, subprocess, sys
from histories import CONTROL, job, judge, put_back
job(b"first")
shutil.copytree("live", "copy")
lost = [job(b"invoice")]
put_back("copy")
first = subprocess.Popen([sys.executable, "-u", "-c", """
import sys, wharf
with wharf.open("live/db") as db:
    for number in range(20): db.update(lambda txn: txn.put(txn.create_table("t"), b"job%d" % number, b"v"))
    print()
    sys.stdin.read()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
    env=os.environ if CONTROL else {**os.environ, "PYTHONPATH": os.environ["OLDER"]})
with first:
    if not first.stdout.readline(): sys.exit(77)
    judge(lost)
PY

#!/usr/bin/env bash
# A crashed database is copied with its log. A job with a timeout of 0.1 s uses it, and the copy is at once written over the files.
# Right: as jobs use the copy, that job's ticket is not confirmed. With CONTROL=1 it has a timeout of 5 s.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
timeout 90 python3 - <<'PY'
import os, shutil
from histories import CONTROL, job, judge
job(b"first", crashes=True)
shutil.copytree("live", "copy")
lost = [job(b"invoice", timeout=5 if CONTROL else 0.1)]
for name in os.listdir("copy"): shutil.copyfile(f"copy/{name}", f"live/{name}")
for number in range(3): job(b"job%d" % number)
judge(lost)
PY

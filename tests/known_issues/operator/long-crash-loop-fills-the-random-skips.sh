#!/usr/bin/env bash
# A crashed database is copied with its log. A worker then crashes twice a second for nine minutes, and the copy is put back.
# Right: as 1,200 jobs use the copy, no ticket of the lost history is confirmed. With CONTROL=1 the crashes last for one minute.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
timeout 800 python3 - <<'PY'
import shutil, time
from histories import CONTROL, job, judge, put_back
job(b"first", crashes=True)
shutil.copytree("live", "copy")
lost, end = [], time.monotonic() + (60 if CONTROL else 530)
while time.monotonic() < end:
    lost.append(job(b"invoice%d" % len(lost), crashes=True))
    time.sleep(0.45)
put_back("copy")
for number in range(1200): job(b"job%d" % number)
judge(lost)
PY

#!/usr/bin/env bash
# A ticket is confirmed. The closed file's rights are then set anew before each of 160 jobs, which has the effect of as many restarts.
# Right: the ticket is still confirmed. With CONTROL=1 there are 140 jobs.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
timeout 90 python3 - <<'PY'
import sys, wharf
from histories import CONTROL, PATH, is_confirmed, job, make_a_break
ticket = job(b"invoice")
for number in range(140 if CONTROL else 160):
    make_a_break()
    job(b"job%d" % number)
with wharf.open(PATH) as db: confirmed = is_confirmed(db, ticket)
print("the ticket is", "confirmed" if confirmed else "no longer known")
sys.exit(not confirmed)
PY

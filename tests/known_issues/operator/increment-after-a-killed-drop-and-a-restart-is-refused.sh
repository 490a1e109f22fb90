#!/usr/bin/env bash
# A backup has to finish a killed drop in its own memory. The database is tidied and closed, and its rights are set anew, which has the effect of a restart.
# Right: an increment is made, and restores. With CONTROL=1 a row is committed first.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
timeout 90 python3 - <<'PY' || exit
import wharf
from histories import CONTROL, PATH, back_up_beside_a_killed_drop, job, make_a_break
job(b"first")
back_up_beside_a_killed_drop("full", can_commit=False)
with wharf.open(PATH) as db: db.checkpoint()
make_a_break()
if CONTROL: job(b"later")
PY
said=$("${wharf:?}" backup live/db next --since full 2>&1 && "$wharf" verify full next 2>&1) || wrong "$said"
right "the increment restores"

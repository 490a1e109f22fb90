#!/usr/bin/env bash
# A process is killed while it drops a table. A backup cannot commit the rest of that work, since an exclusive transaction outlasts its timeout.
# Right: the next increment leaves out a table that has not changed. With CONTROL=1 the backup can commit.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib.sh"
timeout 90 python3 - <<'PY'
import sys, wharf
from histories import CONTROL, PATH, back_up_beside_a_killed_drop, job
job(b"first")
with wharf.open(PATH) as db: db.bulk_load(db.table("kept"), ((b"%06d" % number, bytes(1000)) for number in range(10_000)))
full = back_up_beside_a_killed_drop("full", can_commit=CONTROL)
with wharf.open(PATH) as db: pages = db.backup("next", since=full["next_since"])["pages"]
print(f"the increment stores {pages} pages, and its base {full['pages']}")
sys.exit(pages > full["pages"] / 2)
PY

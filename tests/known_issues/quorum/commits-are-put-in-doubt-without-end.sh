#!/bin/bash
# A primary's relay dies, so no majority answers. The commits of the first second give outcome_unknown, and further ones must wait unordered and
# give `busy`. Here the worker makes deferred commits. HOW=short waits for each with a timeout of 0.5 s.
# CONTROL=1 has a timeout of 2 s.
source "$(dirname "$0")/../lib.sh"
source "$support/quorum.bash"
trial <<'PY'
import wharf
from quorum import *
os.mkdir("a")
defers = HOW != "short" and not CONTROL
db = wharf.open("a/db", timeout=2 if CONTROL else 10 if defers else 0.5)
scans = db.table("scans")
cluster = Quorum()
cluster.kill("a")
began, late = time.monotonic(), 0
while (now := time.monotonic()) < began + 10:
    try:
        (db.update_deferred if defers else db.update)(lambda txn: txn.put(scans, b"%f" % now, b"seen"))
    except wharf.OutcomeUnknownError:
        pass
    except wharf.Error:
        continue
    finally:
        time.sleep(0.01)
    late += now > began + 5
(wrong if late else right)(f"{late} commits were ordered, and so put in doubt, 5 to 10 s after the majority was lost")
PY

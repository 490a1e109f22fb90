#!/usr/bin/env bash
# Two programs close together, and the first is paused at each write of its close. Nothing crashes, and nothing is copied.
# Right: a ticket from before is still confirmed after the database has been written and closed again.
# strace makes the pauses. CONTROL=1 has no pause.
source "$(dirname "$0")/../lib.sh"
needs strace strace

timeout 60 python3 - <<'PY' >said
import os, subprocess, sys, time, wharf
db = wharf.open("db")
table = db.table("t")
pause = [] if os.environ.get("CONTROL") else ["-e", "inject=pwrite64:delay_enter=2000000"]
closer = "import wharf; db = wharf.open('db'); print(flush=True); input(); db.close()"
other = subprocess.Popen(["strace", "-o", "trace", "-e", "trace=pwrite64", *pause, sys.executable, "-c", closer],
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
other.stdout.readline()
_, ticket = db.update_deferred(lambda txn: txn.put(table, b"order", b"1"))
db.wait(ticket)
other.stdin.write(b"\n")
time.sleep(0.3)
db.close()
assert other.wait() == 0 and not os.path.exists("db-wal")
with wharf.open("db") as db: db.update(lambda txn: txn.put(table, b"later", b"1"))
with wharf.open("db") as db:
    try: db.wait(ticket)
    except wharf.OutcomeUnknownError as error: print(error); sys.exit(3)
PY
case $? in
  0) right "the ticket was confirmed" ;;
  3) wrong "after clean closes only: $(cat said)" ;;
  *) cannot "the set-up failed" ;;
esac

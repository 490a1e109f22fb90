#!/usr/bin/env bash
# Just after a recovery, a deferred commit waits for the clock. A signal whose handler raises comes 10 ms into the call.
# Right: the call ends within the promised 0.1 s of that, in each of 40 rounds. CONTROL=1 closes the database in place of the crash.
source "$(dirname "$0")/../lib.sh"
worst=0
for round in {1..40}; do
  rm -f db*
  python3 -c '
import os, wharf
db = wharf.open("db")
db.table("t")
if os.getenv("CONTROL") == "1": db.close()
os._exit(0)' || cannot "the set-up failed"
  late=$(python3 -c '
import os, signal, time, wharf
db = wharf.open("db")
t = db.table("t")
db.update(lambda txn: txn.put(t, b"k", b"v"))
signal.signal(signal.SIGALRM, signal.default_int_handler)
began = time.time()
try:
    signal.setitimer(signal.ITIMER_REAL, 0.01)
    db.update_deferred(lambda txn: txn.put(t, b"k", b"w"))
    time.sleep(1)
except KeyboardInterrupt:
    print(round((time.time() - began - 0.01) * 1000), flush=True)
os._exit(0)') || cannot "the program failed"
  ((late > worst)) && worst=$late
  ((worst > 100)) && break
done
((worst <= 100)) && right "the handler ran at most $worst ms late"
wrong "the handler ran $worst ms late"

#!/usr/bin/env bash
# A thread has read without a break for a while. Then it blocks every signal for the first time, db-shm is cut short, and it
# reads again, all within a tick of the clock.
# Right: that read is right or fails, and the program is not killed. 10 tries. CONTROL=1 blocks nothing.
source "$(dirname "$0")/../lib.sh"

ulimit -c 0
cat >reader.py <<'PY'
import os, signal, wharf
db = wharf.open("db")
table = db.table("t")
def read():
    with db.snapshot() as snap:
        assert snap.get(table, b"k") == b"v"
blocked = signal.valid_signals() if os.environ.get("CONTROL") != "1" else ()
for _ in range(50_000):
    read()
signal.pthread_sigmask(signal.SIG_BLOCK, blocked)
os.truncate("db-shm", 0)
try:
    read()
except wharf.Error:
    pass
os._exit(0)
PY
killed=0
for _ in {1..10}; do
  rm -f db*
  "$wharf" put db t k v || cannot "the set-up failed"
  timeout 60 python3 reader.py
  status=$?
  if ((status > 128)); then ((++killed)); elif ((status != 0)); then cannot "the reader ended with status $status"; fi
done 2>/dev/null
((killed == 0)) || wrong "in $killed of 10 tries the program was killed"
right "the program was never killed"

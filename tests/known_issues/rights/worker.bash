# shellcheck shell=bash
# start_worker USER DB: that user opens DB and commits five times a second, until stop_worker USER.
# The outcome of each commit goes to USER.out.
declare -A workers
start_worker() {
  rm -f "$1.stop" "$1.out"
  setpriv --reuid "$1" --regid "$1" --groups $team env PATH=/usr/local/bin:/usr/bin:/bin python3 -uc '
import os, sys, time, wharf
with wharf.open(sys.argv[1]) as db:
    table = db.table("t")
    for n in range(400):
        if os.path.exists(sys.argv[2]): break
        try:
            db.update(lambda txn: txn.put(table, b"n", b"%d" % n))
            print("confirmed")
        except wharf.Error as error:
            print("refused:", error)
        time.sleep(0.2)' "$2" "$1.stop" >"$1.out" 2>&1 &
  workers[$1]=$!
  for _ in {1..150}; do grep -qs confirmed "$1.out" && return; sleep 0.1; done
  cannot "the worker did not start: $(tail -1 "$1.out")"
}
stop_worker() { touch "$1.stop"; wait "${workers[$1]}"; }

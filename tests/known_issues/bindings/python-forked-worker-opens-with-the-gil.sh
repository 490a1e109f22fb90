#!/usr/bin/env bash
# A Python service forks a worker and closes its own handle. Another program then locks the whole file for 6 s, so opens wait. The worker's first call is
# snapshot(), which opens the database for it. After 0.5 s it gets Ctrl-C.
# Right: opening releases the GIL, so the worker's other thread runs, and Ctrl-C ends the wait.
# CONTROL=1 has the worker call table() first.
source "$(dirname "$0")/../lib.sh"
cat >service.py <<'PY'
import fcntl, os, signal, threading, time, wharf

signal.signal(signal.SIGINT, signal.default_int_handler)
db = wharf.open("db")
db.table("orders")
is_locked, tell = os.pipe()
worker = os.fork()
if worker > 0:
    db.close()
    with open("db", "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        os.write(tell, b".")
        time.sleep(0.5)
        os.kill(worker, signal.SIGINT)
        time.sleep(5.5)
    raise SystemExit(os.wait()[1] != 0)

os.close(tell), os.read(is_locked, 1)
beats = [time.monotonic()]
def beat():
    while True:
        time.sleep(0.01), beats.append(time.monotonic())
threading.Thread(target=beat, daemon=True).start()
try:
    db.table("orders") if os.environ.get("CONTROL") == "1" else db.snapshot()
    time.sleep(2)
except KeyboardInterrupt:
    took = time.monotonic() - beats[0]
    time.sleep(0.1)
    print(int(took), int(max(after - before for before, after in zip(beats, beats[1:]))), flush=True)
os._exit(0)
PY
said=$(timeout 60 python3 service.py) && read -r took frozen <<<"$said" && [[ $frozen ]] || cannot "the service failed"
((took < 4 && frozen < 4)) || wrong "Ctrl-C was heard after $took s, and the other thread was frozen for $frozen s"
right "Ctrl-C ended the wait, and the other thread ran"

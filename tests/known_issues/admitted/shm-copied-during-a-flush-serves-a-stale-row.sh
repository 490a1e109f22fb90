#!/usr/bin/env bash
# db-shm is copied while the last commit is being flushed, and that copy is put back once the commit has returned.
# Right: another handle's next read has the commit, or fails. CONTROL=1 makes the copy before the commit.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

build_pauser
saw=$(timeout 60 python3 - <<'PY'
import mmap, os, signal, subprocess, sys, wharf
db = wharf.open("db")
table = db.table("t")
db.update(lambda txn: txn.put(table, b"key", b"old"))
with open("db-shm", "r+b") as file: shared = mmap.mmap(file.fileno(), 0)
older = shared[:]
writer = subprocess.Popen(
    [sys.executable, "-c", 'import os, wharf; db = wharf.open("db"); open("go", "w"); '
     'db.update(lambda txn: txn.put(txn.create_table("t"), b"key", b"new")); os._exit(0)'],
    env=dict(os.environ, LD_PRELOAD=os.path.abspath("pause.so"), PAUSE_AT="sync:*/db-commits", PAUSE_ONCE="go"))
os.waitpid(writer.pid, os.WUNTRACED)
if os.environ["CONTROL"] != "1": older = shared[:]
writer.send_signal(signal.SIGCONT)
assert writer.wait() == 0
shared[:len(older)] = older
try:
    is_stale = db.snapshot().get(table, b"key") == b"old"
except wharf.Error:
    is_stale = False
print("a read gave the row from before an acknowledged commit" if is_stale else "the read was not stale", flush=True)
os._exit(is_stale)
PY
) && right "$saw"
wrong "$(brief "${saw:-the set-up failed or hung}" 220)"

#!/usr/bin/env bash
# -shm is copied while all is quiet. A deferred commit then begins a new segment of the log, and is flushed, but nobody waits for it. The copy is put back,
# another process commits, and all are killed. Right: that commit fails, or is there after reopening. With CONTROL=1 the deferred commit is waited for.
# shellcheck disable=SC1091
source "$(dirname "$0")/../lib.sh"
cat >node.py <<'END'
import os, sys, wharf
db = wharf.open("db")
t = db.table("t")
put = lambda key, value, pad=0: lambda txn: (txn.put(t, key, value), txn.put(t, os.urandom(8), os.urandom(pad)))
def get(key):
    with db.snapshot() as snap: return snap.get(t, key)
def fill():
    while db.stats()["durable"] % (4 << 20) < (4 << 20) - 190000: db.update(put(b"k", b"old", 60000))
for line in sys.stdin:
    try: print(eval(line), flush=True)
    except wharf.Error as error: print("refused:", error, flush=True)
END
said=$(timeout -s KILL 60 python3 -c '
import os, subprocess, sys, time
def start(): return subprocess.Popen([sys.executable, "node.py"], stdin=-1, stdout=-1, text=True, bufsize=1)
def ask(node, line): print(line, file=node.stdin); return node.stdout.readline().strip()
def kill(*nodes):
    for node in nodes: node.kill(); node.wait()
first = start(); ask(first, "fill()")
second = start(); ask(second, "get(b\"k\")")
time.sleep(2.5)
copy = open("db-shm", "rb").read()
ticket = ask(first, "(ticket := db.update_deferred(put(b\"k\", b\"new\", 200000))[1])")
if os.getenv("CONTROL") == "1": ask(first, "db.wait(ticket)")
time.sleep(float(os.getenv("GAP", .1)))
kill(first)
with open("db-shm", "r+b", buffering=0) as file: file.write(copy)
answer = ask(second, "db.update(put(b\"mine\", b\"yes\")) and 1")
kill(second)
last = start()
print("refused" if answer.startswith("refused") else "acknowledged", ask(last, "get(b\"mine\")"), ask(last, "get(b\"k\")"))
kill(last)
' 2>&1)
[[ $said == "refused None b"* || $said == "acknowledged b'yes'"* ]] && right "the later commit, its row, and the deferred one's: $said"
wrong "the later commit, its row, and the deferred one's: $said"

#!/usr/bin/env bash
# A spare is restored from a backup that was taken while a large transaction was being written. Someone runs `wharf checkpoint` on
# it, which is step 3 of docs/guide/upgrading.md, and writes no row.
# Right: a restored copy that nobody has written to still takes its source's increments. CONTROL=1 runs no checkpoint.
source "$(dirname "$0")/../lib.sh"
said=$(WHARF=$wharf python3 - <<'PYTHON'
import os, signal, subprocess, sys, time
def run(*words): return subprocess.run([os.environ["WHARF"], *words], capture_output=True, text=True)
writer = subprocess.Popen([sys.executable, "-c", """
import random, wharf
with wharf.open("db", timeout=60) as db:
    table = db.table("t")
    with db.begin() as txn:
        for i in random.sample(range(200000), 200000): txn.put(table, b"%08d" % i, b"x" * 100)
        print(flush=True)
"""], stdout=subprocess.PIPE)
try:
    writer.stdout.readline()
    bases = []
    while writer.poll() is None and len(bases) < 12:
        time.sleep(0.002 * 1.5 ** len(bases))
        writer.send_signal(signal.SIGSTOP)
        bases.append(f"{len(bases)}.bak")
        assert run("backup", "db", bases[-1]).returncode == 0
        writer.send_signal(signal.SIGCONT)
    assert writer.wait() == 0
finally:
    writer.kill()
for base in bases:
    assert run("backup", "db", "next.bak", "--since", base).returncode == 0 and run("restore", "spare", base).returncode == 0
    if os.environ.get("CONTROL") != "1": run("checkpoint", "spare")
    if (result := run("restore", "spare", "next.bak")).returncode != 0:
        print(result.stderr)
        break
    for name in "spare", "next.bak": os.unlink(name)
PYTHON
) || cannot "the set-up failed"
[[ -z $said ]] || wrong "the spare refused its increment: $said"
right "every spare took its increment"

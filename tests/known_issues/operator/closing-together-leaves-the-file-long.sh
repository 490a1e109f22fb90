#!/usr/bin/env bash
# A database is compacted beside three idle workers, which are then stopped together, as a service is. strace only slows their locks, which keeps them in step.
# Right: the file is short once all have closed (operations.md: compact "leaves that to the last close").
# CONTROL=1: they close one after another.
source "$(dirname "$0")/../lib.sh"
needs strace strace
cat >rounds.py <<'PY'
import os, subprocess, sys, wharf
worker = 'import sys, wharf; db = wharf.open("db"); print(flush=True); sys.stdin.read(); db.close()'
slowly = "strace -o /dev/null -e trace=fcntl -e inject=fcntl:delay_exit=15000".split()
for turn in range(1, 11):
    with wharf.open("db") as db:
        old = db.table("old")
        for n in range(20): db.update(lambda txn: txn.put(old, b"%d" % n, b"." * (1 << 20)))
        db.update(lambda txn: txn.drop_table(old))
    pipes = [os.pipe() for _ in range(3)] if os.environ.get("CONTROL") else [os.pipe()] * 3
    workers = [subprocess.Popen([*slowly, sys.executable, "-c", worker], stdin=pipe[0], stdout=subprocess.PIPE) for pipe in pipes]
    for each in workers: each.stdout.readline()
    subprocess.run([sys.argv[1], "compact", "db", "--rate", "0"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run([sys.argv[1], "put", "db", "t", "k", "v"], check=True)
    for pipe, each in zip(dict.fromkeys(pipes), workers):
        for end in pipe: os.close(end)
        each.wait()
    assert not any(each.wait() for each in workers) and not os.path.exists("db-wal")
    if (found := os.stat("db")).st_size > 10 << 20:
        sys.exit(f"round {turn}: all closed cleanly, and the file is {found.st_size >> 20} MiB long for {found.st_blocks >> 11} MiB")
    os.unlink("db")
PY
said=$(python3 rounds.py "$wharf" 2>&1) && right "the file was short after each of 10 rounds"
wrong "$said"

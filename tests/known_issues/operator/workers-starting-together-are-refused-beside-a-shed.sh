#!/usr/bin/env bash
# A closed database on a full disk has 90 MiB of free pages in runs. Eight workers start together, as a service's do.
# Right: each opens it, or waits for the one who makes room (checkpoints.md: a writer that finds no room "first gives up whole groups of free pages").
# CONTROL=1: they start one after another, and stay open.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"
new_disk disk ext4 300M
cat >worker.py <<'PY'
import sys, wharf
print(flush=True)
sys.stdin.read(1)
try: db = wharf.open("disk/db"); print("opened", flush=True)
except wharf.Error as error: print(type(error).__name__, flush=True)
sys.stdin.read()
PY
cat >rounds.py <<'PY'
import os, subprocess, sys, wharf
for turn in range(1, 6):
    with wharf.open("disk/db") as db:
        old = db.table("old")
        db.bulk_load(old, ((b"%06d" % n, b"." * 1000) for n in range(90_000)))
        db.update(lambda txn: txn.drop_table(old))
    filler, at, size = os.open("disk/other-file", os.O_RDWR | os.O_CREAT), 0, 64 << 20
    while size >= 4096:
        try: os.posix_fallocate(filler, at, size); at += size
        except OSError: size //= 2
    os.close(filler)
    workers = [subprocess.Popen([sys.executable, "worker.py"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) for _ in range(8)]
    for each in workers: each.stdout.readline()
    said = []
    for each in workers:
        each.stdin.write(b"!")
        if os.environ.get("CONTROL"): said.append(each.stdout.readline().decode().strip())
    said = said or [each.stdout.readline().decode().strip() for each in workers]
    for each in workers: each.communicate()
    if set(said) != {"opened"}: sys.exit(f"round {turn}: {' '.join(said)}")
    for name in os.listdir("disk"):
        if name != "lost+found": os.unlink("disk/" + name)
PY
said=$(python3 rounds.py 2>&1) && right "all eight opened it in each of 5 rounds"
wrong "$said"

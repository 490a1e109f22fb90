#!/usr/bin/env bash
# An earlier copy of -shm is put back while the background checkpointer may be at work, and both handles close. It is a race, tried for 80 s.
# Right: the database opens again, with its last commit. CONTROL=1 puts nothing back.
source "$(dirname "$0")/../lib.sh"
said=$(python3 - 2>&1 <<'PY'
import contextlib, os, random, sys, time, wharf

def commit(db, table, rng, count, mark):
    for _ in range(count):
        db.update_deferred(lambda txn: txn.put(table, b"f%d" % rng.randrange(50), rng.randbytes(rng.choice([10, 900, 8000]))))
    db.update(lambda txn: txn.put(table, b"m", mark))

end, rounds = time.time() + 80, 0
while time.time() < end:
    rounds += 1
    rng = random.Random(rounds)
    with wharf.open("db", segment_bytes=1 << 17) as db: table = db.table("t")
    db, reader = wharf.open("db"), wharf.open("db")
    commit(db, table, rng, rng.randrange(30), b"old")
    copy = open("db-shm", "rb").read()
    commit(db, table, rng, 30, b"new")
    if os.getenv("CONTROL") != "1":
        with open("db-shm", "r+b", buffering=0) as shm: shm.write(copy)
    with contextlib.suppress(wharf.Error): reader.snapshot().close()
    for handle in reader, db:
        with contextlib.suppress(wharf.Error): handle.close()
    try:
        with wharf.open("db") as db, db.snapshot() as snap: assert snap.get(table, b"m") == b"new"
    except wharf.Error as error: sys.exit("round %d: %s" % (rounds, error))
    for name in os.listdir(): os.remove(name)
print("it opened in each of", rounds, "rounds")
PY
) && right "$said"
wrong "${said//$work/}"

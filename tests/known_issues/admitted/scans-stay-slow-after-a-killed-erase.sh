#!/usr/bin/env bash
# A process erases the first million rows of a table in one transaction, and is killed as soon as that shows. Others only read.
# Right: 3 s later, the first row is found about as quickly as after a checkpoint. CONTROL=1 does not kill it.
source "$(dirname "$0")/../lib.sh"
saw=$(timeout 120 python3 - <<'PY'
import multiprocessing, os, sys, time, timeit, wharf
db = wharf.open("db")
table = db.table("t")
keys = [b"%08d" % n for n in range(1_000_001)]
db.bulk_load(table, ((key, b"job") for key in keys))
def first() -> None:
    with db.snapshot() as snapshot: snapshot.scan(table).first()
def is_erased() -> bool:
    with db.snapshot() as snapshot: return snapshot.get(table, keys[-2]) is None
def purge(txn: wharf.Transaction) -> None:
    for key in keys[:-1]: txn.erase(table, key)
purger = multiprocessing.get_context("fork").Process(target=db.update, args=[purge])
purger.start()
while not is_erased(): time.sleep(0.001)
if os.environ.get("CONTROL") != "1": purger.kill()
purger.join()
time.sleep(3)
before = min(timeit.repeat(first, number=1))
db.checkpoint()
after = min(timeit.repeat(first, number=1))
print(f"it took {before * 1e3:.3f} ms, and {after * 1e3:.3f} ms after a checkpoint")
sys.exit(3 if before > 50 * after else 0)
PY
)
case $? in 0) right "$saw" ;; 3) wrong "$saw" ;; *) cannot "the set-up failed" ;; esac

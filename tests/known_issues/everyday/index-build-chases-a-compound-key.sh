#!/bin/bash
# Right: a new index of records becomes ready though inserts outpace its build. A table has 200,000 readings of two
# sites, under the key (site, sequence). Eight workers append to the first site. A new index must be ready within 30 s.
# CONTROL=1 has them append to the second site, which is the table's end.
source "$(dirname "$0")/../lib.sh"
cat >trial.py <<'PYTHON'
import multiprocessing, os, sys, time, wharf
site = 1 if os.environ.get("CONTROL") else 0
definition = "site integer, sequence integer, reading integer, primary key(site, sequence)"

def work(stop, written):
    with wharf.open("db") as db:
        readings, end = wharf.Records(db, "readings", definition), time.time() + 60
        while not stop.is_set() and time.time() < end:
            with written.get_lock():
                rows = range(100000 + written.value, 101000 + written.value)
                written.value += 1000
            db.update(lambda txn: [readings.put(txn, site=site, sequence=row, reading=row % 1000) for row in rows] and None)

def upgrade():
    with wharf.open("db") as db: wharf.Records(db, "readings", definition + ", index(reading)")

with wharf.open("db") as db:
    readings = wharf.Records(db, "readings", definition)
    db.update(lambda txn: [readings.put(txn, site=row % 2, sequence=row // 2, reading=row % 1000) for row in range(200000)] and None)
stop, written = multiprocessing.Event(), multiprocessing.Value("q", 0)
workers = [multiprocessing.Process(target=work, args=(stop, written), daemon=True) for _ in range(8)]
for worker in workers: worker.start()
while written.value == 0 and all(worker.is_alive() for worker in workers): time.sleep(0.005)
(builder := multiprocessing.Process(target=upgrade, daemon=True)).start()
began, before = time.time(), written.value
builder.join(30)
took, status, were_alive = time.time() - began, builder.exitcode, all(worker.is_alive() for worker in workers)
stop.set()
for worker in workers: worker.join(20)
if not were_alive or status: sys.exit(77)
if status == 0: print(f"the index was ready after {took:.1f} s"); sys.exit(0)
print(f"the index of {200000 + before} records was not ready after {took:.0f} s, in which the workers added {written.value - before}")
sys.exit(10)
PYTHON
said=$(timeout 140 python3 trial.py)
case $? in 0) right "$said" ;; 10) wrong "$said" ;; *) cannot "${said:-the trial failed}" ;; esac

#!/usr/bin/env bash
# A bad deploy adds to two counters. Another program then sets one to 0, and erases the other. The deploy is undone with the `undo` of
# docs/guide/feed.md.
# Right: rows that others have changed since are left alone, and returned.
# CONTROL=1 has the deploy put its values, in place of adding them.
source "$(dirname "$0")/../lib.sh"
python3 - "$project/docs/guide/feed.md" >said 2>&1 <<'PY'
import datetime, os, re, sys, time, wharf
exec(next(code for code in re.findall(r"```python\n(.*?)```", open(sys.argv[1]).read(), re.S) if "def undo(" in code))
count = lambda n: n.to_bytes(8, "little")
db, deploy = wharf.open("db"), wharf.open("db", label="billing 4.2")
owed = db.table("owed")
db.update(lambda txn: [txn.put(owed, key, count(100)) for key in (b"paid", b"closed")])
db.enable_feed(detail="old_values")
time.sleep(0.01)
since = datetime.datetime.now().astimezone()
charge = (lambda txn, key: txn.put(owed, key, count(130))) if os.environ.get("CONTROL") == "1" else lambda txn, key: txn.add(owed, key, 30)
deploy.update(lambda txn: [charge(txn, key) for key in (b"paid", b"closed")])
db.update(lambda txn: (txn.put(owed, b"paid", count(0)), txn.erase(owed, b"closed")))
left = undo(db, "billing 4.2", since)
rows = {key.decode(): int.from_bytes(value, "little", signed=True) for key, value in db.snapshot().scan(owed)}
print(f"undo returned {len(left)} of the 2 rows, and left {rows}")
sys.exit(0 if len(left) == 2 and rows == {"paid": 0} else 3)
PY
case $? in 0) right "$(cat said)" ;; 3) wrong "$(cat said)" ;; *) cannot "$(tail -1 said)" ;; esac

#!/usr/bin/env bash
# A consumer has stored its point in the feed. The database is restored from an older backup, and takes commits. The consumer calls expect_feed.
# Right (events.h: "Until a Feed whose point is `after` has a commit to give, or a failure"): the wait ends, since db.feed refuses that point.
# CONTROL=1 restores nothing.
source "$(dirname "$0")/../lib.sh"
cat >consumer.py <<'PY'
import os, select, wharf

def commit(db, count):
    table = db.table("orders")
    for number in range(count):
        db.update(lambda txn: txn.put(table, b"%d" % number, os.urandom(8)))

with wharf.open("db") as db:
    db.enable_feed()
    db.backup("backup", with_feed=True)
    commit(db, 100)
    with db.snapshot() as snapshot:
        point = snapshot.point()
if os.environ.get("CONTROL") != "1":
    wharf.restore("backup", "db", replace=True)
with wharf.open("db") as db:
    notifier = wharf.Notifier(db)
    try:
        notifier.expect_feed(point)
        commit(db, 50)
        print("ended" if select.select([notifier], [], [], 5)[0] else "sleeps")
    except wharf.Error:
        print("ended")
    notifier.close()
PY
said=$(timeout 60 python3 consumer.py) || cannot "the consumer failed"
[[ $said == ended ]] || wrong "the wait has had no event, 5 s after 50 new commits"
right "the wait ended"

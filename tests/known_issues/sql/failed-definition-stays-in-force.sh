#!/usr/bin/env bash
# A deploy adds unique(email), unique(phone) and expire(seen) to a table of records. Two records share an email, so the definition
# fails with `constraint`, and the deploy is taken back. The old program goes on.
# Right ("a call that fails has changed nothing"): its records are there, and it can store as before.
# CONTROL=1 has the deploy add only unique(email).
source "$(dirname "$0")/../lib.sh"
said=$(python3 - 2>errors <<'PY'
import os, sys, wharf
db = wharf.open("port.db")
old = "id integer primary key, email text, phone text, seen integer"
users = wharf.Records(db, "users", old)
db.update(lambda txn: users.insert(txn, email="bob@example.org", seen=1000))
db.update(lambda txn: [users.insert(txn, email="ann@example.org") for _ in range(2)])
try:
    wharf.Records(db, "users", old + ", unique(email)" + ("" if os.environ.get("CONTROL") == "1" else ", unique(phone), expire(seen)"))
    sys.exit("the definition passed")
except wharf.ConstraintError:
    pass
users = wharf.Records(db, "users", old)
left, outcome = len(list(users.find(db.snapshot()))), "stored"
try:
    db.update(lambda txn: [users.insert(txn, phone="0431") for _ in range(2)])
except wharf.ConstraintError:
    outcome = "refused"
print(f"after the failed definition, {left} of 3 records are found, and two with one phone are {outcome}")
sys.exit(0 if (left, outcome) == (3, "stored") else 3)
PY
)
case $? in
  0) right "$said" ;;
  3) wrong "$said" ;;
  *) cannot "the set-up failed: $(tail -1 errors)" ;;
esac

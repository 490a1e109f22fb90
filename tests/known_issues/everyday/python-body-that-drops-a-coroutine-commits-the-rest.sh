#!/usr/bin/env bash
# A Python body makes one write itself, and calls an async function for the second, whose coroutine it drops.
# Right: both writes are committed, or neither. CONTROL=1 calls a plain function.
source "$(dirname "$0")/../lib.sh"
rows=$(python3 -W ignore -c '
import contextlib, os, wharf
db = wharf.open("db")
table = db.table("t")
def credit(txn): txn.put(table, b"credit", b"1")
async def credit_later(txn): credit(txn)
def body(txn):
    txn.put(table, b"debit", b"1")
    (credit if os.environ.get("CONTROL") == "1" else credit_later)(txn)
with contextlib.suppress(TypeError): db.update(body)
with db.snapshot() as snapshot: print(len(list(snapshot.scan(table))))') || cannot "the program failed"
((rows == 1)) && wrong "one write of two was committed"
right "$rows writes of two were committed"

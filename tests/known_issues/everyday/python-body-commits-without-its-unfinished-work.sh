#!/usr/bin/env bash
# A Python body or `with` block makes a debit, and leaves the credit to work that is never done.
# Right: it is refused, or both are stored. CONTROL=1 makes the credit at once.
source "$(dirname "$0")/../lib.sh"

halves=$(timeout 50 python3 - 2>errors <<'PY'
import asyncio, contextlib, os, wharf
db = wharf.open("db")
table = db.table("t")
current = None  # the transaction, for work that is not given it

def credit():
    current.put(table, b"credit", b"1")

def dropped_generator():
    def steps():
        yield credit()
    steps()

def indirect_callback():
    asyncio.get_running_loop().call_soon(credit)

def failed_task():
    async def task():
        raise LookupError("no such account")
    if hasattr(asyncio, "eager_task_factory"):
        asyncio.eager_task_factory(asyncio.get_running_loop(), task())
    else:  # what an eager task does, before Python 3.12
        with contextlib.suppress(LookupError):
            task().send(None)

def begun_task():
    async def task(txn):
        await asyncio.sleep(3600)
        txn.put(table, b"credit", b"1")
    asyncio.ensure_future(task(current))

def dropped_coroutine():
    async def work():
        credit()
    work()

def body(txn, leave):
    global current
    current = txn
    txn.put(table, b"debit", b"1")
    credit() if os.environ.get("CONTROL") == "1" else leave()

async def in_a_body(leave):
    db.update(lambda txn: body(txn, leave))

async def in_a_block(leave):
    with db.begin() as txn:
        body(txn, leave)
        await asyncio.sleep(0)  # the task begins

halves = []
for name, run, leave in [("a dropped generator", in_a_body, dropped_generator), ("an indirect callback", in_a_body, indirect_callback),
                         ("a failed task", in_a_body, failed_task), ("a block's begun task", in_a_block, begun_task),
                         ("a block's dropped coroutine that uses a global", in_a_block, dropped_coroutine)]:
    with contextlib.suppress(TypeError):
        asyncio.run(run(leave))
    with db.begin() as txn:
        if txn.get(table, b"debit") != txn.get(table, b"credit"):
            halves.append(name)
        txn.erase(table, b"debit")
        txn.erase(table, b"credit")
print(", ".join(halves))
PY
) || cannot "the program failed: $(tail -1 errors)"
[[ -z $halves ]] || wrong "only the debit was stored beside $halves"
right "each stored both writes or neither"

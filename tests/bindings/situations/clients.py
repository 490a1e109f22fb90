"""The clients of table.py for Python, asyncio and the command. The first argument says which."""

import asyncio
import os
import subprocess
import sys
from functools import cache

import wharf
import wharf.aio

interface, path, timeout_ms, read_only = sys.argv[1:]
timeout = int(timeout_ms) / 1000


def get(rows):
    return rows.get(rows.find_table("t"), b"k").decode()


def put(value):
    return lambda rows, *_: rows.put(rows.create_table("t"), b"k", value.encode())


def within(view, body):
    with view:
        return body(view)


def read_and_end(txn):
    value = get(txn)
    txn.rollback()
    return value


def python_ways():
    db = cache(lambda: wharf.open(path, timeout=timeout, read_only=read_only == "1"))
    return {
        "read-snapshot": lambda _: within(db().snapshot(), get),
        "transact-begin": lambda _: read_and_end(db().begin()),
        "transact-update": lambda _: db().update(get),
        "write-begin": lambda value: within(db().begin(), put(value)),
        "write-update": lambda value: db().update(put(value)),
        "write-deferred": lambda value: db().wait(db().update_deferred(put(value))[1]),
        "write-many": lambda value: db().wait(db().update_many(put(value), range(2))[-1][1]),
    }


def asyncio_ways():
    run = asyncio.new_event_loop().run_until_complete
    db = cache(lambda: run(wharf.aio.open(path, timeout=timeout, read_only=read_only == "1")))

    def commit(value):
        txn = db().begin()
        put(value)(txn)
        run(db().commit(txn))

    return {
        "read-snapshot": lambda _: within(db().snapshot(), get),
        "transact-begin": lambda _: read_and_end(db().begin()),
        "transact-update": lambda _: run(db().update(get)),
        "write-begin": commit,
        "write-update": lambda value: run(db().update(put(value))),
    }


def command_ways():
    def run(*words):
        done = subprocess.run([os.environ["WHARF_COMMAND"], *words], capture_output=True, text=True)
        if done.returncode != 0:
            raise (wharf.OutcomeUnknownError if done.returncode == 7 else wharf.Error)(repr(done.stderr))
        return done.stdout.strip()

    def on_database(verb, *words):
        return run(verb, "--timeout", str(timeout), path, *words)

    return {
        "read-get": lambda _: on_database("get", "t", "k"),
        "read-scan": lambda _: on_database("scan", "t").split()[-1],
        "write-put": lambda value: on_database("put", "t", "k", value),
    }


ways = {"python": python_ways, "asyncio": asyncio_ways, "command": command_ways}[interface]()
print(*ways, flush=True)
for line in sys.stdin:
    name, given = line.split()
    try:
        result = ways[name](given)
        print("ok", given if name.startswith("write") else result, flush=True)
    except wharf.Error as error:
        print("unknown" if isinstance(error, wharf.OutcomeUnknownError) else "refused", error, flush=True)

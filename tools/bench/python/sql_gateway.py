"""Runs the gateway's writers at saturation through Python's sqlite3 or Django, and prints JSON.

LD_LIBRARY_PATH decides which SQLite that is. Each transaction reads its rows into the program and writes them
back, and the database chooses every id. One that is refused is counted and dropped. There is no report.
"""

import array
import json
import multiprocessing
import os
import random
import sqlite3
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from typing import Any

from workload import (ACCOUNT_COUNT, CONTAINERS_PER_GB, HOLDS_MAX, Zipf, container_key, expect, figures_of,
                      parser_for, roles_of)

SCHEMA = """
    CREATE TABLE containers(id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE, moves INT, holds INT, filler);
    CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT, filler);
    CREATE TABLE events(id INTEGER PRIMARY KEY, container INT, moves INT, filler);
    CREATE TABLE ledger(id INTEGER PRIMARY KEY, payer INT, payee INT, amount INT, filler);
    CREATE TABLE holds(id INTEGER PRIMARY KEY, container INT, slot INT, filler, UNIQUE(container, slot))"""
# Each finds the rows that are wrong.
CHECKS = {
    "moves and events differ": """
        SELECT id FROM containers LEFT JOIN (
            SELECT container AS id, count(*) AS events, count(DISTINCT moves) AS kinds, max(moves) AS last
            FROM events GROUP BY 1) USING (id)
        WHERE moves != ifnull(events, 0) OR moves != kinds OR moves != last""",
    "the ledger does not give the balances": """
        SELECT id FROM (SELECT id, -balance AS amount FROM accounts UNION ALL SELECT payee, amount FROM ledger
                        UNION ALL SELECT payer, -amount FROM ledger) GROUP BY id HAVING sum(amount) != 0""",
    "a container miscounts its holds": """
        SELECT id FROM containers
        WHERE holds != (SELECT count(*) FROM holds WHERE container = containers.id)""",
}
TIMEOUT = 30
FILLER = random.randbytes(104)


class Plain:
    refusal: type[Exception] = sqlite3.OperationalError

    def __init__(self, path: str) -> None:
        self.db = sqlite3.connect(path, timeout=TIMEOUT, isolation_level=None)
        self.run = self.db.execute

    def transact(self, body: Callable[..., None], *arguments: object) -> None:
        with self.db:
            self.run("BEGIN")
            body(*arguments)

    def scanner(self, code: str) -> None:
        row, moves = self.run("SELECT id, moves FROM containers WHERE code = ?", (code,)).fetchone()
        self.run("UPDATE containers SET moves = ? WHERE id = ?", (moves + 1, row))
        self.run("INSERT INTO events(container, moves, filler) VALUES(?, ?, ?)", (row, moves + 1, FILLER))

    def billing(self, payer: int, payee: int, amount: int) -> None:
        query = "SELECT balance FROM accounts WHERE id = ?"
        paying, paid = self.run(query, (payer,)).fetchone()[0], self.run(query, (payee,)).fetchone()[0]
        self.run("UPDATE accounts SET balance = ? WHERE id = ?", (paying - amount, payer))
        self.run("UPDATE accounts SET balance = ? WHERE id = ?", (paid + amount, payee))
        self.run("INSERT INTO ledger(payer, payee, amount, filler) VALUES(?, ?, ?, ?)",
                 (payer, payee, amount, FILLER[:40]))

    def customs(self, code: str) -> None:
        row, holds = self.run("SELECT id, holds FROM containers WHERE code = ?", (code,)).fetchone()
        slots = self.run("SELECT slot FROM holds WHERE container = ?", (row,)).fetchall()
        expect(len(slots) == holds, "a container miscounts its holds")
        if holds < HOLDS_MAX:
            self.run("INSERT INTO holds(container, slot, filler) VALUES(?, ?, ?)", (row, holds, FILLER[:80]))
        else:
            self.run("DELETE FROM holds WHERE container = ?", (row,))
        self.run("UPDATE containers SET holds = ? WHERE id = ?", ((holds + 1) % (HOLDS_MAX + 1), row))


class Django:
    def __init__(self, path: str) -> None:
        import django
        from django.conf import settings
        from django.db import OperationalError, models, transaction

        settings.configure(DATABASES={"default": {
            "ENGINE": "django.db.backends.sqlite3", "NAME": path, "OPTIONS": {"timeout": TIMEOUT}}})
        django.setup()

        def rows_of(table: str, *integers: str, **fields: object) -> Any:
            fields |= {name: models.BigIntegerField() for name in integers} | {"filler": models.BinaryField()}
            meta = type("Meta", (), {"app_label": "gateway", "db_table": table})
            model: Any = type(table, (models.Model,), {"__module__": __name__, "Meta": meta, **fields})
            return model.objects

        self.refusal, self.atomic = OperationalError, transaction.atomic
        self.containers = rows_of("containers", "moves", "holds", code=models.TextField())
        self.accounts, self.events = rows_of("accounts", "balance"), rows_of("events", "container", "moves")
        self.ledger = rows_of("ledger", "payer", "payee", "amount")
        self.holds = rows_of("holds", "container", "slot")

    def transact(self, body: Callable[..., None], *arguments: object) -> None:
        with self.atomic():
            body(*arguments)

    def scanner(self, code: str) -> None:
        container = self.containers.get(code=code)
        container.moves += 1
        container.save()
        self.events.create(container=container.id, moves=container.moves, filler=FILLER)

    def billing(self, payer: int, payee: int, amount: int) -> None:
        paying, paid = self.accounts.get(id=payer), self.accounts.get(id=payee)
        paying.balance -= amount
        paid.balance += amount
        paying.save()
        paid.save()
        self.ledger.create(payer=payer, payee=payee, amount=amount, filler=FILLER[:40])

    def customs(self, code: str) -> None:
        container = self.containers.get(code=code)
        held = self.holds.filter(container=container.id)
        expect(held.count() == container.holds, "a container miscounts its holds")
        if container.holds < HOLDS_MAX:
            self.holds.create(container=container.id, slot=container.holds, filler=FILLER[:80])
        else:
            held.delete()
        container.holds = (container.holds + 1) % (HOLDS_MAX + 1)
        container.save()


def load(path: str, containers: int, writers: str) -> None:
    def numbers(count: int) -> str:
        return f"WITH RECURSIVE c(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM c WHERE i + 1 < {count})"

    with closing(sqlite3.connect(path)) as db:
        db.executescript(f"""
            PRAGMA journal_mode = WAL; PRAGMA wharf_writers = {writers}; {SCHEMA}; BEGIN EXCLUSIVE;
            INSERT INTO containers {numbers(containers)}
                SELECT i, printf('CNTR%012d', i), 0, 0, randomblob(204) FROM c;
            INSERT INTO accounts {numbers(ACCOUNT_COUNT)} SELECT i, 0, randomblob(92) FROM c; COMMIT""")


def write(client: type[Plain | Django], path: str, containers: int, role: str, worker: int, start: int,
          end: int) -> tuple[array.array, int]:
    """Returns the wait of each commit in nanoseconds, and the count of refusals."""
    random.seed(worker)
    program, draw = client(path), Zipf(ACCOUNT_COUNT if role == "billing" else containers).draw
    body, waits, refusals = getattr(program, role), array.array("q"), 0
    time.sleep(max(0, start - time.monotonic_ns()) / 1e9)
    while (began := time.monotonic_ns()) < end:
        try:
            if role != "billing":
                program.transact(body, container_key(draw()).decode())
            elif (payer := draw()) != (payee := draw()):
                program.transact(body, payer, payee, random.randint(1, 1000))
            else:
                continue
            waits.append(time.monotonic_ns() - began)
        except program.refusal as error:
            expect(str(error).startswith("database is locked"), str(error))
            refusals += 1
    return waits, refusals


def check(path: str, acknowledged: int) -> None:
    with closing(sqlite3.connect(path)) as db:
        for what, query in CHECKS.items():
            expect(db.execute(query).fetchone() is None, what)
        stored = sum(db.execute(f"SELECT count(*) FROM {t}").fetchone()[0] for t in ("events", "ledger"))
        expect(stored == acknowledged, "the events and ledger rows are not the acknowledged ones")


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--client", choices=["sqlite3", "django"], default="sqlite3")
    parser.add_argument("--writers", choices=["default", "many"], default="many", help="PRAGMA wharf_writers")
    arguments = parser.parse_args()

    client = Django if arguments.client == "django" else Plain
    roles, containers = roles_of(arguments.processes), int(CONTAINERS_PER_GB * arguments.gb)
    with tempfile.TemporaryDirectory(dir=arguments.dir) as folder:
        path = os.path.join(folder, "gateway.db")
        load(path, containers, arguments.writers)
        with multiprocessing.Pool(len(roles), maxtasksperchild=1) as pool:
            start = time.monotonic_ns() + 2 * 10**9
            end = start + int(arguments.seconds * 1e9)
            jobs = [(client, path, containers, role, worker, start, end) for worker, role in enumerate(roles)]
            waits_of, refusals = zip(*pool.starmap(write, jobs, chunksize=1))
        check(path, sum(len(waits) for waits, role in zip(waits_of, roles) if role != "customs"))
    print(json.dumps({**figures_of(waits_of, arguments.seconds), "refusals": sum(refusals)}))


if __name__ == "__main__":
    main()

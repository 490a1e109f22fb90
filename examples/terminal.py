#!/usr/bin/env python3
"""A container terminal on records: several processes move containers, and bill each move through a job queue.

Usage: terminal.py NEW_DATABASE. Afterwards, try:
    wharf sql NEW_DATABASE 'select code, count(*) from moves group by code order by 2 desc limit 5'
"""

import multiprocessing
import random
import sys
import time

import wharf

CENTS_PER_MOVE = 250


class Terminal:
    def __init__(self, path: str) -> None:
        self.db = db = wharf.open(path)
        self.customers = wharf.Records(
            db, "customers", "id integer primary key, email text not null unique, owes integer default 0"
        )
        self.containers = wharf.Records(
            db, "containers", "code text primary key, customer integer not null, bay integer unique"
        )
        self.moves = wharf.Records(db, "moves", "id integer primary key, code text, bay integer, index(code)")
        self.jobs = wharf.Records(db, "jobs", "id integer primary key, due real, customer int, index(due)")

    def register(self, txn: wharf.Transaction, email: str, codes: list[str]) -> None:
        customer = self.customers.insert(txn, email=email)
        for code in codes:
            self.containers.insert(txn, code=code, customer=customer["id"])

    def move(self, txn: wharf.Transaction, code: str, bay: int) -> None:
        container = self.containers.update(txn, code, bay=bay)  # ConstraintError if the bay is taken
        if container is None:
            raise KeyError(code)
        self.moves.insert(txn, code=code, bay=bay)
        self.jobs.insert(txn, due=time.time(), customer=container["customer"])

    def bill_one(self, txn: wharf.Transaction) -> bool:
        for job in self.jobs.find(txn, order_by="due", limit=1):
            self.jobs.erase(txn, job["id"])
            if customer := self.customers.get(txn, job["customer"]):
                self.customers.update(txn, customer["id"], owes=customer["owes"] + CENTS_PER_MOVE)
            return True
        return False


def work(path: str) -> None:
    terminal = Terminal(path)
    for _ in range(100):
        code, bay = f"CNTR{random.randrange(20)}", random.randrange(100)
        try:
            terminal.db.update(lambda txn: terminal.move(txn, code, bay))
        except wharf.ConstraintError:
            continue  # nothing of that move was committed
    while terminal.db.update(terminal.bill_one):
        pass


def main(path: str) -> None:
    terminal = Terminal(path)
    codes = [f"CNTR{number}" for number in range(20)]
    terminal.db.update(lambda txn: terminal.register(txn, "office@example.com", codes))
    with multiprocessing.Pool(4) as pool:
        pool.map(work, [path] * 4)
    with terminal.db.snapshot() as snapshot:
        moves = sum(1 for _ in terminal.moves.find(snapshot))
        owed = sum(customer["owes"] for customer in terminal.customers.find(snapshot))
        latest = terminal.moves.find(snapshot, {"code": "CNTR0"}, reverse=True, limit=3)
        print(f"{moves} moves, billed at {owed} cents. CNTR0's last bays:", [move["bay"] for move in latest])
    if owed != moves * CENTS_PER_MOVE:
        sys.exit("a move was not billed exactly once")


if __name__ == "__main__":
    main(sys.argv[1])

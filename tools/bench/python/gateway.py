"""Runs the gateway's transactions at saturation in Python processes, checks every answer, and prints JSON.

One process is the report. The others are scanners, billing and customs, in the shares 29 : 11 : 7. Each has
one durable transaction in flight. A commit is counted once update has returned.
"""

import array
import collections
import itertools
import json
import multiprocessing
import os
import random
import struct
import tempfile
import time

import wharf
from workload import (ACCOUNT_COUNT, CONTAINERS_PER_GB, HOLDS_MAX, REPORT_ROWS_PER_SECOND, Zipf,
                      container_key, expect, figures_of, parser_for, roles_of)

U64, I64, TWO, THREE, STAMP = map(struct.Struct, (">Q", ">q", ">QQ", ">QQQ", ">QII"))


class Gateway:
    def __init__(self, path, scale):
        self.db = wharf.open(path)
        names = "containers", "accounts", "events", "ledger", "holds"
        self.containers, self.accounts, self.events, self.ledger, self.holds = map(self.db.table, names)
        self.container_count = int(CONTAINERS_PER_GB * scale)
        self.container_draws, self.account_draws = Zipf(self.container_count), Zipf(ACCOUNT_COUNT)

    def load(self):
        rows = ((container_key(n), bytes(16) + random.randbytes(204)) for n in range(self.container_count))
        self.db.bulk_load(self.containers, rows)
        rows = ((U64.pack(n), bytes(8) + random.randbytes(92)) for n in range(ACCOUNT_COUNT))
        self.db.bulk_load(self.accounts, rows)

    # Each role chooses its inputs, and returns the body of its transaction.

    def scanner(self, stamp):
        number, filler = self.container_draws.draw(), random.randbytes(104)
        key = container_key(number)

        def body(txn):
            value = txn.get(self.containers, key)
            moves = U64.unpack_from(value)[0] + 1
            txn.put(self.containers, key, U64.pack(moves) + value[8:])
            txn.put(self.events, stamp, TWO.pack(number, moves) + filler)

        return body

    def billing(self, stamp):
        payer = payee = self.account_draws.draw()
        while payee == payer:
            payee = self.account_draws.draw()
        amount, filler = random.randint(1, 1000), random.randbytes(40)

        def body(txn):
            for key, change in (U64.pack(payer), -amount), (U64.pack(payee), amount):
                value = txn.get(self.accounts, key)
                txn.put(self.accounts, key, I64.pack(I64.unpack_from(value)[0] + change) + value[8:])
            txn.put(self.ledger, stamp, THREE.pack(payer, payee, amount) + filler)

        return body

    def customs(self, _stamp):
        key, filler = container_key(self.container_draws.draw()), random.randbytes(80)

        def body(txn):
            value = txn.get(self.containers, key)
            held = [hold for hold, _ in txn.scan(self.holds, prefix=key)]
            expect(len(held) == TWO.unpack_from(value)[1], "a container miscounts its holds")
            if len(held) < HOLDS_MAX:
                txn.put(self.holds, key + bytes([len(held)]), filler)
            else:
                for hold in held:
                    txn.erase(self.holds, hold)
            holds = (len(held) + 1) % (HOLDS_MAX + 1)
            txn.put(self.containers, key, value[:8] + U64.pack(holds) + value[16:])

        return body

    def write(self, role, worker, start, end):
        """Returns the wait of each commit, in nanoseconds."""
        random.seed(worker)
        waits = array.array("q")
        time.sleep(max(0, start - time.monotonic_ns()) / 1e9)
        while (began := time.monotonic_ns()) < end:
            self.db.update(getattr(self, role)(STAMP.pack(began, worker, len(waits))))
            waits.append(time.monotonic_ns() - began)
        return waits

    def balances(self, snap):
        return [I64.unpack_from(value)[0] for _, value in snap.scan(self.accounts)]

    def report(self, start, end):
        """Keeps one snapshot, from a quarter of the way through the run to its end."""
        time.sleep(max(0, start + (end - start) / 4 - time.monotonic_ns()) / 1e9)
        with self.db.snapshot() as snap:
            before = self.balances(snap)
            began, rows = time.monotonic_ns(), 0
            while time.monotonic_ns() < end:
                first = rows % self.container_count
                batch = itertools.islice(snap.scan(self.containers, container_key(first)), 1000)
                for number, (key, value) in enumerate(batch, first):
                    expect(key == container_key(number), "a scan skipped a container")
                    rows += 1
                held = list(snap.scan(self.holds, prefix=key))
                expect(len(held) == TWO.unpack_from(value)[1], "a snapshot miscounts holds")
                time.sleep(max(0, rows / REPORT_ROWS_PER_SECOND - (time.monotonic_ns() - began) / 1e9))
            expect(sum(before) == 0 and self.balances(snap) == before, "a snapshot's accounts are wrong")

    def check(self, acknowledged):
        """`acknowledged` is the number of stamped rows that each worker committed."""
        snap = self.db.snapshot()
        stamped: collections.Counter = collections.Counter()
        moves_of = collections.defaultdict(list)
        for stamp, value in snap.scan(self.events):
            stamped[STAMP.unpack(stamp)[1]] += 1
            number, moves = TWO.unpack_from(value)
            moves_of[number].append(moves)
        replayed = [0] * ACCOUNT_COUNT
        for stamp, value in snap.scan(self.ledger):
            stamped[STAMP.unpack(stamp)[1]] += 1
            payer, payee, amount = THREE.unpack_from(value)
            replayed[payer] -= amount
            replayed[payee] += amount
        expect(stamped == acknowledged, "the events and ledger rows are not the acknowledged ones")
        expect(replayed == self.balances(snap), "the ledger does not give the balances")

        held = collections.Counter(key[:-1] for key in snap.scan(self.holds).only_keys())
        rows = zip(range(self.container_count), snap.scan(self.containers), strict=True)
        for number, (key, value) in rows:
            moves, holds = TWO.unpack_from(value)
            expect(sorted(moves_of.get(number, ())) == list(range(1, moves + 1)), "moves and events differ")
            expect(holds == held[key], "a container miscounts its holds")


def main():
    parser = parser_for(__doc__)
    parser.add_argument("--engine", choices=["wharf"], default="wharf")
    arguments = parser.parse_args()

    roles = roles_of(arguments.processes - 1)
    with tempfile.TemporaryDirectory(dir=arguments.dir) as folder:
        gateway = Gateway(os.path.join(folder, "gateway.db"), arguments.gb)
        gateway.load()
        with multiprocessing.Pool(arguments.processes) as pool:
            resets = gateway.db.stats()["log_resets"]
            start = time.monotonic_ns() + 10**9
            end = start + int(arguments.seconds * 1e9)
            report = pool.apply_async(gateway.report, (start, end))
            jobs = [(role, worker, start, end) for worker, role in enumerate(roles)]
            waits_of = pool.starmap(gateway.write, jobs, chunksize=1)
            stats = gateway.db.stats()
            report.get()
        counts = {worker: len(waits_of[worker]) for worker, role in enumerate(roles) if role != "customs"}
        gateway.check(collections.Counter(counts))
        gateway.db.close()

    print(json.dumps({**figures_of(waits_of, arguments.seconds),
                      "log_resets": stats["log_resets"] - resets, "backlog_bytes": stats["backlog_bytes"]}))


if __name__ == "__main__":
    main()

"""Times get, put, scan and commit from Python, on a new database, and prints nanoseconds for each as JSON.

Every answer is checked. Puts and gets go in random order, 100 to a transaction; a commit holds one put. Reads
follow a reopening, and count the fastest of their passes.
"""

import argparse
import json
import random
import tempfile
import time

ROWS_PER_TRANSACTION = 100
COMMIT_COUNT = 500
READ_PASSES = 8


def expect(holds):
    if not holds:
        raise AssertionError("an answer was wrong")


class Wharf:
    def __init__(self, path):
        import wharf

        self.db = wharf.open(path)
        self.table = self.db.table("rows")

    def put(self, rows):
        table = self.table
        with self.db.begin() as txn:
            for key, value in rows:
                txn.put(table, key, value)

    def get(self, rows):
        table = self.table
        with self.db.snapshot() as snap:
            for key, value in rows:
                if snap.get(table, key) != value:
                    expect(False)

    def scan(self, rows):
        with self.db.snapshot() as snap:
            compare(snap.scan(self.table), rows)


class Lmdb:
    """On the unnamed database, which spares it a keyword argument."""

    def __init__(self, path):
        import lmdb

        self.db = lmdb.open(path, subdir=False, map_size=1 << 38)

    def put(self, rows):
        with self.db.begin(write=True) as txn:
            for key, value in rows:
                txn.put(key, value)

    def get(self, rows):
        with self.db.begin() as txn:
            for key, value in rows:
                if txn.get(key) != value:
                    expect(False)

    def scan(self, rows):
        with self.db.begin() as txn:
            compare(txn.cursor(), rows)


def compare(cursor, rows):
    for (key, value), (right_key, right_value) in zip(cursor, rows, strict=True):
        if key != right_key or value != right_value:
            expect(False)


def fastest_ns(call, batches, passes):
    times = []
    for _ in range(passes):
        start = time.perf_counter_ns()
        for batch in batches:
            call(batch)
        times.append(time.perf_counter_ns() - start)
    return min(times) / sum(map(len, batches))


def measure(kind, path, count, value_bytes):
    noise = random.Random(1).randbytes(value_bytes + 64)
    values = [noise[start:][:value_bytes] for start in range(64)]
    rows = [(b"%d" % (10**15 + row), values[row % 64]) for row in range(count)]
    # Copied, so that the keys lie in memory in the order that they are used.
    shuffled = [(bytes(bytearray(key)), value) for key, value in random.Random(1).sample(rows, count)]
    batches = [shuffled[at:at + ROWS_PER_TRANSACTION] for at in range(0, count, ROWS_PER_TRANSACTION)]

    store = kind(path)
    commits = [[(rows[done % count][0], values[(done + 1) % 64])] for done in range(COMMIT_COUNT)]
    times = {"commit_ns": fastest_ns(store.put, commits, 1), "put_ns": fastest_ns(store.put, batches, 1)}
    store.db.close()
    store = kind(path)
    times["get_ns"] = fastest_ns(store.get, batches, READ_PASSES)
    times["snapshot_and_get_ns"] = fastest_ns(store.get, [[row] for row in shuffled], READ_PASSES)
    times["scan_ns"] = fastest_ns(store.scan, [rows], READ_PASSES)
    store.db.close()
    return times


def main():
    engines = {"wharf": Wharf, "lmdb": Lmdb}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", help="where the database goes; by default the temporary folder")
    parser.add_argument("--engine", choices=engines, default="wharf")
    parser.add_argument("--gb", type=float, default=0.02, help="of values; each row also takes memory")
    parser.add_argument("--value-bytes", type=int, default=100)
    arguments = parser.parse_args()
    count = max(1, int(arguments.gb * 1e9) // arguments.value_bytes)
    with tempfile.TemporaryDirectory(dir=arguments.dir) as folder:
        print(json.dumps(measure(engines[arguments.engine], f"{folder}/db", count, arguments.value_bytes)))


if __name__ == "__main__":
    main()

"""Times get, put, scan and commit through each interface, in one process, and prints a table.

Each round runs every interface in turn on a new database, and every answer is checked. Puts and gets go in
random order, 100 to a transaction; a commit holds one put. Reads follow a reopening, and
count the fastest of their passes. The table gives medians.
The columns of ratios come from alternating two interfaces in one process. "C++ / C++" shows their noise.
"""

import argparse
import collections
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROWS_PER_TRANSACTION = 100
COMMIT_COUNT = 500
VALUE_BYTES = {"100 B": 100, "100 KB": 100_000}
READ_PASSES = 8
RATIOS = {"C / C++": "c/cpp", "C++ / C++": "cpp/cpp"}
NATIVE = {"C++": "cpp", "C": "c", "drop-in": "lmdb", "LMDB": "lmdb"} | RATIOS
INTERFACES = ["C++", "C", "drop-in", "LMDB", "Python", "python3-lmdb", *RATIOS]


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


def measure_python(kind, path, count, value_bytes):
    noise = random.Random(1).randbytes(value_bytes + 64)
    values = [noise[start:][:value_bytes] for start in range(64)]
    rows = [(b"%d" % (10**15 + row), values[row % 64]) for row in range(count)]
    # Copied, so that the keys lie in memory in the order that they are used.
    shuffled = [(bytes(bytearray(key)), value) for key, value in random.Random(1).sample(rows, count)]
    batches = [shuffled[at:at + ROWS_PER_TRANSACTION] for at in range(0, count, ROWS_PER_TRANSACTION)]

    store = kind(path)
    commits = [[(rows[done % count][0], values[(done + 1) % 64])] for done in range(COMMIT_COUNT)]
    times = {"commit": fastest_ns(store.put, commits, 1), "put": fastest_ns(store.put, batches, 1)}
    store.db.close()
    store = kind(path)
    times["get"] = fastest_ns(store.get, batches, READ_PASSES)
    times["snapshot+get"] = fastest_ns(store.get, [[row] for row in shuffled], READ_PASSES)
    times["scan"] = fastest_ns(store.scan, [rows], READ_PASSES)
    store.db.close()
    return times


def measure(interface, build, path, count, value_bytes):
    if interface not in NATIVE:
        return measure_python(Wharf if interface == "Python" else Lmdb, path, count, value_bytes)
    environment = os.environ | ({"LD_LIBRARY_PATH": str(build / "lmdb")} if interface == "drop-in" else {})
    command = [build / "bin" / "wharf-interface-speed", NATIVE[interface], path, str(count), str(value_bytes)]
    output = subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE, text=True).stdout
    with open(path, "rb") as file:
        expect((b"Wharf" in file.read(8)) == (interface != "LMDB"))
    return {name: float(nanoseconds) for name, nanoseconds in map(str.split, output.splitlines())}


def cell(interface, figures):
    if interface not in RATIOS:
        return f"{statistics.median(figures):,.1f}"
    return f"{statistics.median(figures):.3f} ({min(figures):.2f} to {max(figures):.2f})"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="the build folder")
    parser.add_argument("--folder", help="where the databases go; by default the temporary folder")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--megabytes", type=int, default=20, help="of values in each database")
    parser.add_argument("--sizes", nargs="+", choices=VALUE_BYTES, default=list(VALUE_BYTES))
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=INTERFACES)
    arguments = parser.parse_args()
    sys.path.insert(0, str(arguments.build / "python"))

    times: dict = collections.defaultdict(lambda: collections.defaultdict(list))
    for size in arguments.sizes:
        value_bytes = VALUE_BYTES[size]
        count = arguments.megabytes * 10**6 // value_bytes
        for interface in arguments.interfaces * arguments.rounds:
            with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
                results = measure(interface, arguments.build.resolve(), f"{folder}/db", count, value_bytes)
            for operation, nanoseconds in results.items():
                times[f"{operation}, {size}"][interface].append(nanoseconds)

    print("| ns for each |", " | ".join(arguments.interfaces), "|")
    print("|---|" + "--:|" * len(arguments.interfaces))
    for row, cells in times.items():
        print(f"| {row} |", " | ".join(cell(*item) for item in cells.items()), "|")


if __name__ == "__main__":
    main()

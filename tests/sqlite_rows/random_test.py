"""Seeded random SQL gives the same answers on rows as on SQLite's own b-tree.

Usage: random_test.py [SEEDS [FIRST]]
With odd seeds a rival commits in the middle of each statement, so that nearly every commit is replayed first.
Half of each sort have `wharf_writers=many`.
"""

import random
import sqlite3
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from support import connect, has_rows, once_inside, replays

LONG = "x" * 1979  # with a few bytes more, a key is stored with a hash
VALUES = [
    None, 0, 1, -1, 2, 255, 256, -256, -257, 2**53, 2**53 + 1, float(2**53), 2**63 - 1, -2**63,
    2.0**63, -2.0**63, 1e300, -1e300, float("inf"), 2.0, 1.5, -1.5, -0.0, 0.25,
    "", "a", "A", "a ", "ab", "aB", "b", "é", "_", "12",
    "a\0b", "a\0c", "A\0", b"", b"a", b"\0", b"\0\0", b"\xff", b"a\0b", bytes(992), bytes(1500),
    *(LONG + end for end in ["", "a", "aa", "aaa", "aaaa", "aaaaa", "aaaaA", "aaaaa ", "aaaab", "aaaaab"]),
]
Statement = tuple[str, Sequence[object]]


class Generator(random.Random):
    def value(self) -> object:
        return self.choice(VALUES) if self.random() < 0.8 else self.randrange(9)

    def values(self, count: int) -> list[object]:
        return [self.value() for _ in range(count)]

    def kind(self) -> str:
        affinity = self.choice(["", "INTEGER", "TEXT", "REAL", "NUMERIC"])
        return affinity + self.choice(["", "", " COLLATE NOCASE", " COLLATE RTRIM"])

    def key(self) -> str:
        return ", ".join(name + self.choice(["", " DESC"]) for name in self.sample("abc", self.randint(1, 3)))

    def schema(self) -> list[str]:
        return [
            f"CREATE TABLE t(id INTEGER PRIMARY KEY {self.choice(['', 'AUTOINCREMENT'])}, "
            f"a {self.kind()} {self.choice(['', 'NOT NULL'])}, b {self.kind()}, c {self.kind()})",
            f"CREATE TABLE u(id, a {self.kind()}, b {self.kind()}, c {self.kind()}, "
            f"PRIMARY KEY({self.key()})) WITHOUT ROWID",
            "CREATE TABLE log(x)", "CREATE TABLE copy(x)", "CREATE TEMP TABLE scratch(x)",
            "CREATE VIRTUAL TABLE f USING fts5(x)", "CREATE VIRTUAL TABLE box USING rtree(id, lo, hi)",
        ]

    def statement(self, serial: int) -> Statement:
        table, column = self.choice("tu"), self.choice("abc")
        terms = [self.choice([f"{name} {self.choice(['=', '=', '<', '<=', '>', '>=', 'IS'])} ?",
                              f"{name} IN (?, 1, 'a')"])
                 for name in self.sample(["a", "b", "c", "id"], self.randint(1, 3))]
        where, values = self.choice([" AND ", " AND ", " OR "]).join(terms), self.values(len(terms))
        resolution = self.choice(["ABORT", "REPLACE", "IGNORE", "FAIL", "REPLACE", "ROLLBACK"])
        insert = f"INSERT OR {resolution} INTO {table}(a, b, c) VALUES(?, ?, ?), (?, ?, ?)", self.values(6)
        query = f"SELECT * FROM {table} WHERE {where} {self.choice(['', 'ORDER BY ' + self.key()])}", values
        others: list[Statement] = [
            (f"UPDATE OR {resolution} {table} SET {column} = ? WHERE {where}", [self.value(), *values]),
            (f"DELETE FROM {table} WHERE {where}", values),
            (f"INSERT INTO {table}(a, b, c) VALUES(?, ?, ?) "
             "ON CONFLICT DO UPDATE SET c = excluded.b RETURNING *", self.values(3)),
            (f"INSERT INTO t(id, a) VALUES({self.choice([-300, -1, 0, 255, 256, 70000])}, ?)",
             self.values(1)),
            (f"CREATE {self.choice(['', '', 'UNIQUE'])} INDEX i{serial % 7} ON {table}({self.key()})", ()),
            (self.choice([f"DROP INDEX i{self.randrange(30)}", f"REINDEX {table}", "DELETE FROM log"]), ()),
            (f"SELECT {self.choice(['min', 'max', 'count'])}({column}) FROM {table} WHERE {where}", values),
            (f"SELECT DISTINCT {column} FROM {table} WHERE {where}", values),
            (f"SELECT count(*) FROM {table}", ()),
            (f"SELECT * FROM t LEFT JOIN u ON t.{column} = u.{self.choice('abc')} WHERE t.id < 9", ()),
            (f"CREATE TRIGGER g{table} AFTER UPDATE ON {table} BEGIN INSERT INTO log VALUES(new.a); END", ()),
            (self.choice(["INSERT INTO copy SELECT * FROM log",
                          "INSERT INTO scratch VALUES(last_insert_rowid())",
                          "INSERT INTO log VALUES(changes())"]), ()),
            (f"INSERT INTO f VALUES('w{serial % 5} w{serial % 3}')", ()),
            (f"SELECT rowid FROM f('w{serial % 5}')", ()),
            ("INSERT INTO box VALUES(NULL, ?, ?)", (serial, serial + 9)),
            ("SELECT id FROM box WHERE hi > ?", (serial // 2,)),
            (self.choice(["BEGIN", "BEGIN", "BEGIN IMMEDIATE", "ROLLBACK", "ANALYZE"]), ()),
            ("COMMIT", ()), ("BEGIN", ()), ("COMMIT", ()),
            (self.choice(["SAVEPOINT", "RELEASE", "ROLLBACK TO"]) + f" s{serial % 2}", ()),
        ]
        return self.choice([insert] * 9 + [query] * 9 + others)

    def statements(self) -> Iterator[Statement]:
        yield from ((sql, ()) for sql in self.schema())
        yield from (self.statement(serial) for serial in range(500))
        for table in "t", "u", "log", "copy", "scratch", "f", "box", "pragma_integrity_check":
            yield f"SELECT * FROM {table}", ()


def answer(db: sqlite3.Connection, sql: str, values: Sequence[object]) -> object:
    try:
        cursor = db.execute(sql, values)
        return repr(cursor.fetchall()), cursor.rowcount, cursor.lastrowid, db.in_transaction
    except sqlite3.Error as error:
        return str(error), db.in_transaction


def compare(seed: int, path: Path) -> int:
    """Returns the count of replays."""
    ours, rival, theirs = connect(path), connect(path), sqlite3.connect(":memory:", isolation_level=None)
    assert has_rows(ours)
    if seed % 4 >= 2:
        ours.execute("PRAGMA wharf_writers=many")

    def interfere() -> None:
        """Every transaction reads the row that holds this number. A turn shuts the rival out."""
        if "locked" not in str(result := answer(rival, f"PRAGMA user_version = {serial}", ())):
            assert "[]" in str(result), result

    for serial, (sql, values) in enumerate(Generator(seed).statements()):
        if seed % 2 == 1:
            once_inside(ours, interfere)
        got, expected = answer(ours, sql, values), answer(theirs, sql, values)
        assert got == expected, f"seed {seed}: {sql} {values}\n{got}\n{expected}".replace(LONG, "LONG")
    count = replays(ours)
    ours.close()
    rival.close()
    return count


def main(seeds: int = 10, first: int = 0) -> None:
    count = 0
    for seed in range(first, first + seeds):
        with tempfile.TemporaryDirectory() as folder:
            count += compare(seed, Path(folder) / "test.db")
    print(f"{seeds} seeds, {count} replays")
    assert count > 10 * (seeds // 2), "replays were not forced"


main(*map(int, sys.argv[1:]))

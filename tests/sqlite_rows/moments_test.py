"""All that a transaction is shown is of one moment, however often its snapshot has moved on.

Usage: moments_test.py [SEEDS [FIRST]]
A rival commits between its calls. Every state is kept in SQLite's own b-tree, and one of them must give
all its results.
By default that is its first, unless it began with a write. Odd seeds have `wharf_writers = many`.
Most transactions end with a write, since only so will later ones move there.
"""

import random
import sqlite3
import sys
import tempfile
from collections.abc import Iterable
from itertools import islice
from pathlib import Path

from support import connect, has_rows

KEYS = 900  # enough for several leaves, and for a scan to read ahead
SCHEMA = f"""
    CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); CREATE INDEX by_a ON t(a);
    CREATE TABLE u(id PRIMARY KEY, a, b) WITHOUT ROWID; CREATE TABLE own(n);
    CREATE VIRTUAL TABLE f USING fts5(x); CREATE VIRTUAL TABLE box USING rtree(id, lo, hi);
    CREATE TABLE hot(id INTEGER PRIMARY KEY, n); INSERT INTO hot VALUES(0, 0), (1, 0), (2, 0), (3, 0);
    CREATE TABLE blobs(id INTEGER PRIMARY KEY, b); INSERT INTO blobs VALUES(1, x'00');
    WITH RECURSIVE c(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM c WHERE i < {KEYS})
    INSERT INTO t SELECT i, i % 50, printf('%40d', i) FROM c WHERE i % 7 != 0;
    INSERT INTO u SELECT * FROM t"""
FIRST = "SELECT 1 FROM own LIMIT 0"
WRITE = "INSERT INTO own VALUES(1)"


def query(draw: random.Random, key: int) -> str:
    table, order = draw.choice("tu"), draw.choice(["", "DESC"])
    return draw.choice([
        *[f"SELECT n FROM hot WHERE id = {draw.randrange(4)}"] * 6,
        f"SELECT * FROM {table} WHERE id = {key}",
        f"SELECT * FROM {table} WHERE id BETWEEN {key - 5} AND {key + 5} ORDER BY id {order}",
        f"SELECT id, a FROM {table} ORDER BY id {order}",
        f"SELECT id, b FROM t WHERE a = {key % 50} ORDER BY id {order}",
        f"SELECT count(*) FROM {table}",
        f"SELECT {draw.choice(['min', 'max'])}(id) FROM {table} WHERE id > {key}",
        f"SELECT t.id, u.a, n FROM t, u, hot WHERE t.id > {key} AND u.id = t.id AND hot.id = t.id % 4 "
        "ORDER BY t.id LIMIT 9",
        f"SELECT rowid FROM f('w{key % 3}')", "SELECT id FROM box WHERE hi > 1 ORDER BY id",
        "SELECT name FROM sqlite_schema ORDER BY name", "PRAGMA user_version", "SELECT * FROM extra", "blob"])


def change(draw: random.Random, key: int, serial: int) -> str:
    table = draw.choice("tu")
    return draw.choice([
        *[f"UPDATE hot SET n = {serial} WHERE id = {draw.randrange(4)}"] * 6,
        *[f"REPLACE INTO {table} VALUES({key}, {serial % 50}, {serial})"] * 3,
        f"DELETE FROM {table} WHERE id BETWEEN {key} AND {key + draw.choice([0, 3])}",
        f"INSERT INTO f VALUES('w{serial % 3}')", f"INSERT INTO box VALUES({serial}, 0, 2)",
        f"UPDATE blobs SET b = x'{serial:08x}'",
        draw.choice([f"PRAGMA user_version = {serial}", "CREATE TABLE IF NOT EXISTS extra AS SELECT 1 AS one",
                     "DROP TABLE IF EXISTS extra"])])


def start(db: sqlite3.Connection, sql: str) -> Iterable[object]:
    try:
        if sql != "blob":
            return db.execute(sql)
        with db.blobopen("blobs", "b", 1, readonly=True) as blob:
            return iter([blob.read()])
    except sqlite3.OperationalError as error:
        if "no such table" not in str(error):
            raise
        return iter(["no such table"])


def check(seed: int, path: Path) -> int:
    """Returns how many transactions moved."""
    draw = random.Random(seed)
    db, rival, model = connect(path), connect(path), sqlite3.connect(":memory:", isolation_level=None)
    assert has_rows(db)
    for each in rival, model:
        each.executescript(SCHEMA)
    is_many = seed % 2 == 1
    db.execute(f"PRAGMA wharf_writers = {'many' if is_many else 'default'}")
    moved = 0
    for number in range(300):
        focus = draw.randrange(KEYS)
        states = [model.serialize()]
        shown: list[tuple[str, Iterable[object], list[object]]] = []
        db.executescript(f"BEGIN; {FIRST}")
        try:
            if is_writer := draw.random() < 0.4:
                db.execute(WRITE)
            for call in range(draw.randrange(2, 12)):
                key = focus + draw.randrange(-8, 8)
                if draw.random() < 0.4:
                    changes = "; ".join(change(draw, key, number * 99 + call * 3 + at) for at in range(3))
                    for each in rival, model:
                        each.executescript(f"BEGIN; {changes}; COMMIT")
                    states.append(model.serialize())
                elif draw.random() < 0.7 or not shown:
                    shown.append((sql := query(draw, key), start(db, sql), []))
                if shown:
                    _, source, found = draw.choice(shown)
                    found += islice(source, draw.choice([1, 2, 600]))
            for _, source, found in shown:
                found += source
            if draw.random() < 0.8:
                db.execute(WRITE)
            is_whole = True
        except sqlite3.OperationalError as error:
            assert error.sqlite_errorname == "SQLITE_BUSY_SNAPSHOT"
            is_whole = False
        db.rollback()

        def gives_all(state: bytes) -> bool:
            past = sqlite3.connect(":memory:")
            past.deserialize(state)
            return all(list(islice(start(past, sql), None if is_whole else len(found))) == found
                       for sql, _, found in shown)

        moment = next((at for at, state in enumerate(states) if gives_all(state)), None)
        assert moment is not None, f"seed {seed}, transaction {number}: {[each[0] for each in shown]}"
        assert moment == 0 or is_writer or is_many, f"seed {seed}, transaction {number}: a reader moved"
        moved += moment > 0
    db.close()
    rival.close()
    return moved


def main(seeds: int = 3, first: int = 0) -> None:
    moved = 0
    for seed in range(first, first + seeds):
        with tempfile.TemporaryDirectory() as folder:
            moved += check(seed, Path(folder) / "test.db")
    print(f"{seeds} seeds, {moved} transactions moved")
    assert moved > 10 * seeds, "too few moved"


main(*map(int, sys.argv[1:]))

"""A crowd of writers, some killed and some paused, keeps every invariant and every acknowledged row.

Usage: crowd_test.py [COMMITS]
"""

import collections
import os
import random
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from support import connect, one, rows

WRITERS = 8
SCHEMA = """
    CREATE TABLE receipt(token TEXT PRIMARY KEY, task) WITHOUT ROWID;
    CREATE TABLE account(id INTEGER PRIMARY KEY, balance, moves);
    CREATE INDEX by_balance ON account(balance);
    INSERT INTO account SELECT value, 0, 0 FROM json_each('[0, 1, 2, 3, 4, 5, 6, 7]');
    CREATE TABLE duty(id INTEGER PRIMARY KEY, is_on);
    INSERT INTO duty VALUES(0, 1), (1, 1), (2, 1);
    CREATE TABLE event(id INTEGER PRIMARY KEY, token);
    CREATE VIRTUAL TABLE words USING fts5(token);
    CREATE TRIGGER posted AFTER INSERT ON event BEGIN
        INSERT INTO receipt VALUES(new.token, 'post'); INSERT INTO words VALUES('all ' || new.token); END;
    CREATE TABLE job(id INTEGER PRIMARY KEY AUTOINCREMENT);
    CREATE TABLE issued(id);
    CREATE TRIGGER queued AFTER INSERT ON job BEGIN INSERT INTO issued VALUES(new.id); END;
"""


def move(db: sqlite3.Connection) -> None:
    for account, amount in zip(random.sample(range(8), 2), (-5, 5)):
        db.execute(
            "UPDATE account SET balance = balance + ?, moves = moves + 1 WHERE id = ?", (amount, account))


def read_and_move(db: sqlite3.Connection) -> None:
    for account, amount in zip(random.sample(range(8), 2), (-5, 5)):
        (balance, moves), = rows(db, "SELECT balance, moves FROM account WHERE id = ?", account)
        db.execute(
            "UPDATE account SET balance = ?, moves = ? WHERE id = ?", (balance + amount, moves + 1, account))


def rota(db: sqlite3.Connection) -> None:
    on_duty = one(db, "SELECT count(*) FROM duty WHERE is_on")
    assert on_duty > 0, "write skew"
    db.execute("UPDATE duty SET is_on = ? WHERE id = ?", (on_duty < 2, random.randrange(3)))


def queue(db: sqlite3.Connection) -> None:
    """The table is empty between transactions, so only sqlite_sequence knows which ids have been used."""
    db.execute("INSERT INTO job DEFAULT VALUES")
    db.execute("DELETE FROM job")


def migrate(db: sqlite3.Connection) -> None:
    db.execute("DROP INDEX by_balance")
    db.execute("CREATE INDEX by_balance ON account(balance)")


def write(path: Path, answers: Path) -> None:
    """Appends each answer that it gets, and ends with its parent. It never tries again."""
    db, parent = connect(path, timeout=120), os.getppid()
    out = os.open(answers, os.O_WRONLY | os.O_APPEND)
    while os.getppid() == parent:
        token = os.urandom(8).hex()
        task = random.choice([move, read_and_move, rota, queue, None] * 8 + [migrate])
        begin = random.choice(["BEGIN"] * 4 + ["BEGIN IMMEDIATE"])
        try:
            if task is None:
                db.execute("INSERT INTO event(token) VALUES(?)", (token,))
            else:
                with db:
                    db.execute(begin)
                    task(db)
                    db.execute("INSERT INTO receipt VALUES(?, ?)", (token, task.__name__))
            os.write(out, f"committed {token}\n".encode())
        except sqlite3.OperationalError as error:
            assert error.sqlite_errorname == "SQLITE_BUSY_SNAPSHOT", error
            if one(db, "PRAGMA wharf_writers") == "default":
                assert begin == "BEGIN" and task is not migrate, f"{begin} {task} was refused"
            assert task is not None and task is not move, f"{task} was refused"
            os.write(out, f"refused {token}\n".encode())


class Watcher:
    """Polls as programs do, with `id > last`, and checks what each snapshot shows."""

    def __init__(self, path: Path, is_in_order: bool) -> None:
        self.is_in_order = is_in_order
        self.db = connect(path, timeout=120)
        self.events = [0]

    def look(self, acknowledged: set[str]) -> None:
        with self.db as db:
            db.execute("BEGIN")
            if not self.is_in_order:
                self.events = [0]
            new = rows(db, "SELECT id FROM event WHERE id > ?", self.events[-1])
            self.events += [event for event, in new]
            assert one(db, "SELECT count(*) FROM event") == len(self.events) - 1, "polling missed a row"
            receipts = dict(rows(db, "SELECT * FROM receipt"))
            assert acknowledged <= receipts.keys(), "an acknowledged commit is missing"
            tasks = collections.Counter(receipts.values())
            moves = 2 * (tasks["move"] + tasks["read_and_move"])
            assert rows(db, "SELECT sum(balance), sum(moves) FROM account") == [(0, moves)], "lost update"
            assert one(db, "SELECT count(*) FROM duty WHERE is_on") > 0, "write skew"
            assert one(db, "SELECT count(DISTINCT id) FROM issued") == tasks["queue"], "an id was used again"
            assert one(db, "SELECT count(*) FROM words('all')") == tasks["post"] == len(self.events) - 1


def tokens(answers: Path, kind: str) -> set[str]:
    whole_lines = answers.read_text().split("\n")[:-1]
    return {line.split()[1] for line in whole_lines if line.startswith(kind)}


def main(commits: int, folder: Path, writers_setting: str) -> None:
    path, answers = folder / "test.db", folder / "answers.txt"
    answers.touch()
    watcher = Watcher(path, writers_setting == "default")
    watcher.db.executescript(f"PRAGMA wharf_writers={writers_setting}; {SCHEMA}")

    def start() -> subprocess.Popen[bytes]:
        return subprocess.Popen([sys.executable, __file__, "--write", path, answers])

    writers = [start() for _ in range(WRITERS)]
    kills, next_fault = 0, 0
    try:
        while len(acknowledged := tokens(answers, "committed")) < commits or kills < 10:
            assert all(writer.poll() is None for writer in writers), "a writer failed"
            victim = random.randrange(WRITERS)
            if len(acknowledged) < next_fault:
                time.sleep(0.005)
                continue
            next_fault = len(acknowledged) + 100
            writers[victim].send_signal(signal.SIGSTOP)
            watcher.look(acknowledged)
            if random.random() < 0.5:
                writers[victim].send_signal(signal.SIGCONT)
                continue
            writers[victim].kill()
            writers[victim].wait()
            writers[victim] = start()
            kills += 1
    finally:
        for writer in writers:
            writer.kill()
            writer.wait()

    acknowledged, refused = tokens(answers, "committed"), tokens(answers, "refused")
    watcher.look(acknowledged)
    stored = {token for token, in rows(watcher.db, "SELECT token FROM receipt")}
    assert not stored & refused, "a refused transaction committed"
    assert len(stored - acknowledged) <= kills + WRITERS, "there are more unanswered commits than deaths"
    assert one(watcher.db, "PRAGMA integrity_check") == "ok"
    watcher.db.execute("INSERT INTO words(words) VALUES('integrity-check')")
    watcher.db.close()
    print(f"{len(acknowledged)} acknowledged, {len(refused)} refused, {kills} kills")


if sys.argv[1:2] == ["--write"]:
    write(*map(Path, sys.argv[2:]))
else:
    for setting in "default", "many":
        with tempfile.TemporaryDirectory() as scratch:
            main(int(sys.argv[1]) if sys.argv[1:] else 4000, Path(scratch), setting)

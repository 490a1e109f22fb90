"""A file with rows on a standby and in an archive."""

import os
import socket
import sqlite3
import subprocess
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from support import ON_SYSTEM_SQLITE, Case, has_rows, one, rows, run

COMMAND = Path(os.environ["WHARF_COMMAND"])
RELAY = COMMAND.with_name("wharf-relay")
SCHEMA = """PRAGMA wharf_writers=many; CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, name UNIQUE);
    INSERT INTO t(name) VALUES('first')"""


def wharf(*words: object) -> None:
    run(COMMAND, *words, env=ON_SYSTEM_SQLITE)


def eventually(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 200
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def succeeds(*words: object) -> bool:
    try:
        wharf(*words)
    except subprocess.CalledProcessError:
        return False
    return True


@unittest.skipUnless(RELAY.exists(), "wharf-relay is not built")
class Hosts(Case):
    def setUp(self) -> None:
        super().setUp()
        remove_marks = Path(__file__).parents[1] / "support/remove-marks.sh"
        self.addCleanup(lambda: subprocess.run([remove_marks, self.folder]))

    def start_relay(self, *words: object) -> subprocess.Popen[bytes]:
        relay = subprocess.Popen([RELAY, *map(str, words)], env=ON_SYSTEM_SQLITE)
        self.addCleanup(relay.wait)
        self.addCleanup(relay.kill)
        return relay

    def reserve_address(self) -> str:
        holder = self.enterContext(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{holder.getsockname()[1]}"

    def test_a_standby_answers_queries_and_takes_over(self) -> None:
        primary = self.connect(timeout=200)
        primary.executescript(SCHEMA)
        key, copy = self.folder / "key", self.folder / "standby.db"
        addresses = [self.reserve_address(), self.reserve_address()]
        wharf("cluster", "init", self.path, "--key-out", key, "--lagging")
        for path, address in zip((self.path, copy), addresses):
            self.start_relay(path, "--key", key, "--name", path.name, "--listen", address,
                             "--join", ",".join(addresses))
        eventually(copy.exists)
        standby = self.connect(copy.name, timeout=200)
        primary.executescript("ALTER TABLE t ADD berth DEFAULT 4; INSERT INTO t(name) VALUES('second')")
        eventually(lambda: one(standby, "SELECT count(*) FROM t") == 2)
        self.assertEqual(rows(standby, "SELECT * FROM t WHERE name = 'second'"), [(2, "second", 4)])
        standby.backup(memory := sqlite3.connect(":memory:"))
        self.assertEqual(rows(memory, "SELECT * FROM t"), rows(primary, "SELECT * FROM t"))

        wharf("cluster", "demote", self.path, "--to", copy.name)
        wharf("cluster", "promote", copy)
        standby.execute("INSERT INTO t(name) VALUES('third')")
        eventually(lambda: one(primary, "SELECT count(*) FROM t") == 3)
        self.assertEqual(one(primary, "SELECT name FROM t ORDER BY id DESC"), "third")
        self.assertEqual(one(primary, "PRAGMA integrity_check"), "ok")

    def test_no_id_is_used_twice_though_the_primary_may_not_forward(self) -> None:
        self.db.executescript(SCHEMA)
        self.db.close()
        self.rival.close()
        relays = self.enterContext(subprocess.Popen(
            [os.environ["HOST_PAIR"], self.path, self.folder / "primary.db"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        assert relays.stdin and relays.stdout
        relays.stdin.write(b"allow-only-standby\n")
        relays.stdout.readline()
        standby, primary = self.connect(timeout=200), self.connect("primary.db", timeout=200)
        used: list[int] = []
        for _ in range(4):
            standby.execute("BEGIN")
            drawn = standby.execute("INSERT INTO t DEFAULT VALUES").lastrowid or 0
            while not used or used[-1] < drawn:
                used.append(primary.execute("INSERT INTO t DEFAULT VALUES").lastrowid or 0)
                primary.execute("DELETE FROM t WHERE id = ?", used[-1:])
            standby.commit()
            self.assertNotIn(drawn, used)
        standby.close()
        primary.close()

    def test_an_archive_restores_it(self) -> None:
        self.db.executescript(SCHEMA)
        archive = self.folder / "archive"
        self.start_relay(self.path, "--archive", archive)
        eventually(lambda: succeeds("archive", "status", self.path))
        self.db.executescript("CREATE INDEX i ON t(name DESC, id); INSERT INTO t(name) VALUES('second')")
        names = iter(range(1_000_000))

        def restores_all() -> bool:
            name = f"restored{next(names)}.db"
            wharf("restore", self.folder / name, "--archive", archive)
            self.rival = self.connect(name)
            return bool(one(self.rival, "SELECT count(*) FROM t") == 2)

        eventually(restores_all)
        self.assertTrue(has_rows(self.rival))
        self.assertEqual(list(self.rival.iterdump()), list(self.db.iterdump()))
        self.rival.execute("INSERT INTO t(name) VALUES('third')")
        self.assertGreater(one(self.rival, "SELECT id FROM t WHERE name = 'third'"), 2)
        self.assertEqual(one(self.rival, "PRAGMA integrity_check"), "ok")


unittest.main()

"""What the tests of SQL on rows share. LD_LIBRARY_PATH has made that library Python's SQLite."""

import ctypes
import os
import sqlite3
import subprocess
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

LIBRARY = Path(os.environ["LD_LIBRARY_PATH"].split(":")[0]) / "libsqlite3.so.0"
ON_SYSTEM_SQLITE = {name: value for name, value in os.environ.items() if name != "LD_LIBRARY_PATH"}


def run(*command: object, env: dict[str, str] | None = None) -> str:
    return subprocess.run(list(map(str, command)), env=env, check=True, capture_output=True, text=True).stdout


def on_pages(path: Path, sql: str, check: bool = True) -> subprocess.CompletedProcess[str]:
    """Through the system's SQLite and the VFS."""
    command = ["sqlite3", "-bail", "-cmd", f".load {os.environ['WHARF_EXTENSION']}",
               "-cmd", f".open file:{path}?vfs=wharf", ":memory:", sql]
    return subprocess.run(command, env=ON_SYSTEM_SQLITE, check=check, capture_output=True, text=True)


def connect(path: Path | str, timeout: float = 0, query: str = "") -> sqlite3.Connection:
    return sqlite3.connect(f"file:{path}?{query}", uri=True, timeout=timeout, isolation_level=None)


def rows(db: sqlite3.Connection, sql: str, *values: object) -> list[Any]:
    return db.execute(sql, values).fetchall()


def one(db: sqlite3.Connection, sql: str, *values: object) -> Any:
    return rows(db, sql, *values)[0][0]


def replays(db: sqlite3.Connection) -> int:
    return one(db, "PRAGMA wharf_replays")


def has_rows(db: sqlite3.Connection) -> bool:
    return bool(rows(db, "PRAGMA wharf_writers"))


def once_inside(db: sqlite3.Connection, action: Callable[[], object]) -> None:
    """Runs `action` in the middle of the connection's next statement, once that has its snapshot."""
    pending = [action]

    def progress() -> None:
        if pending and C.transaction_state(db) != 0:
            pending.pop()()

    db.set_progress_handler(progress, 1)


class C:
    """The C API, for what Python's module hides. That module asks for the rowid of every insert, for one."""

    api = ctypes.CDLL(str(LIBRARY))

    @staticmethod
    def handle(db: sqlite3.Connection) -> ctypes.c_void_p:
        return ctypes.c_void_p.from_address(id(db) + object.__basicsize__)  # the object's first field

    @classmethod
    def transaction_state(cls, db: sqlite3.Connection) -> int:
        return cls.api.sqlite3_txn_state(cls.handle(db), b"main")

    @classmethod
    def prepare(cls, db: sqlite3.Connection, sql: str) -> ctypes.c_void_p:
        statement = ctypes.c_void_p()
        code = cls.api.sqlite3_prepare_v2(cls.handle(db), sql.encode(), -1, ctypes.byref(statement), None)
        assert code == 0
        return statement


class Case(unittest.TestCase):
    """Has a new file, and two connections to it that wait for no lock."""

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.path = self.folder / "test.db"
        self.db, self.rival = self.connect(), self.connect()

    def connect(self, name: str = "test.db", query: str = "", timeout: float = 0) -> sqlite3.Connection:
        db = connect(self.folder / name, timeout, query)
        self.addCleanup(db.close)
        return db

    def fails(self, name: str, db: sqlite3.Connection, sql: str, message: str = "") -> None:
        with self.assertRaisesRegex(sqlite3.Error, message) as caught:
            rows(db, sql)
        self.assertEqual(caught.exception.sqlite_errorname, name)

"""Calls on either build of SQLite, through its C API.

Python's module would ask for the rowid and the count of every write, and so leave a replay less freedom.
"""

import ctypes
from ctypes import byref, c_char_p, c_int, c_int64, c_void_p
from typing import NamedTuple

OK, ERROR, BUSY, CONSTRAINT, ROW, DONE, VETOED = 0, 1, 5, 19, 100, 101, 531
Value = int | str | None


class Call(NamedTuple):
    sql: str
    values: list[Value] | None  # None goes on with a query that was left open
    takes: int = -1  # how many rows it reads, if not all
    stays_open: bool = False
    asks: str = ""  # "changes" or "last_insert_rowid"
    draws_id: bool = False  # its values start with a null id and a name for the new row


class Answer(NamedTuple):
    code: int
    rows: list[list[Value]]
    told: int | None  # what the call asked for


class Connection:
    def __init__(self, library: str, path: str) -> None:
        self.api = api = ctypes.CDLL(library)
        api.sqlite3_column_text.restype = api.sqlite3_errmsg.restype = c_char_p
        api.sqlite3_column_int64.restype = api.sqlite3_last_insert_rowid.restype = c_int64
        self.db = c_void_p()
        self.prepared: dict[str, c_void_p] = {}
        self.message = ""
        if api.sqlite3_open(path.encode(), byref(self.db)) != OK:
            raise OSError(api.sqlite3_errmsg(self.db).decode())
        api.sqlite3_extended_result_codes(self.db, 1)
        api.sqlite3_busy_timeout(self.db, 200_000)
        self.script("PRAGMA foreign_keys = ON")

    def script(self, sql: str) -> None:
        if self.api.sqlite3_exec(self.db, sql.encode(), None, None, None) != OK:
            raise OSError(self.api.sqlite3_errmsg(self.db).decode())

    def call(self, call: Call) -> Answer:
        code = self._prepare(call.sql)
        rows: list[list[Value]] = []
        if code == OK:
            code, rows = self._run(self.prepared[call.sql], call)
        told = getattr(self.api, "sqlite3_" + call.asks)(self.db) if call.asks and code == OK else None
        return Answer(code, rows, told)

    def end_transaction(self) -> None:
        for statement in self.prepared.values():
            if self.api.sqlite3_stmt_busy(statement):
                self.api.sqlite3_reset(statement)
        if not self.api.sqlite3_get_autocommit(self.db):
            self.script("ROLLBACK")

    def veto_commits(self, vetoes: bool) -> None:
        self.api.sqlite3_commit_hook(self.db, _veto if vetoes else None, None)

    def total_changes(self) -> int:
        return self.api.sqlite3_total_changes(self.db)

    def _prepare(self, sql: str) -> int:
        if sql in self.prepared:
            return OK
        statement = c_void_p()
        code = self.api.sqlite3_prepare_v2(self.db, sql.encode(), -1, byref(statement), None)
        if code == OK:
            self.prepared[sql] = statement
        return self._noted(code)

    def _run(self, statement: c_void_p, call: Call) -> tuple[int, list[list[Value]]]:
        for place, value in enumerate(call.values or [], 1):
            if isinstance(value, str):
                self.api.sqlite3_bind_text(statement, place, value.encode(), -1, c_void_p(-1))
            elif value is None:
                self.api.sqlite3_bind_null(statement, place)
            else:
                self.api.sqlite3_bind_int64(statement, place, c_int64(value))
        code = ROW
        rows: list[list[Value]] = []
        while len(rows) != call.takes and (code := self.api.sqlite3_step(statement)) == ROW:
            columns = range(self.api.sqlite3_column_count(statement))
            rows.append([self._value(statement, column) for column in columns])
        if code == ROW and call.stays_open:
            return OK, rows
        last_code = self.api.sqlite3_reset(statement)
        return self._noted(last_code if code in (ROW, DONE) else code), rows

    def _value(self, statement: c_void_p, column: int) -> Value:
        kind = self.api.sqlite3_column_type(statement, column)
        if kind == 1:
            return self.api.sqlite3_column_int64(statement, column)
        return None if kind == 5 else self.api.sqlite3_column_text(statement, column).decode()

    def _noted(self, code: int) -> int:
        self.message = "" if code == OK else self.api.sqlite3_errmsg(self.db).decode()
        return code


_veto = ctypes.CFUNCTYPE(c_int, c_void_p)(lambda _: 1)

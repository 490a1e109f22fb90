"""While a commit waits for the disk, nobody is shown its rows, and those who do not need them go on."""

import ctypes
import os
import sqlite3
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

from support import Case, once_inside, replays, rows

HELD_SYNC = os.environ["HELD_SYNC"]
if HELD_SYNC not in (preload := os.environ.get("LD_PRELOAD", "")):
    os.environ["LD_PRELOAD"] = f"{preload} {HELD_SYNC}"
    os.execv(sys.executable, [sys.executable, *sys.argv])
ARE_HELD = ctypes.c_int.in_dll(ctypes.CDLL(HELD_SYNC), "syncs_are_held")
AWAITS_SIGN = ctypes.c_int.in_dll(ctypes.CDLL(HELD_SYNC), "awaits_sign")
SIGN = (ctypes.c_char * 16).in_dll(ctypes.CDLL(HELD_SYNC), "sign")
BEGINS = "BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"


class Durable(Case):
    def setUp(self) -> None:
        super().setUp()
        self.db.executescript("""CREATE TABLE t(id INTEGER PRIMARY KEY, value, name UNIQUE);
                                 CREATE TABLE signs(sign);
                                 INSERT INTO t VALUES(1, 0, 'a'), (2, 0, 'b'), (3, 0, 'c')""")
        self.threads = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(setattr, ARE_HELD, "value", 0)

    def transact(self, *statements: str) -> object:
        """Returns what the last statement gave."""
        db = sqlite3.connect(self.path, timeout=20, isolation_level=None)
        try:
            for sql in statements:
                cursor = db.execute(sql)
                result = cursor.fetchall(), cursor.rowcount
            return result
        except sqlite3.Error as error:
            return str(error)
        finally:
            db.close()

    def order(self, sql: str) -> None:
        """Returns while that commit waits for its flush."""
        sign = os.urandom(8).hex()
        SIGN.raw, AWAITS_SIGN.value = sign.encode(), 1
        note = f"INSERT INTO signs VALUES('{sign * 3}')"
        self.commit = self.threads.submit(self.transact, "BEGIN", sql, note, "COMMIT")
        while not ARE_HELD.value:
            self.assertFalse(self.commit.done())
            time.sleep(0.001)

    def finish(self) -> None:
        ARE_HELD.value = 0
        self.commit.result()

    def test_no_row_count_or_error_tells_of_it(self) -> None:
        probes = {"SELECT value FROM t WHERE id = 1": ([(1,)], -1),
                  "UPDATE t SET value = value + 1 WHERE id = 1 RETURNING value": ([(2,)], 1),
                  "DELETE FROM t WHERE id = 1 AND value = 1": ([], 1),
                  "INSERT OR ROLLBACK INTO t(name) VALUES('new')": "UNIQUE constraint failed: t.name"}
        for begin in (*BEGINS, "SELECT 1"):
            for probe, telling in probes.items():
                self.db.execute("REPLACE INTO t VALUES(1, 0, 'a')")
                self.order("UPDATE t SET value = 1, name = 'new' WHERE id = 1")
                answer = self.threads.submit(self.transact, begin, probe)
                if wait([answer], timeout=0.1).done:
                    self.assertNotEqual(answer.result(), telling, (begin, probe))
                self.finish()
                if begin != "SELECT 1":
                    self.assertIn(answer.result(), [telling, ([(0,)], -1)], (begin, probe))
                answer.result()

    def test_nor_does_a_blob(self) -> None:
        def read(begin: str) -> bytes:
            with closing(sqlite3.connect(self.path, timeout=20, isolation_level=None)) as db:
                db.execute(begin)
                with db.blobopen("t", "value", 1, readonly=True) as blob:
                    return blob.read()

        for begin in BEGINS:
            self.db.execute("UPDATE t SET value = 'old'")
            self.order("UPDATE t SET value = 'new'")
            answer = self.threads.submit(read, begin)
            if wait([answer], timeout=0.5).done:
                self.assertEqual(answer.result(), b"old", begin)
            self.finish()
            self.assertIn(answer.result(), [b"old", b"new"])

    def test_other_rows_and_new_rowids_need_no_wait(self) -> None:
        db = self.connect(timeout=100)
        for number, begin in enumerate(BEGINS):
            rows(db, "SELECT * FROM t")
            self.order(f"INSERT INTO t(name) VALUES('first {number}')")
            db.execute(begin)
            self.assertEqual(rows(db, "UPDATE t SET value = 5 WHERE id = 2 RETURNING value"), [(5,)])
            self.assertEqual(db.execute("INSERT INTO t DEFAULT VALUES").lastrowid, 5 + 2 * number)
            self.finish()
            db.commit()

    def add_twice(self, db: sqlite3.Connection) -> None:
        """The first statement of the script changes no row, and Python does not ask."""
        db.executescript("BEGIN; DELETE FROM t WHERE id = 9; UPDATE t SET value = value + 1 WHERE id = 1")

    def test_writes_whose_counts_nobody_asks_for_learn_not_to_wait(self) -> None:
        for _ in range(70):
            once_inside(self.db, lambda: self.rival.execute("UPDATE t SET value = value + 1 WHERE id = 1"))
            self.add_twice(self.db)
            self.db.commit()
        self.order("UPDATE t SET value = -5 WHERE id = 1")
        self.add_twice(self.db)
        self.finish()
        self.db.commit()
        self.assertEqual(rows(self.db, "SELECT value FROM t WHERE id = 1"), [(-4,)])

        before = replays(self.db)
        self.db.execute("BEGIN")
        self.assertEqual(self.db.execute("DELETE FROM t WHERE id = 9").rowcount, 0)
        self.rival.execute("UPDATE t SET value = 0 WHERE id = 1")
        self.db.execute("UPDATE t SET value = value + 1 WHERE id = 1")
        self.db.commit()
        self.assertEqual(replays(self.db), before, "once it has asked, each statement is checked at once")


unittest.main()

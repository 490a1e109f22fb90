"""Whatever rows cannot do is refused with its cause and the way round it, and commits nothing."""

import os
import signal
import sqlite3
import subprocess
import sys
import time
import unittest
from pathlib import Path

from support import Case, once_inside, one, rows


class Limits(Case):
    def test_a_programs_collation_is_refused_in_an_index(self) -> None:
        for name in "backwards", "NOCASE":
            self.db.create_collation(name, lambda left, right: (left < right) - (left > right))
            self.db.executescript(
                f"CREATE TABLE {name}(a COLLATE {name}); INSERT INTO {name} VALUES('a'), ('b')")
            self.fails(
                "SQLITE_ERROR", self.db, f"CREATE INDEX i ON {name}(a)", f"collation {name}.*vfs=wharf")
            self.assertEqual(rows(self.db, f"SELECT a FROM {name} ORDER BY a"), [("b",), ("a",)])
        self.assertEqual(rows(self.rival, "SELECT * FROM sqlite_schema WHERE type = 'index'"), [])

    def test_a_table_that_could_take_no_row_is_not_made(self) -> None:
        self.db.create_collation("own", lambda left, right: 0)
        for columns in ("(a COLLATE own UNIQUE)", "(a, PRIMARY KEY(a COLLATE own))",
                        "(a INTEGER COLLATE own PRIMARY KEY) WITHOUT ROWID"):
            self.fails("SQLITE_ERROR", self.db, f"CREATE TABLE t{columns}", "collation own.*vfs=wharf")
            self.db.executescript(f"CREATE TEMP TABLE t{columns}; INSERT INTO t VALUES(1); DROP TABLE t")
        self.assertEqual(rows(self.rival, "SELECT * FROM sqlite_schema"), [])

    def test_a_refusal_half_way_through_a_statement_commits_nothing(self) -> None:
        self.db.executescript("""CREATE TABLE t(a); CREATE TABLE u(a COLLATE RTRIM UNIQUE ON CONFLICT IGNORE);
            CREATE TRIGGER copy AFTER INSERT ON t BEGIN INSERT INTO u VALUES(new.a); END""")
        self.db.create_collation("RTRIM", lambda left, right: 0)
        self.db.execute("BEGIN")
        for sql in "INSERT INTO t VALUES('a')", "COMMIT":
            self.fails("SQLITE_ERROR", self.db, sql, "collation RTRIM")
        self.db.rollback()
        self.assertEqual(rows(self.db, "SELECT * FROM t"), [])

    def test_the_way_round_works(self) -> None:
        db = self.connect("pages.db", "vfs=wharf")
        db.create_collation("own", lambda left, right: 0)
        db.executescript(
            "PRAGMA encoding='UTF-16'; CREATE TABLE t(a COLLATE own UNIQUE); INSERT INTO t VALUES('a')")
        db.backup(sqlite3.connect(":memory:"))

    def test_utf16_is_refused(self) -> None:
        self.db.execute("PRAGMA encoding='UTF-16'")
        self.fails("SQLITE_ERROR", self.db, "CREATE TABLE t(a)", "only UTF-8.*vfs=wharf")
        self.assertEqual(rows(self.rival, "SELECT * FROM sqlite_schema"), [])

    def test_whatever_needs_pages_is_refused(self) -> None:
        self.db.execute("CREATE TABLE t(a)")
        memory = self.connect("memory", "mode=memory")
        memory.executescript(f"CREATE TABLE m(a); ATTACH 'file:{self.path}?vfs=wharf-rows' AS other")
        self.fails("SQLITE_ERROR", memory, "SELECT * FROM dbstat('other')", "has rows")
        self.assertEqual(one(memory, "SELECT count(*) FROM dbstat"), 2)
        self.fails("SQLITE_ERROR", self.db, "SELECT * FROM dbstat", "has rows")
        self.fails("SQLITE_ERROR", self.db, "PRAGMA max_page_count=10", "quota")
        self.assertEqual(one(self.db, "SELECT name FROM sqlite_schema"), "t")

    def test_a_huge_transaction_takes_the_turn_half_way(self) -> None:
        """It then need not note its reads."""
        self.db.executescript("""CREATE TABLE t(a UNIQUE); CREATE TABLE other(a); BEGIN;
            WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300000)
            INSERT INTO t SELECT i FROM n""")
        self.rival.execute("INSERT INTO other VALUES(1)")
        self.db.execute("UPDATE t SET a = -a")
        self.assertRaisesRegex(sqlite3.Error, "locked", self.rival.execute, "INSERT INTO other VALUES(2)")
        self.db.commit()
        self.assertEqual(rows(self.rival, "SELECT count(*), sum(a) FROM t"), [(300000, -45000150000)])
        self.assertEqual(one(self.rival, "PRAGMA integrity_check"), "ok")

    def add_links(self) -> str:
        """Returns a query that looks up each row."""
        self.db.executescript("""CREATE TABLE t(id INTEGER PRIMARY KEY, next); CREATE TABLE other(a);
            WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 600000)
            INSERT INTO t SELECT i, i + 1 FROM n""")
        return "SELECT count(b.next) FROM t a JOIN t b ON b.id = a.next"

    def test_so_does_one_that_has_written_and_then_reads_a_huge_amount(self) -> None:
        query = self.add_links()
        self.db.executescript("BEGIN; INSERT INTO other VALUES(1)")
        self.assertEqual(one(self.db, query), 599999)
        self.assertEqual(one(self.db, query.replace("b.id = a.next", "b.id = -a.next")), 0)
        self.fails("SQLITE_BUSY", self.rival, "BEGIN EXCLUSIVE")
        self.db.commit()
        self.assertEqual(rows(self.rival, "SELECT * FROM other"), [(1,)])

    def test_autoincrement_uses_no_id_again_once_that_has_moved_its_view(self) -> None:
        query = self.add_links()
        self.db.executescript("""PRAGMA wharf_writers = many;
                                 CREATE TABLE job(id INTEGER PRIMARY KEY AUTOINCREMENT, a);
                                 INSERT INTO job DEFAULT VALUES""")
        slow = f"({query}) + ({query.replace('b.id = a.next', 'b.id = -a.next')})"
        for named, last in ("NULL", 4), (5, 6):
            once_inside(self.db, lambda: self.rival.executescript(
                "INSERT INTO job(a) VALUES('brief'), ('brief'); DELETE FROM job WHERE a = 'brief'"))
            self.db.execute(f"INSERT INTO job VALUES({named}, {slow})")
            self.assertEqual(one(self.rival, "SELECT seq FROM sqlite_sequence"), last)
        self.assertEqual(rows(self.rival, "SELECT id FROM job"), [(1,), (4,), (5,)])

    def test_one_that_only_reads_as_much_becomes_a_snapshot(self) -> None:
        query = self.add_links()
        self.db.execute("BEGIN")
        self.assertEqual(one(self.db, query), 599999)
        self.db.execute("INSERT INTO other VALUES(1)")
        self.db.commit()
        self.db.execute("BEGIN")
        self.assertEqual(one(self.db, query), 599999)
        self.rival.execute("DELETE FROM t WHERE id = 599999")
        self.assertEqual(one(self.db, query), 599999)
        self.fails("SQLITE_BUSY_SNAPSHOT", self.db, "INSERT INTO other VALUES(2)")
        self.db.commit()
        self.assertEqual(rows(self.rival, "SELECT * FROM other"), [(1,)])

    def test_a_query_takes_no_memory_for_each_row_that_it_looks_up(self) -> None:
        self.db.executescript("CREATE TABLE t(id INTEGER PRIMARY KEY); INSERT INTO t VALUES(1)")

        def growth(db: sqlite3.Connection) -> int:
            db.create_function("resident", 0, lambda: int(Path("/proc/self/statm").read_text().split()[1]))
            (early,), (late,) = rows(db, """
                WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1200000)
                SELECT resident() FROM n LEFT JOIN t ON id = i WHERE (i + ifnull(id, 0)) % 600000 = 0""")
            return max(late - early, 0) * os.sysconf("SC_PAGE_SIZE")

        self.rival.execute("PRAGMA query_only = ON")
        of_a_snapshot = growth(self.rival)
        self.assertLess(growth(self.db), of_a_snapshot + (40 << 20))

    def test_a_large_commit_may_take_longer_than_the_busy_timeout(self) -> None:
        self.db.execute("CREATE TABLE t(a)")
        program = f"""import sqlite3; db = sqlite3.connect({str(self.path)!r}, timeout=0)
db.execute("INSERT INTO t WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) "
           "SELECT zeroblob(100000) FROM n")
print(flush=True); db.commit()"""
        with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as writer:
            assert writer.stdout is not None
            writer.stdout.readline()
            time.sleep(0.03)
            writer.send_signal(signal.SIGSTOP)
            time.sleep(1.2)
            writer.send_signal(signal.SIGCONT)
        self.assertEqual((writer.returncode, one(self.db, "SELECT count(*) FROM t")), (0, 1000))

    def test_the_usual_pragmas_are_answered_truly(self) -> None:
        self.db.executescript("PRAGMA auto_vacuum=FULL; PRAGMA synchronous=NORMAL; CREATE TABLE t(a); VACUUM")
        answers = [one(self.db, f"PRAGMA {pragma}") for pragma in
                   ["journal_mode=WAL", "journal_mode",
                    "locking_mode=EXCLUSIVE", "secure_delete=ON", "auto_vacuum"]]
        self.assertEqual(answers, ["wal", "wal", "normal", 0, 0])
        self.assertEqual(
            one(self.db, "PRAGMA page_count") * one(self.db, "PRAGMA page_size"), self.path.stat().st_size)
        self.assertEqual(rows(self.db, "PRAGMA database_list")[0][2], str(self.path))

    def test_those_that_name_no_database_reach_an_attached_file_of_sqlites_own(self) -> None:
        self.connect("own.db", "vfs=unix").execute("CREATE TABLE t(a)")
        self.db.execute("ATTACH ? AS own", (str(self.folder / "own.db"),))
        for pragma, value, answer in ("journal_mode", "WAL", "wal"), ("secure_delete", "FAST", 2):
            rows(self.db, f"PRAGMA main.{pragma} = {value}")
            self.assertNotEqual(one(self.db, f"PRAGMA own.{pragma}"), answer)
            self.assertEqual(len(rows(self.db, f"PRAGMA {pragma} = {value}")), 1)
            self.assertEqual(one(self.db, f"PRAGMA own.{pragma}"), answer)

    def edit_schema(self, old: str, new: str) -> sqlite3.Connection:
        self.db.execute("PRAGMA writable_schema=ON")
        self.db.execute("UPDATE sqlite_schema SET sql = replace(sql, ?, ?)", (old, new))
        return self.connect()

    def test_a_unique_index_outlives_the_removal_of_not_null(self) -> None:
        self.db.executescript("CREATE TABLE t(a NOT NULL UNIQUE); INSERT INTO t VALUES(1), (2)")
        db = self.edit_schema("NOT NULL", "")
        db.executescript("INSERT INTO t VALUES(NULL), (NULL), (3); DELETE FROM t WHERE a = 1")
        self.fails("SQLITE_CONSTRAINT_UNIQUE", db, "INSERT INTO t VALUES(2)")
        self.assertEqual(rows(db, "SELECT a FROM t ORDER BY a"), [(None,), (None,), (2,), (3,)])
        self.assertEqual(one(db, "PRAGMA integrity_check"), "ok")

    def test_an_index_that_is_no_longer_unique_asks_for_reindex(self) -> None:
        self.db.executescript(
            "CREATE TABLE t(a NOT NULL); CREATE UNIQUE INDEX i ON t(a); INSERT INTO t VALUES(1)")
        db = self.edit_schema("UNIQUE", "")
        self.fails("SQLITE_ERROR", db, "INSERT INTO t VALUES(1)", "REINDEX")
        db.executescript("REINDEX; INSERT INTO t VALUES(1)")
        self.assertEqual(one(db, "SELECT count(*) FROM t WHERE a = 1"), 2)


unittest.main()

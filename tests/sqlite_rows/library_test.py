"""The library stands in for Debian's, and gives each file to the code that wrote it."""

import os
import sqlite3
import tarfile
import unittest
from pathlib import Path

from support import LIBRARY, ON_SYSTEM_SQLITE, Case, has_rows, on_pages, one, rows, run

HERE = Path(__file__).parent


def symbols(library: object) -> set[str]:
    return {line.split()[-1] for line in run("nm", "--dynamic", "--defined-only", library).splitlines()}


class Library(Case):
    def need_debians_release(self) -> None:
        if not run("sqlite3", "--version", env=ON_SYSTEM_SQLITE).startswith(sqlite3.sqlite_version + " "):
            self.skipTest("it is built from another release than the system's")

    def test_it_exports_the_symbols_of_debians(self) -> None:
        self.need_debians_release()
        self.assertEqual(symbols(LIBRARY), symbols(os.environ["SYSTEM_SQLITE"]))

    def test_it_has_the_options_of_debians(self) -> None:
        self.need_debians_release()
        sql = "SELECT * FROM pragma_compile_options WHERE compile_options NOT LIKE 'COMPILER=%'"
        theirs = run("sqlite3", ":memory:", sql, env=ON_SYSTEM_SQLITE).split()
        self.assertEqual([option for option, in rows(self.db, sql)], theirs)
        self.assertIn("ENABLE_FTS5", theirs)

    def test_debians_programs_share_a_file_with_rows(self) -> None:
        self.need_debians_release()  # the shell runs on no other
        run("sqlite3", self.path, "CREATE TABLE t(a); INSERT INTO t VALUES('shell')")
        run("ruby", "-rsqlite3", "-e",
            "SQLite3::Database.new(ARGV[0]).execute(\"INSERT INTO t VALUES('ruby')\")",
            self.path)
        self.assertEqual(rows(self.db, "SELECT * FROM t"), [("shell",), ("ruby",)])
        self.assertTrue(has_rows(self.db))
        self.assertIn("sqlite.tree.2", run(os.environ["WHARF_COMMAND"], "tables", self.path))

    def test_sqlites_own_file_stays_one(self) -> None:
        path = self.folder / "own.db"
        run("sqlite3", path, "PRAGMA journal_mode=WAL; CREATE TABLE t(a)", env=ON_SYSTEM_SQLITE)
        db = self.connect("own.db")
        db.execute("INSERT INTO t VALUES(1)")
        self.assertFalse(has_rows(db))
        self.assertEqual(run("sqlite3", path, "SELECT * FROM t", env=ON_SYSTEM_SQLITE), "1\n")

    def test_a_file_with_pages_keeps_them(self) -> None:
        path = self.folder / "pages.db"
        on_pages(path, "CREATE TABLE t(a); INSERT INTO t VALUES(1)")
        db = self.connect("pages.db")
        db.executescript("BEGIN; INSERT INTO t VALUES(2); ROLLBACK; INSERT INTO t VALUES(3)")
        self.assertFalse(has_rows(db))
        self.assertEqual(on_pages(path, "SELECT * FROM t").stdout, "1\n3\n")

    def test_neither_layout_looks_empty_to_the_other(self) -> None:
        early = self.connect(query="vfs=wharf")
        self.db.execute("CREATE TABLE t(a)")
        with self.assertRaises(sqlite3.OperationalError):
            early.execute("CREATE TABLE u(a)")
        refused = on_pages(self.path, "SELECT * FROM sqlite_schema", check=False)
        self.assertIn("keeps its SQL as rows", refused.stderr)

        early = self.connect("pages.db")
        on_pages(self.folder / "pages.db", "CREATE TABLE t(a)")
        for sql in "SELECT * FROM sqlite_schema", "CREATE TABLE u(a)":
            self.fails("SQLITE_IOERR", early, sql)

    def test_vacuum_into_converts_both_ways(self) -> None:
        self.db.executescript("""CREATE TABLE t(a UNIQUE, b); CREATE TABLE u(k PRIMARY KEY, v) WITHOUT ROWID;
            INSERT INTO t VALUES('x', zeroblob(9000)), (2.0, 3);
            INSERT INTO u VALUES(1, 2); PRAGMA user_version=7""")
        self.db.execute("VACUUM INTO ?", (str(self.folder / "own.db"),))
        self.assertEqual(
            run("sqlite3", self.folder / "own.db", "PRAGMA integrity_check", env=ON_SYSTEM_SQLITE), "ok\n")
        self.connect("own.db").execute("VACUUM INTO ?", (f"file:{self.folder}/back.db?vfs=wharf-rows",))
        back = self.connect("back.db")
        self.assertTrue(has_rows(back))
        self.assertEqual(list(back.iterdump()), list(self.db.iterdump()))
        self.assertEqual((one(back, "PRAGMA user_version"), one(back, "PRAGMA integrity_check")), (7, "ok"))
        self.fails("SQLITE_ERROR", back, f"VACUUM INTO 'file:{self.path}?vfs=wharf-rows'", "already exists")

    def test_a_shared_cache_gives_each_connection_its_own_transaction(self) -> None:
        first, second = self.connect(query="cache=shared"), self.connect(query="cache=shared")
        first.executescript("CREATE TABLE t(a); BEGIN; INSERT INTO t VALUES(1)")
        self.assertEqual(rows(second, "SELECT * FROM t"), [])

    def test_a_checkpoint_that_succeeds_leaves_a_file_that_can_be_copied(self) -> None:
        self.db.executescript("CREATE TABLE t(a); INSERT INTO t VALUES(1)")
        self.assertEqual(one(self.db, "PRAGMA wal_checkpoint(TRUNCATE)"), 0)
        run("cp", self.path, self.folder / "copy.db")
        self.assertEqual(rows(self.connect("copy.db"), "SELECT * FROM t"), [(1,)])

    def test_the_stored_format_stays(self) -> None:
        """The fixture was made from fixture.sql. A lookup finds only keys that are still made so."""
        with tarfile.open(HERE.parent / "fixtures" / "sqlite-rows.tar.xz") as archive:
            archive.extractall(self.folder)
        old = self.connect("sqlite-rows.db")
        self.assertTrue(has_rows(old))
        expected = sqlite3.connect(":memory:")
        expected.executescript((HERE / "fixture.sql").read_text())
        self.assertEqual(list(old.iterdump()), list(expected.iterdump()))
        self.assertEqual(
            (one(old, "PRAGMA integrity_check"), one(old, "PRAGMA wharf_writers")), ("ok", "many"))


unittest.main()

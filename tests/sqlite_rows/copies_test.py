"""The backup API, serialize and the command carry over all that a database has."""

import os
import sqlite3
import subprocess
import threading
import unittest
from pathlib import Path
from typing import Any

from support import ON_SYSTEM_SQLITE, Case, connect, has_rows, one, rows, run

EVERYTHING = """
    PRAGMA user_version=7; PRAGMA application_id=9;
    CREATE TABLE gone(a); CREATE TABLE t(a UNIQUE, b COLLATE NOCASE, c AS (twice(a)), CHECK(twice(1) = 2));
    CREATE INDEX by_b ON t(b DESC, twice(a)) WHERE a > 5;
    CREATE TABLE u(k TEXT COLLATE RTRIM, n, v, PRIMARY KEY(n DESC, k)) WITHOUT ROWID;
    CREATE INDEX by_v ON u(v); CREATE TABLE ids(id INTEGER PRIMARY KEY AUTOINCREMENT, a);
    CREATE VIRTUAL TABLE words USING fts5(a); CREATE VIEW v AS SELECT a FROM t; DROP TABLE gone;
    WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1500)
        INSERT INTO t(rowid, a, b) SELECT 3 * i - 900, iif(i % 9, i / 2.0, NULL), char(65 + i % 50) FROM n;
    INSERT INTO u SELECT b || ' ', rowid, printf('%.*c%d', 2 * abs(rowid), 'x', a) FROM t WHERE rowid % 7 = 0;
    INSERT INTO ids(a) VALUES(zeroblob(100000)), (2); DELETE FROM ids WHERE id = 2;
    INSERT INTO words VALUES('freight terminal'); ANALYZE;
    CREATE TRIGGER noted AFTER DELETE ON t BEGIN INSERT INTO ids(a) VALUES(old.a); END;"""


def with_function(db: sqlite3.Connection) -> sqlite3.Connection:
    db.create_function("twice", 1, lambda value: value and 2 * value, deterministic=True)
    return db


def contents(db: sqlite3.Connection) -> list[Any]:
    return [rows(with_function(db), sql) for sql in (
        "PRAGMA integrity_check", "PRAGMA user_version", "PRAGMA application_id", "SELECT rowid, * FROM t",
        "SELECT type, name, tbl_name, sql FROM sqlite_schema", "SELECT * FROM u", "SELECT * FROM ids",
        "SELECT * FROM sqlite_sequence", "SELECT * FROM words('freight')", "SELECT * FROM sqlite_stat1",
        "SELECT n FROM u INDEXED BY by_v ORDER BY v", "SELECT b FROM t INDEXED BY by_b WHERE a > 5")]


def wharf(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([os.environ["WHARF_COMMAND"], *map(str, words)], env=ON_SYSTEM_SQLITE,
                          capture_output=True, text=True)


class Copies(Case):
    def setUp(self) -> None:
        super().setUp()
        self.own = with_function(self.connect("own.db", "vfs=unix"))
        self.own.executescript("PRAGMA journal_mode=WAL;" + EVERYTHING)
        self.expected = contents(self.own)
        self.assertEqual(self.expected[0], [("ok",)])

    def succeeds(self, *words: object) -> None:
        result = wharf(*words)
        self.assertEqual(result.returncode, 0, result.stderr)

    def is_refused(self, message: str, *words: object) -> None:
        result = wharf(*words)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn(message, result.stderr)

    def test_a_backup_replaces_any_kind_of_database_with_any_other(self) -> None:
        source = self.own
        kinds = ["", "", "vfs=wharf", "", "vfs=unix", "", "mode=memory", ""]
        for number, kind in enumerate(kinds):
            target = self.connect(f"{number}.db", kind)
            target.executescript("""PRAGMA auto_vacuum=FULL; PRAGMA journal_mode=WAL;
                CREATE TABLE t(x UNIQUE); CREATE TABLE old(x); INSERT INTO t VALUES(1)""")
            watcher = self.connect(f"{number}.db", kind) if kind != "mode=memory" else target
            self.assertEqual(rows(watcher, "SELECT * FROM t"), [(1,)])
            source.backup(target, pages=1)
            self.assertEqual((contents(target), contents(watcher)), (self.expected, self.expected), kind)
            self.assertEqual(has_rows(target), kind == "")
            source = self.connect(f"{number}.db", kind) if kind != "mode=memory" else target  # no function
        target.execute("DELETE FROM t WHERE rowid = 3")
        self.assertEqual(one(target, "SELECT max(id) FROM ids"), 3)

    def test_a_backup_may_be_of_the_temporary_tables(self) -> None:
        self.own.executescript("CREATE TEMP TABLE notes(a UNIQUE); INSERT INTO notes VALUES(1)")
        self.own.backup(self.db, name="temp")
        self.assertEqual(rows(self.rival, "SELECT * FROM notes WHERE a = 1"), [(1,)])

    def test_an_empty_database_empties_its_copy(self) -> None:
        self.db.backup(self.own)
        self.assertEqual(rows(self.own, "SELECT * FROM sqlite_schema"), [])
        self.own.executescript("CREATE TABLE t(a)")
        self.assertEqual(one(self.own, "PRAGMA integrity_check"), "ok")

    def test_a_backup_that_fails_changes_nothing(self) -> None:
        self.own.backup(self.db)
        collated, wide = sqlite3.connect(":memory:"), sqlite3.connect(":memory:")
        collated.create_collation("own", lambda left, right: 0)
        collated.execute("CREATE TABLE t(a COLLATE own UNIQUE)")
        wide.executescript("PRAGMA encoding='UTF-16'; CREATE TABLE t(a)")
        self.assertRaisesRegex(sqlite3.Error, "collation own.*vfs=wharf", collated.backup, self.db)
        self.assertRaisesRegex(sqlite3.Error, "only UTF-8.*vfs=wharf", wide.backup, self.db)
        self.own.execute("DELETE FROM u")
        self.own.set_progress_handler(lambda: 1, 1000000)
        self.assertRaisesRegex(sqlite3.Error, "interrupted", self.own.backup, self.db)
        self.assertEqual(contents(self.db), self.expected)
        self.db.execute("DELETE FROM u")

    def test_a_backup_beside_a_writer_is_of_one_moment(self) -> None:
        self.own.backup(self.db)
        self.db.executescript("""CREATE TABLE last(n); INSERT INTO last VALUES(2)""")
        has_ended = threading.Event()

        def write() -> None:
            db = connect(self.path, 60)
            while not has_ended.is_set():
                db.executescript("BEGIN; INSERT INTO ids(a) VALUES(0); UPDATE last SET n = n + 1; COMMIT")

        writer = threading.Thread(target=write)
        writer.start()
        self.addCleanup(writer.join)
        self.addCleanup(has_ended.set)
        seen: set[int] = set()
        while len(seen) < 5 and writer.is_alive():
            self.db.backup(copy := sqlite3.connect(":memory:"))
            self.assertEqual(one(copy, "SELECT seq FROM sqlite_sequence"), one(copy, "SELECT n FROM last"))
            seen.add(one(copy, "SELECT n FROM last"))
        self.assertEqual(len(seen), 5)

    def test_serialize_gives_a_file_of_sqlites_own(self) -> None:
        self.own.backup(self.db)
        (self.folder / "bytes.db").write_bytes(self.db.serialize())
        self.assertEqual(contents(self.connect("bytes.db", "vfs=unix")), self.expected)
        self.db.executescript("BEGIN; DELETE FROM u")
        memory = sqlite3.connect(":memory:")
        memory.deserialize(self.db.serialize())
        self.db.commit()
        self.assertEqual((rows(memory, "SELECT * FROM u"), rows(self.rival, "SELECT * FROM u")), ([], []))

    def test_the_command_imports_and_exports(self) -> None:
        own, pages, odd, out = (self.folder / name for name in ("own.db", "pages.db", "a?b%20#.db", "out.db"))
        self.succeeds("import", pages, own)
        self.succeeds("import", "--rows", odd, own)
        self.succeeds("import", "--rows", self.path, pages)
        self.assertEqual((has_rows(self.db), contents(self.db)), (True, self.expected))
        self.succeeds("export", odd, out)
        self.assertEqual(contents(self.connect("out.db", "vfs=unix")), self.expected)
        self.assertEqual(run("sqlite3", out, "SELECT count(*) FROM u", env=ON_SYSTEM_SQLITE), "214\n")

        self.own.execute("DELETE FROM u")
        for taken in self.path, pages:
            self.is_refused("holds a SQL database already", "import", "--rows", taken, own)
            self.assertEqual(contents(self.connect(taken.name)), self.expected)
        self.is_refused("holds a SQL database already", "import", self.path, own)
        self.is_refused("exists already", "export", self.path, out)
        self.is_refused("not a database", "import", "--rows", self.folder / "new.db", Path(__file__))
        self.assertFalse((self.folder / "new.db").exists())

    def test_the_commands_reports_name_the_library_that_reads_the_file(self) -> None:
        own, pages = self.folder / "own.db", self.folder / "pages.db"
        self.succeeds("import", pages, own)
        self.succeeds("import", "--rows", self.path, own)
        self.is_refused("sqlite3 and the extension", "sql", pages, "SELECT * FROM u")
        self.is_refused("sqlite3 and the library of docs/guide/sql.md", "sql", self.path, "SELECT * FROM u")

    def test_the_command_names_a_collation_that_rows_lack(self) -> None:
        self.own.create_collation("own", lambda left, right: 0)
        self.own.execute("CREATE INDEX odd ON ids(a COLLATE own)")
        self.is_refused("own, in index odd", "import", "--rows", self.path, self.folder / "own.db")
        self.assertEqual(rows(self.db, "SELECT * FROM sqlite_schema"), [])

    def test_the_commands_backups_are_restored(self) -> None:
        full, increment = self.folder / "full.backup", self.folder / "increment.backup"
        self.db.execute("PRAGMA wharf_writers=many")
        self.succeeds("backup", self.path, full)
        self.own.backup(self.db)
        self.succeeds("backup", self.path, increment, "--since", full)
        self.succeeds("restore", self.folder / "restored.db", full, increment)
        self.succeeds("compact", self.folder / "restored.db")
        self.succeeds("check", self.folder / "restored.db")
        restored = self.connect("restored.db")
        self.assertEqual((contents(restored), one(restored, "PRAGMA wharf_writers")), (self.expected, "many"))


unittest.main()

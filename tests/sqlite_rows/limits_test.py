"""Whatever rows cannot do is refused with its cause and the way round it, and commits nothing."""

import sqlite3
import unittest

from support import Case, one, rows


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

    def test_a_refusal_half_way_through_a_statement_commits_nothing(self) -> None:
        self.db.create_collation("own", lambda left, right: 0)
        self.db.executescript("""CREATE TABLE t(a); CREATE TABLE u(a COLLATE own UNIQUE ON CONFLICT IGNORE);
            CREATE TRIGGER copy AFTER INSERT ON t BEGIN INSERT INTO u VALUES(new.a); END; BEGIN""")
        for sql in "INSERT INTO t VALUES('a')", "COMMIT":
            self.fails("SQLITE_ERROR", self.db, sql, "collation own")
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
        memory = sqlite3.connect(":memory:")
        for source, target in (self.db, memory), (memory, self.db):
            self.assertRaisesRegex(sqlite3.OperationalError, "VACUUM INTO", source.backup, target)
        self.assertRaises(sqlite3.OperationalError, self.db.serialize)
        self.fails("SQLITE_ERROR", self.db, "SELECT * FROM dbstat", "has rows")
        self.fails("SQLITE_ERROR", self.db, "PRAGMA max_page_count=10", "quota")
        self.assertEqual(one(self.db, "SELECT name FROM sqlite_schema"), "t")

    def test_the_usual_pragmas_are_answered_truly(self) -> None:
        self.db.executescript("PRAGMA auto_vacuum=FULL; PRAGMA synchronous=NORMAL; CREATE TABLE t(a); VACUUM")
        answers = [one(self.db, f"PRAGMA {pragma}") for pragma in
                   ["journal_mode=WAL", "journal_mode",
                    "locking_mode=EXCLUSIVE", "secure_delete=ON", "auto_vacuum"]]
        self.assertEqual(answers, ["wal", "wal", "normal", 0, 0])
        self.assertEqual(
            one(self.db, "PRAGMA page_count") * one(self.db, "PRAGMA page_size"), self.path.stat().st_size)
        self.assertEqual(rows(self.db, "PRAGMA database_list")[0][2], str(self.path))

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

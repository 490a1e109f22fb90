"""Whatever cursors keep or hold back, no program can tell."""

import sqlite3
import unittest
from typing import Any

from support import Case, one, rows

TABLE = """CREATE TABLE t(id INTEGER PRIMARY KEY, name TEXT, n); CREATE INDEX by_name ON t(name);
    WITH c(i) AS (SELECT -100 UNION ALL SELECT i + 1 FROM c WHERE i < 3000)
    INSERT INTO t SELECT i, printf('%04d%.*c', i / 3, iif(i % 701 < 3, 2100, 1), 'x'),
        iif(i % 997, i, zeroblob(20000)) FROM c"""


class Cursors(Case):
    def test_a_long_scan_sees_the_writes_that_are_made_under_it(self) -> None:
        def scan(db: sqlite3.Connection, begin: str, sql: str) -> list[Any]:
            db.executescript(f"DROP TABLE IF EXISTS t; {TABLE}; {begin}")
            seen = []
            for count, row in enumerate(db.execute(sql)):
                seen.append(row)
                if count % 800 == 799:
                    db.execute("SAVEPOINT s")
                    db.execute("DELETE FROM t WHERE id IN (?1 + 3, ?1 - 3)", row[:1])
                    db.execute("UPDATE t SET n = 'new' WHERE id IN (?1 + 4, ?1 - 4)", row[:1])
                    if count > 2000:
                        db.execute("ROLLBACK TO s")
            db.commit()
            return seen + rows(db, "SELECT count(*) FROM t") + rows(db, "PRAGMA integrity_check")

        for begin in "BEGIN", "BEGIN IMMEDIATE":
            for order in "id", "id DESC", "name", "name DESC":
                sql = f"SELECT * FROM t ORDER BY {order}"
                self.assertTrue(scan(self.db, begin, sql) == scan(sqlite3.connect(":memory:"), begin, sql))

    def test_every_row_of_a_scan_or_a_count_is_validated(self) -> None:
        self.db.executescript(f"{TABLE}; CREATE TABLE totals(n)")
        for query in "SELECT count(*) FROM t", "SELECT sum(id) FROM t NOT INDEXED":
            for gone in range(one(self.db, "SELECT min(id) FROM t"), 3000, 257):
                self.db.execute("BEGIN")
                rows(self.db, query)
                self.rival.execute("DELETE FROM t WHERE id = ?", (gone,))
                with self.assertRaisesRegex(sqlite3.OperationalError, "locked"):
                    self.db.execute("INSERT INTO totals VALUES(1)")
                    self.db.execute("COMMIT")
                self.db.rollback()

    def test_a_count_includes_the_transactions_own_writes(self) -> None:
        self.db.executescript(f"{TABLE}; BEGIN; DELETE FROM t WHERE id % 100 = 1")
        self.assertEqual([one(db, "SELECT count(*) FROM t") for db in (self.db, self.rival)], [3071, 3101])

    def test_a_large_blob_is_written_in_small_pieces(self) -> None:
        """Storing the whole row for each piece would write 4 TB."""
        pieces = [number.to_bytes(4) * 256 for number in range(65536)]
        self.db.executescript("CREATE TABLE b(v); INSERT INTO b VALUES(zeroblob(65536 * 1024))")
        with self.db.blobopen("b", "v", 1) as blob:
            for piece in pieces:
                blob.write(piece)
                self.assertEqual(blob[blob.tell() - 1], piece[-1])
        self.assertTrue(one(self.rival, "SELECT v FROM b") == b"".join(pieces))

    def test_writes_to_a_blob_are_seen_at_once_and_can_be_undone(self) -> None:
        self.db.executescript("CREATE TABLE b(v); INSERT INTO b VALUES(x'000000'); BEGIN; SAVEPOINT s")
        first, second = self.db.blobopen("b", "v", 1), self.db.blobopen("b", "v", 1)
        first[0], second[1] = 1, 2
        self.assertEqual(first[:], b"\1\2\0")
        first[2] = 3
        self.assertEqual(one(self.db, "SELECT v FROM b"), b"\1\2\3")
        second[0] = 4
        self.db.execute("ROLLBACK TO s")
        first.close()
        second.close()
        with self.db.blobopen("b", "v", 1) as blob:
            blob[1] = 5
        self.db.commit()
        self.assertEqual(one(self.rival, "SELECT v FROM b"), b"\0\5\0")

    def test_a_tree_that_was_rolled_back_is_forgotten(self) -> None:
        self.db.execute("CREATE TABLE first(a)")
        for ending in "ROLLBACK", "ROLLBACK TO s; COMMIT":
            self.db.executescript(f"""BEGIN; SAVEPOINT s; CREATE TABLE t(a UNIQUE); INSERT INTO t VALUES(1);
                {ending}; CREATE TABLE t(a NOT NULL UNIQUE); INSERT INTO t VALUES(2)""")
            self.assertEqual(rows(self.rival, "SELECT * FROM t WHERE a = 2"), [(2,)])
            self.rival.execute("DROP TABLE t")

    def test_an_index_that_another_has_rebuilt_is_read_afresh(self) -> None:
        self.db.executescript("CREATE TABLE t(a NOT NULL UNIQUE); INSERT INTO t VALUES(1), (2)")
        self.assertEqual(rows(self.rival, "SELECT * FROM t WHERE a = 2"), [(2,)])
        self.db.executescript("""PRAGMA writable_schema=ON;
            UPDATE sqlite_schema SET sql = replace(sql, 'NOT NULL', '')""")
        self.connect().execute("REINDEX")
        self.assertEqual(rows(self.rival, "SELECT * FROM t WHERE a = 2"), [(2,)])
        self.fails("SQLITE_CONSTRAINT_UNIQUE", self.rival, "INSERT INTO t VALUES(2)")


unittest.main()

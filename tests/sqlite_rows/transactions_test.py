"""What writers side by side promise, one interleaving at a time."""

import ctypes
import sqlite3
import threading
import unittest
from contextlib import closing

from support import C, Case, connect, once_inside, one, replays, rows

REFUSED = "SQLITE_BUSY_SNAPSHOT"


class Accounts(Case):
    def setUp(self) -> None:
        super().setUp()
        self.db.executescript("""
            CREATE TABLE account(id INTEGER PRIMARY KEY, balance);
            INSERT INTO account VALUES(1, 100), (2, 100), (3, 100);
            CREATE TABLE event(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE)""")

    def balances(self) -> list[int]:
        return [balance for balance, in rows(self.rival, "SELECT balance FROM account")]

    def add(self, db: sqlite3.Connection, account: int, amount: int) -> None:
        db.execute("UPDATE account SET balance = balance + ? WHERE id = ?", (amount, account))

    def lose_an_update(self, begin: str = "BEGIN") -> None:
        self.db.execute(begin)
        balance = one(self.db, "SELECT balance FROM account WHERE id = 1")
        self.db.execute("UPDATE account SET balance = ? WHERE id = 1", (balance + 1,))
        self.add(self.rival, 1, 10)


class SideBySide(Accounts):
    def test_writers_of_different_rows_both_commit_at_once(self) -> None:
        for account, db in enumerate((self.db, self.rival), 1):
            db.execute("BEGIN")
            self.add(db, account, one(db, "SELECT balance FROM account WHERE id = ?", account))
        self.db.commit()
        self.rival.commit()
        self.assertEqual((self.balances(), replays(self.db), replays(self.rival)), ([200, 200, 100], 0, 0))

    def test_a_transaction_that_was_shown_nothing_is_replayed(self) -> None:
        self.db.executescript("CREATE TEMP TABLE notes(a); BEGIN; INSERT INTO notes VALUES(1)")
        self.add(self.db, 1, 1)
        self.add(self.rival, 1, 10)
        self.db.commit()
        self.assertEqual((self.balances(), replays(self.db)), ([111, 100, 100], 1))
        self.assertEqual(rows(self.db, "SELECT * FROM notes"), [(1,)])

    def test_a_single_statement_is_replayed(self) -> None:
        once_inside(self.db, lambda: self.add(self.rival, 1, 10))
        self.db.execute("UPDATE account SET balance = balance * 2")
        self.assertEqual((self.balances(), replays(self.db)), ([220, 200, 200], 1))

    def test_so_is_one_that_returns_rows_and_it_commits_before_it_shows_them(self) -> None:
        once_inside(self.db, lambda: self.add(self.rival, 1, 10))
        sql = "UPDATE account SET balance = balance * 2 RETURNING balance"
        first = self.db.execute(sql)
        self.assertEqual((self.balances(), replays(self.db)), ([220, 200, 200], 1))
        self.assertEqual(rows(self.db, sql), [(440,), (400,), (400,)])
        self.assertEqual(first.fetchall(), [(220,), (200,), (200,)])

    def test_a_row_that_has_changed_since_it_began_is_read_as_it_is_now(self) -> None:
        self.db.execute("BEGIN")
        self.add(self.db, 1, one(self.db, "SELECT balance FROM account WHERE id = 1"))
        self.add(self.rival, 2, 10)
        sql = "UPDATE account SET balance = balance + 1 WHERE id = 2 RETURNING balance"
        self.assertEqual(one(self.db, sql), 111)
        self.db.commit()
        self.assertEqual((self.balances(), replays(self.db), self.db.total_changes), ([200, 111, 100], 0, 5))

    def test_that_keeps_a_savepoint_under_which_nothing_was_written(self) -> None:
        for sql in "BEGIN", "SAVEPOINT part", "DELETE FROM account WHERE id = 9":
            self.db.execute(sql)
        self.add(self.rival, 2, 10)
        self.add(self.db, 2, 1)
        self.db.execute("ROLLBACK TO part")
        self.add(self.db, 1, 1)
        self.db.commit()
        self.assertEqual(self.balances(), [101, 110, 100])

    def scan_across_a_commit(self) -> list[tuple[int, int]]:
        self.db.executescript("BEGIN; SELECT id, balance FROM account; DELETE FROM account; ROLLBACK; BEGIN")
        query = self.db.execute("SELECT id, balance FROM account")
        self.add(self.rival, 3, 10)
        return query.fetchall()

    def test_with_many_writers_so_is_one_in_the_middle_of_a_query(self) -> None:
        self.db.execute("PRAGMA wharf_writers = many")
        self.assertEqual(self.scan_across_a_commit(), [(1, 100), (2, 100), (3, 110)])
        self.add(self.db, 3, 1)
        self.db.commit()

    def test_by_default_a_query_keeps_its_view_though_it_has_led_to_a_write(self) -> None:
        self.assertEqual(self.scan_across_a_commit(), [(1, 100), (2, 100), (3, 100)])

    def test_a_first_write_that_finds_no_row_is_run_on_the_newest_data(self) -> None:
        self.db.executescript("BEGIN; SELECT balance FROM account WHERE id = 1")
        self.rival.execute("INSERT INTO account VALUES(4, 0)")
        self.assertEqual(self.db.execute("UPDATE account SET balance = 1 WHERE id = 4").rowcount, 1)
        self.db.commit()

    def test_a_constraint_that_a_rival_has_just_broken_gives_its_own_error(self) -> None:
        self.db.execute("BEGIN")
        self.add(self.db, 1, 1)
        self.rival.execute("INSERT INTO account VALUES(4, 0)")
        self.fails("SQLITE_CONSTRAINT_PRIMARYKEY", self.db, "INSERT INTO account VALUES(5, 1), (4, 1)")
        self.db.commit()
        self.assertEqual(self.balances(), [101, 100, 100, 0])

    def test_one_that_keeps_losing_gets_the_turn(self) -> None:
        def interfere() -> None:
            if C.transaction_state(self.db) != 0:
                try:
                    self.rival.executescript(
                        "BEGIN IMMEDIATE; UPDATE account SET balance = balance + 1; COMMIT")
                except sqlite3.OperationalError:
                    pass  # it has

        self.db.set_progress_handler(interfere, 1)
        self.db.execute("UPDATE account SET balance = -balance")
        self.db.set_progress_handler(None, 1)
        self.assertEqual(replays(self.db), 3)
        self.assertLess(max(self.balances()), -100)

    def test_statements_that_were_interleaved_are_replayed_so(self) -> None:
        self.db.execute("BEGIN")
        for account, in self.db.execute("SELECT id FROM account"):
            self.add(self.db, account, 1)
        self.add(self.rival, 2, 10)
        self.db.commit()
        self.assertEqual((self.balances(), replays(self.db)), ([101, 111, 101], 1))

    def test_a_query_that_goes_on_between_writes_is_shown_a_row_as_it_is_now(self) -> None:
        self.db.execute("BEGIN")
        for account, balance in self.db.execute("SELECT * FROM account WHERE id || '' > ?", ("0",)):
            self.db.execute("UPDATE account SET balance = ? WHERE id = ?", (balance + 1, account))
            if account == 1:
                self.add(self.rival, 3, 10)
        self.db.commit()
        self.assertEqual((self.balances(), replays(self.db)), ([101, 101, 111], 1))

    def test_but_not_once_a_row_that_it_has_shown_has_changed(self) -> None:
        self.db.execute("BEGIN")
        query = self.db.execute("SELECT * FROM account")
        self.add(self.db, 2, 1)
        self.rival.execute("UPDATE account SET balance = 0")
        self.assertRaisesRegex(sqlite3.OperationalError, "another commit changed", query.fetchall)
        self.db.rollback()
        self.assertEqual(self.balances(), [0] * 3)

    def test_write_skew_is_refused(self) -> None:
        for account, db in enumerate((self.db, self.rival), 1):
            db.execute("BEGIN")
            self.add(db, account, -one(db, "SELECT sum(balance) FROM account"))
        self.rival.commit()
        self.fails(REFUSED, self.db, "COMMIT", "database is locked: another commit changed")
        self.assertEqual(self.balances(), [100, -200, 100])

    def test_a_phantom_in_an_index_is_refused(self) -> None:
        self.db.execute("BEGIN")
        self.assertEqual(rows(self.db, "SELECT id FROM event WHERE name = 'x'"), [])
        self.add(self.db, 1, 1)
        self.rival.execute("INSERT INTO event(name) VALUES('x')")
        self.fails(REFUSED, self.db, "COMMIT")

    def test_a_replay_that_would_end_its_transaction_early_commits_nothing(self) -> None:
        self.db.executescript("""BEGIN; INSERT OR ROLLBACK INTO event(name) VALUES('x');
                                 UPDATE account SET balance = 0""")
        self.rival.execute("INSERT INTO event(name) VALUES('x')")
        self.fails(REFUSED, self.db, "COMMIT")
        self.assertEqual(self.balances(), [100] * 3)

    def test_a_count_of_changes_that_was_seen_must_hold(self) -> None:
        self.db.execute("BEGIN")
        self.assertEqual(self.db.execute("DELETE FROM account WHERE balance = 100").rowcount, 3)
        self.add(self.rival, 1, 10)
        self.fails(REFUSED, self.db, "COMMIT")

    def test_a_kind_that_has_never_written_keeps_the_view_of_its_first_result(self) -> None:
        self.db.execute("BEGIN")
        rows(self.db, "SELECT balance FROM account WHERE id = 1")
        self.add(self.rival, 2, 10)
        self.assertEqual(one(self.db, "SELECT balance FROM account WHERE id = 2"), 100)

    def see_after_a_commit(self, later_query: str) -> int:
        self.db.executescript("BEGIN; SELECT balance FROM account WHERE id = 1")
        self.add(self.rival, 2, 10)
        return one(self.db, later_query)

    def test_so_does_one_that_only_begins_as_a_writer_did(self) -> None:
        self.lose_an_update()
        self.db.rollback()
        self.assertEqual(self.see_after_a_commit("SELECT balance FROM account WHERE id = 2"), 100)

    def test_by_default_so_does_one_that_makes_only_a_writers_queries(self) -> None:
        transfer = "SELECT balance FROM account WHERE id = 2"
        for balance in 100, 110, 120:
            self.db.executescript(f"BEGIN; {transfer}; {transfer}; DELETE FROM account WHERE id = 3; COMMIT")
            self.assertEqual(self.see_after_a_commit(transfer), balance)
            self.db.commit()

    def test_with_many_writers_only_queries_that_have_led_to_a_write_show_a_later_commit(self) -> None:
        self.db.execute("PRAGMA wharf_writers = many")
        transfer = "SELECT balance FROM account WHERE id = 2"
        self.db.executescript(f"BEGIN; {transfer}; {transfer}; DELETE FROM account WHERE id = 3; COMMIT")
        self.assertEqual(self.see_after_a_commit(transfer), 110)
        self.add(self.db, 2, 1)
        self.db.commit()
        self.assertEqual(self.see_after_a_commit("SELECT max(balance) FROM account"), 111)
        self.assertEqual(one(self.db, transfer), 111)
        self.db.rollback()
        self.db.execute("PRAGMA query_only = ON")
        self.assertEqual(self.see_after_a_commit(transfer), 121)

    def test_a_query_that_is_open_at_begin_has_fixed_the_view(self) -> None:
        query = self.db.execute("SELECT name FROM sqlite_schema")
        self.db.execute("BEGIN")
        self.add(self.rival, 2, 10)
        self.assertEqual(one(self.db, "SELECT balance FROM account WHERE id = 2"), 100)
        query.close()

    def test_a_reader_keeps_its_snapshot_and_is_never_refused(self) -> None:
        self.db.execute("BEGIN")
        before = rows(self.db, "SELECT * FROM account")
        self.add(self.rival, 1, 10)
        self.assertEqual(rows(self.db, "SELECT * FROM account"), before)
        self.db.commit()

    def test_a_writer_under_an_old_schema_maintains_the_new_index(self) -> None:
        self.db.execute("BEGIN")
        self.add(self.db, 1, 1)
        self.rival.execute("CREATE INDEX by_balance ON account(balance)")
        self.db.commit()
        self.assertEqual(
            rows(self.rival, "SELECT id FROM account INDEXED BY by_balance WHERE balance = 101"), [(1,)])

    def test_a_first_query_that_meets_a_change_of_the_schema_reads_from_after_it(self) -> None:
        once_inside(self.db, lambda: self.rival.executescript(
            "BEGIN; CREATE TABLE added(a); UPDATE account SET balance = 110; COMMIT"))
        self.db.execute("BEGIN")
        self.add(self.db, 1, one(self.db, "SELECT balance FROM account WHERE id = 1"))
        self.db.commit()
        self.assertEqual(self.balances(), [220, 110, 110])

    def test_a_table_that_was_found_missing_must_stay_so(self) -> None:
        self.db.execute("BEGIN")
        self.add(self.db, 1, 1)
        self.fails("SQLITE_ERROR", self.db, "SELECT * FROM migrated", "no such table")
        self.rival.execute("CREATE TABLE migrated(a)")
        self.fails(REFUSED, self.db, "COMMIT")

    def test_so_must_the_columns_of_a_query_that_gave_no_rows(self) -> None:
        self.db.execute("BEGIN")
        self.add(self.db, 1, 1)
        self.assertEqual(len(self.db.execute("SELECT * FROM event").description), 2)
        self.rival.execute("ALTER TABLE event ADD COLUMN place")
        self.fails(REFUSED, self.db, "COMMIT")

    def test_no_old_view_is_left_by_a_rollback_beside_a_virtual_table(self) -> None:
        self.db.executescript("""CREATE VIRTUAL TABLE box USING rtree(id, lo, hi);
                                 BEGIN; INSERT INTO box VALUES(1, 0, 1)""")
        self.fails("SQLITE_CONSTRAINT_PRIMARYKEY", self.db, "INSERT OR ROLLBACK INTO account VALUES(1, 0)")
        self.add(self.rival, 1, 10)
        self.assertEqual(one(self.db, "SELECT balance FROM account"), 110)

    def test_fts5_loses_no_segment_to_its_cache(self) -> None:
        self.db.executescript("""CREATE VIRTUAL TABLE f USING fts5(x);
                                 INSERT INTO f(rowid, x) VALUES(1, 'all');
                                 SELECT * FROM f('all'); BEGIN; INSERT INTO f(rowid, x) VALUES(2, 'all')""")
        self.rival.execute("INSERT INTO f(rowid, x) VALUES(3, 'all')")
        self.db.commit()
        self.assertEqual(rows(self.rival, "SELECT rowid FROM f('all')"), [(1,), (2,), (3,)])
        self.rival.execute("INSERT INTO f(f) VALUES('integrity-check')")

    def test_a_replay_beside_a_text_index_keeps_its_locks(self) -> None:
        def add_patiently() -> None:
            with closing(connect(self.path, timeout=600)) as db:
                self.add(db, 1, 10)

        self.db.executescript("""CREATE VIRTUAL TABLE f USING fts5(x); INSERT INTO f VALUES('a');
                                 BEGIN; UPDATE account SET balance = balance + 1 WHERE id = 1 RETURNING *""")
        self.rival.execute("INSERT INTO f VALUES('b')")
        waiter = threading.Thread(target=add_patiently)
        waiter.start()
        self.db.set_progress_handler(lambda: waiter.join(0.002), 5)  # it has time to use any gap
        self.db.execute("INSERT INTO f VALUES('c')")
        self.db.commit()
        waiter.join()
        self.assertEqual(self.balances(), [111, 100, 100])
        self.assertGreater(replays(self.db), 0)

    def test_the_data_version_changes_only_with_others_commits(self) -> None:
        before = one(self.db, "PRAGMA data_version")
        self.add(self.db, 1, 1)
        self.db.executescript(
            "BEGIN IMMEDIATE; DELETE FROM account WHERE id = 3; COMMIT; BEGIN IMMEDIATE; COMMIT")
        self.assertEqual(one(self.db, "PRAGMA data_version"), before)
        self.db.execute("BEGIN")
        self.add(self.db, 1, 1)
        self.add(self.rival, 2, 1)
        self.db.commit()
        self.assertNotEqual(one(self.db, "PRAGMA data_version"), before)


class Rowids(Accounts):
    def test_they_rise_in_the_order_of_the_commits(self) -> None:
        self.db.executescript("BEGIN; INSERT INTO event(name) VALUES('began first')")
        self.rival.execute("INSERT INTO event(name) VALUES('committed first')")
        self.db.commit()
        self.assertEqual(rows(self.db, "SELECT * FROM event"), [(1, "committed first"), (2, "began first")])
        self.assertEqual(one(self.db, "SELECT last_insert_rowid()"), 2)

    def test_one_that_was_seen_is_never_changed(self) -> None:
        self.db.execute("BEGIN")
        self.assertEqual(self.db.execute("INSERT INTO event(name) VALUES('a')").lastrowid, 1)
        self.rival.execute("INSERT INTO event(name) VALUES('b')")
        self.fails(REFUSED, self.db, "COMMIT")

    def test_autoincrement_uses_no_id_again(self) -> None:
        self.db.executescript("BEGIN; INSERT INTO event(name) VALUES('slow')")
        self.rival.executescript("INSERT INTO event(name) VALUES('a'), ('b'); DELETE FROM event")
        self.db.commit()
        self.assertEqual(rows(self.db, "SELECT * FROM event"), [(3, "slow")])


class ManyWriters(Accounts):
    def setUp(self) -> None:
        super().setUp()
        self.db.executescript("""PRAGMA wharf_writers=many; INSERT INTO event(name) VALUES('first');
                                 DELETE FROM event WHERE id = 1; BEGIN IMMEDIATE""")

    def insert(self, db: sqlite3.Connection) -> int | None:
        return db.execute("INSERT INTO event DEFAULT VALUES").lastrowid

    def sequence(self, db: sqlite3.Connection) -> int:
        return one(db, "SELECT seq FROM sqlite_sequence")

    def test_a_lone_writer_gets_sqlites_own_ids(self) -> None:
        self.assertEqual(self.insert(self.db), 2)
        self.db.rollback()
        self.db.execute("DELETE FROM account WHERE id = 3")
        self.assertEqual(self.insert(self.rival), 2)
        self.assertEqual(self.db.execute("INSERT INTO account DEFAULT VALUES").lastrowid, 3)

    def test_ids_commit_in_any_order_and_none_is_used_again(self) -> None:
        self.assertEqual([self.insert(db) for db in (self.db, self.rival)], [2, 3])
        self.rival.execute("DELETE FROM event WHERE id = 3")
        self.db.commit()
        self.assertEqual((self.sequence(self.rival), replays(self.db), self.insert(self.rival)), (3, 0, 4))

    def test_nor_after_its_snapshot_has_moved(self) -> None:
        self.assertEqual([self.insert(db) for db in (self.db, self.rival)], [2, 3])
        self.db.execute("DELETE FROM event")
        self.assertEqual(self.insert(self.db), 4)

    def test_a_replay_keeps_an_id_that_was_seen(self) -> None:
        self.add(self.db, 1, 1)
        self.assertEqual([self.insert(db) for db in (self.db, self.rival)], [2, 3])
        self.add(self.rival, 1, 10)
        self.db.commit()
        self.assertEqual(rows(self.rival, "SELECT id FROM event"), [(2,), (3,)])
        self.assertEqual((self.sequence(self.rival), replays(self.db)), (3, 1))

    def test_a_look_at_the_sequence_does_not_set_it_back(self) -> None:
        self.assertEqual([self.insert(db) for db in (self.db, self.rival)], [2, 3])
        self.db.execute("SAVEPOINT look")
        self.assertEqual(self.sequence(self.db), 3)
        self.db.execute("ROLLBACK TO look")
        self.db.commit()
        self.assertEqual(self.sequence(self.rival), 3)

    def test_an_id_that_a_rival_names_is_not_overwritten(self) -> None:
        self.assertEqual(self.insert(self.db), 2)
        self.rival.execute("INSERT INTO event VALUES(2, 'named')")
        self.fails(REFUSED, self.db, "COMMIT")

    def test_nor_used_again_once_the_rival_has_deleted_it(self) -> None:
        self.assertEqual(self.insert(self.db), 2)
        self.rival.executescript("INSERT INTO event VALUES(2, 'named'); DELETE FROM event")
        self.fails(REFUSED, self.db, "COMMIT")

    def test_nor_if_the_rival_chose_it_under_the_other_setting(self) -> None:
        self.assertEqual(self.insert(self.db), 2)
        self.rival.executescript("""PRAGMA wharf_writers=default; INSERT INTO event DEFAULT VALUES;
                                    DELETE FROM event WHERE id = 2; PRAGMA wharf_writers=many""")
        self.fails(REFUSED, self.db, "COMMIT")

    def test_two_first_inserts_make_one_sequence(self) -> None:
        self.db.executescript("DELETE FROM sqlite_sequence; BEGIN; INSERT INTO event DEFAULT VALUES")
        self.insert(self.rival)
        self.db.commit()
        last = one(self.db, "SELECT max(id) FROM event")
        self.assertEqual(rows(self.rival, "SELECT * FROM sqlite_sequence"), [("event", last)])

    def test_ids_commit_in_any_order_whatever_their_lengths(self) -> None:
        for last in 126, 200, 32766:
            self.db.executescript(f"UPDATE sqlite_sequence SET seq = {last}; BEGIN")
            self.assertEqual([self.insert(db) for db in (self.db, self.rival)], [last + 1, last + 2])
            self.db.commit()
            self.assertEqual(self.sequence(self.rival), last + 2)


class Turns(Accounts):
    def assert_rival_is_shut_out(self) -> None:
        self.fails("SQLITE_BUSY", self.rival, "BEGIN EXCLUSIVE", "^database is locked$")

    def test_immediate_and_exclusive_shut_out_every_commit(self) -> None:
        for begin in "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE":
            self.db.execute(begin)
            self.fails("SQLITE_BUSY", self.rival, "BEGIN IMMEDIATE")
            self.fails("SQLITE_BUSY_TIMEOUT", self.rival, "DELETE FROM account", "^database is locked$")
            self.add(self.db, 1, one(self.db, "SELECT count(*) FROM account"))
            self.db.commit()
        self.assertEqual(self.balances(), [106, 100, 100])

    def test_a_commit_that_was_held_off_cannot_seem_to_succeed_later(self) -> None:
        self.db.execute("BEGIN")
        self.add(self.db, 1, 1)
        self.rival.execute("BEGIN IMMEDIATE")
        self.fails(REFUSED, self.db, "COMMIT", "busy timeout")
        self.rival.commit()
        self.fails(REFUSED, self.db, "COMMIT")
        self.assertEqual(self.balances(), [100] * 3)

    def test_a_change_of_the_schema_has_the_turn(self) -> None:
        self.db.executescript("BEGIN; SELECT * FROM account; CREATE INDEX by_balance ON account(balance)")
        self.assert_rival_is_shut_out()

    def test_one_that_is_out_of_date_is_replayed_before_its_plans_change(self) -> None:
        self.db.executescript("""CREATE VIRTUAL TABLE box USING rtree(id, lo, hi);
                                 BEGIN; INSERT INTO box VALUES(1, 0, 1)""")
        self.add(self.db, 1, 1)
        self.add(self.rival, 1, 10)
        self.db.execute("ANALYZE")
        self.assert_rival_is_shut_out()
        self.db.commit()
        self.assertEqual((self.balances(), replays(self.db)), ([111, 100, 100], 1))

    def test_a_replay_in_turn_can_load_the_schema_that_its_rollback_undid(self) -> None:
        def interfere() -> None:
            if C.transaction_state(self.db) == 2:
                try:
                    self.rival.executescript(
                        "BEGIN IMMEDIATE; UPDATE account SET balance = balance + 10; COMMIT")
                except sqlite3.OperationalError:
                    pass  # it has the turn

        self.db = self.connect()
        no_lookaside = 1001, None, 0, 0  # so a freed statement goes back to malloc, which sanitizers watch
        self.assertEqual(C.api.sqlite3_db_config(C.handle(self.db), *no_lookaside), 0)
        self.db.execute("BEGIN")
        self.add(self.db, 1, 1)
        query = self.db.execute("SELECT name FROM sqlite_schema")  # so it cannot be replayed yet
        self.add(self.rival, 1, 10)
        self.db.execute("CREATE TABLE added(a)")
        query.close()
        self.db.set_progress_handler(interfere, 1)
        self.db.commit()
        self.assertEqual((rows(self.rival, "SELECT * FROM added"), self.balances()[0] % 10), ([], 1))
        self.assertGreaterEqual(replays(self.db), 3)

    def test_with_many_writers_an_immediate_transaction_that_only_reads_is_not_refused(self) -> None:
        self.db.executescript("PRAGMA wharf_writers = many; BEGIN IMMEDIATE")
        before = rows(self.db, "SELECT * FROM account")
        self.add(self.rival, 1, 10)
        self.assertEqual(rows(self.db, "SELECT * FROM account"), before)
        self.db.commit()
        self.db.executescript("BEGIN IMMEDIATE; SELECT * FROM account")
        self.add(self.rival, 1, 10)
        self.db.commit()

    def test_many_writers_is_stored_and_lets_immediate_run_side_by_side(self) -> None:
        self.assertEqual(one(self.db, "PRAGMA wharf_writers"), "default")
        self.connect().execute("PRAGMA wharf_writers=many")
        for db in self.db, self.rival:
            db.execute("BEGIN IMMEDIATE")
            self.add(db, 1, 1)
        self.db.commit()
        self.rival.commit()
        self.assertEqual((self.balances()[0], one(self.connect(), "PRAGMA wharf_writers")), (102, "many"))
        self.db.execute("BEGIN EXCLUSIVE")
        self.assert_rival_is_shut_out()
        self.db.commit()
        self.rival.execute("PRAGMA wharf_writers=default")
        self.db.execute("BEGIN IMMEDIATE")
        self.assert_rival_is_shut_out()
        self.fails("SQLITE_ERROR", self.db, "PRAGMA wharf_writers=few", "default or many")

    def test_it_takes_the_turn_midway_if_what_it_has_read_still_holds(self) -> None:
        self.db.execute("BEGIN")
        self.add(self.db, 1, one(self.db, "SELECT balance FROM account WHERE id = 1"))
        self.add(self.rival, 2, 10)
        self.db.execute("CREATE TABLE copy AS SELECT balance FROM account")
        self.assert_rival_is_shut_out()
        self.db.commit()
        self.assertEqual(rows(self.rival, "SELECT * FROM copy"), [(200,), (110,), (100,)])
        self.assertEqual(replays(self.db), 0)

    def test_a_blob_is_written_in_turn(self) -> None:
        self.db.execute("UPDATE account SET balance = zeroblob(3)")
        with self.db.blobopen("account", "balance", 2) as blob:
            blob.write(b"ab")
            self.assert_rival_is_shut_out()
        self.assertEqual(self.balances(), [bytes(3), b"ab\0", bytes(3)])

    def test_an_attached_file_is_written_in_turn_and_not_if_the_main_one_is_refused(self) -> None:
        other = self.connect("other.db")
        other.execute("CREATE TABLE t(a)")
        self.db.execute("ATTACH ? AS other", (str(self.folder / "other.db"),))
        self.db.executescript("BEGIN; INSERT INTO other.t VALUES(1)")
        self.lose_an_update("SAVEPOINT part")
        self.fails("SQLITE_BUSY", other, "BEGIN EXCLUSIVE")
        self.fails(REFUSED, self.db, "COMMIT")
        self.assertEqual(rows(other, "SELECT * FROM t"), [])


class Hazards(Accounts):
    def test_pythons_commit_hears_of_a_refusal(self) -> None:
        self.lose_an_update()
        for _ in range(2):
            self.assertRaisesRegex(sqlite3.OperationalError, "database is locked", self.db.commit)
        self.assertEqual(self.balances(), [110, 100, 100])

    def test_finalize_gives_the_refusal_too(self) -> None:
        self.lose_an_update()
        for _ in range(2):
            statement = C.prepare(self.db, "COMMIT")
            self.assertEqual(C.api.sqlite3_step(statement), sqlite3.SQLITE_BUSY)
            self.assertEqual(C.api.sqlite3_finalize(statement), sqlite3.SQLITE_BUSY)

    def test_a_refused_transaction_fails_until_it_is_rolled_back(self) -> None:
        self.lose_an_update()
        for sql in "COMMIT", "DELETE FROM account", "SELECT * FROM account", "COMMIT":
            self.fails(REFUSED, self.db, sql)
        self.db.execute("ROLLBACK")
        self.add(self.db, 1, 1)
        self.assertEqual(self.balances(), [111, 100, 100])

    def test_so_does_one_that_a_savepoint_began(self) -> None:
        self.lose_an_update("SAVEPOINT outer")
        for _ in range(2):
            self.fails(REFUSED, self.db, "RELEASE outer")
        self.db.execute("ROLLBACK TO outer")
        self.db.execute("RELEASE outer")
        self.assertEqual((self.balances(), self.db.in_transaction), ([110, 100, 100], False))

    def test_an_inner_savepoint_of_the_same_name_does_not_pass_for_it(self) -> None:
        self.db.executescript("SAVEPOINT part; SAVEPOINT other; SAVEPOINT part; RELEASE part")
        self.lose_an_update("SAVEPOINT PART")
        self.fails(REFUSED, self.db, "COMMIT")
        for unwinding in "ROLLBACK TO part", "RELEASE part":
            self.db.execute(unwinding)
            self.fails(REFUSED, self.db, "DELETE FROM account")
        self.fails(REFUSED, self.db, "RELEASE part")
        self.db.execute("ROLLBACK TO part")
        self.add(self.db, 2, 1)
        self.db.execute("RELEASE part")
        self.assertEqual((self.balances(), self.db.in_transaction), ([110, 101, 100], False))

    def test_a_commit_that_failed_does_not_succeed_in_a_replay(self) -> None:
        self.db.executescript("""PRAGMA foreign_keys = ON;
                                 CREATE TABLE charge(id REFERENCES account DEFERRABLE INITIALLY DEFERRED)""")
        for account, (begin, commit) in enumerate([("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s")], 4):
            self.db.executescript(f"{begin}; INSERT INTO charge VALUES({account})")
            self.fails("SQLITE_CONSTRAINT_FOREIGNKEY", self.db, commit)
            self.rival.execute(mend := f"INSERT OR IGNORE INTO account VALUES({account}, 0)")
            self.fails(REFUSED, self.db, mend)
            self.db.rollback()
            self.assertEqual(rows(self.rival, "SELECT * FROM charge"), [])

    def assert_is_not_replayed(self) -> None:
        self.add(self.rival, 1, 10)
        self.fails(REFUSED, self.db, "COMMIT")
        self.db.rollback()

    def test_nothing_is_replayed_under_other_settings(self) -> None:
        changes = {"function": lambda: self.db.create_function("abs", 1, lambda _: 0, deterministic=True),
                   "collation": lambda: self.db.create_collation("rtrim", lambda *_: 0),
                   "limit": lambda: self.db.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, 1000),
                   "pragma": lambda: self.db.execute("PRAGMA temp.case_sensitive_like = ON")}
        for name, change in changes.items():
            with self.subTest(name):
                self.db = self.connect()
                self.db.executescript("""BEGIN; UPDATE account SET balance = abs(balance) +
                                         ('a' = 'b' COLLATE rtrim) + ('a' LIKE 'A')""")
                change()
                self.assert_is_not_replayed()

    def test_pragmas_that_look_up_or_store_are_replayed(self) -> None:
        self.db.executescript("BEGIN; PRAGMA table_info(account); PRAGMA defer_foreign_keys = ON")
        self.add(self.db, 1, 1)
        self.add(self.rival, 1, 10)
        self.db.commit()
        self.assertEqual(self.balances(), [111, 100, 100])

    def test_what_an_authorizer_left_out_stays_out(self) -> None:
        def guard(action: int, table: str | None, column: str | None, *_: object) -> int:
            return sqlite3.SQLITE_IGNORE if (action, column) == (sqlite3.SQLITE_UPDATE, "is_admin") else 0

        self.db.execute("ALTER TABLE account ADD is_admin")
        self.db.set_authorizer(guard)
        self.db.execute("BEGIN")
        self.add(self.db, 1, 1)
        self.add(self.rival, 1, 10)
        self.db.execute("UPDATE account SET balance = -balance, is_admin = 1 WHERE id = 1")
        self.db.set_authorizer(None)
        self.fails("SQLITE_BUSY", self.rival, "BEGIN EXCLUSIVE")
        self.db.commit()
        self.assertEqual((self.balances(), replays(self.db)), ([-111, 100, 100], 1))
        self.assertEqual(one(self.db, "SELECT count(is_admin) FROM account"), 0)

    def test_a_database_with_no_journal_is_written_once_and_in_turn(self) -> None:
        self.db.executescript("""PRAGMA temp.journal_mode = OFF;
                                 CREATE TEMP TABLE staged AS SELECT 0 AS amount; BEGIN""")
        self.add(self.db, 1, 1)
        self.add(self.rival, 1, 10)
        self.db.execute("UPDATE staged SET amount = amount + 1")
        self.fails("SQLITE_BUSY", self.rival, "BEGIN EXCLUSIVE")
        self.db.commit()
        self.assertEqual((self.balances()[0], one(self.db, "SELECT amount FROM staged")), (111, 1))

    def test_nothing_is_replayed_under_an_open_blob(self) -> None:
        self.db.executescript("CREATE TEMP TABLE notes AS SELECT zeroblob(2) AS body; BEGIN")
        self.add(self.db, 2, 1)
        with self.db.blobopen("notes", "body", 1, name="temp") as blob:
            blob.write(b"ab")
            self.rival.execute("UPDATE account SET balance = 0")
            rows(self.db, "SELECT * FROM account")
        self.assertEqual(replays(self.db), 0)
        self.fails(REFUSED, self.db, "COMMIT")
        self.assertRaisesRegex(sqlite3.OperationalError, "another commit changed",
                               self.db.blobopen, "notes", "body", 1, name="temp")

    def test_a_transaction_that_is_out_of_date_is_replayed_before_it_writes_a_blob(self) -> None:
        self.db.executescript("UPDATE account SET balance = zeroblob(2) WHERE id = 2; BEGIN")
        self.add(self.db, 1, 1)
        self.add(self.rival, 1, 10)
        self.rival.execute("CREATE INDEX negated ON event(-id)")
        with self.db.blobopen("account", "balance", 2) as blob:
            blob.write(b"ab")
        self.db.commit()
        self.assertEqual(self.balances(), [111, b"ab", 100])

    def test_a_query_whose_values_were_cleared_is_not_run_again(self) -> None:
        self.db.executescript("BEGIN; INSERT INTO event DEFAULT VALUES")
        query = C.prepare(self.db, "SELECT * FROM account WHERE id >= ?")
        self.addCleanup(C.api.sqlite3_finalize, query)
        C.api.sqlite3_bind_int(query, 1, 1)
        self.assertEqual(C.api.sqlite3_step(query), sqlite3.SQLITE_ROW)
        C.api.sqlite3_clear_bindings(query)
        self.add(self.rival, 3, 10)
        self.assertEqual([C.api.sqlite3_step(query) for _ in range(2)],
                         [sqlite3.SQLITE_ROW, sqlite3.SQLITE_BUSY])

    def test_a_programs_function_is_never_called_again(self) -> None:
        calls = []
        self.db.create_function("send_mail", 0, lambda: calls.append(1))
        self.db.execute("BEGIN")
        self.add(self.db, 1, 1)
        rows(self.db, "SELECT send_mail()")
        self.add(self.rival, 1, 10)
        self.fails(REFUSED, self.db, "COMMIT")
        self.assertEqual(calls, [1])

    def test_one_that_is_deterministic_is(self) -> None:
        self.db.create_function("twice", 1, lambda number: 2 * number, deterministic=True)
        self.db.executescript("BEGIN; UPDATE account SET balance = twice(balance)")
        self.add(self.rival, 1, 10)
        self.db.commit()
        self.assertEqual(self.balances(), [220, 200, 200])

    def test_a_statement_that_is_run_again_keeps_what_a_text_index_stored_as_it_began(self) -> None:
        for module in "fts4", "fts5":
            with self.subTest(module):
                self.db.executescript(f"""
                    CREATE VIRTUAL TABLE {module} USING {module}(body);
                    BEGIN; INSERT INTO {module} VALUES('hello')""")
                self.rival.execute("INSERT INTO event(name) VALUES(NULL)")
                self.db.execute("INSERT INTO event(name) VALUES(NULL), (NULL)")
                self.db.commit()
                found = rows(self.rival, f"SELECT rowid FROM {module} WHERE body MATCH 'hello'")
                self.assertEqual(found, [(1,)])

    def test_a_connection_with_a_hook_takes_turns(self) -> None:
        calls = []
        hook = ctypes.CFUNCTYPE(None)(lambda: calls.append(1))
        C.api.sqlite3_update_hook(C.handle(self.db), hook, None)
        self.db.execute("BEGIN")
        self.add(self.db, 1, 1)
        self.fails("SQLITE_BUSY", self.rival, "BEGIN EXCLUSIVE")
        self.db.commit()
        self.assertEqual(calls, [1])

    def test_a_replay_runs_each_statement_under_the_settings_that_it_had(self) -> None:
        self.db.executescript("BEGIN; INSERT INTO event(name) VALUES('a'); PRAGMA query_only=ON")
        self.rival.execute("INSERT INTO event(name) VALUES('b')")
        self.db.commit()
        self.assertEqual(
            (one(self.db, "SELECT count(*) FROM event"), one(self.db, "PRAGMA query_only")), (2, 1))

    def test_a_query_that_outlives_its_commit_keeps_its_view(self) -> None:
        query = self.db.execute("SELECT balance FROM account")
        self.add(self.db, 3, 1)
        self.add(self.rival, 3, 10)
        self.assertEqual(query.fetchall(), [(100,), (100,), (101,)])

    def test_the_engines_own_commits_are_no_conflict_and_no_new_data(self) -> None:
        fill = """INSERT INTO work WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
                  SELECT i FROM n"""
        self.db.executescript(f"CREATE TABLE work(a); {fill}")
        version = one(self.db, "PRAGMA data_version")
        query = self.db.execute("SELECT * FROM account")
        for _ in range(3):
            self.db.executescript(f"BEGIN; DELETE FROM work; {fill}; COMMIT")
        query.close()
        self.assertEqual(one(self.db, "PRAGMA data_version"), version)

        query = self.db.execute("SELECT * FROM account")
        self.db.execute("DELETE FROM work")
        self.add(self.rival, 1, 10)
        self.fails(REFUSED, self.db, fill)
        query.close()

    def test_a_query_that_outlives_a_rollback_keeps_its_view_and_holds_up_nobody(self) -> None:
        self.db.executescript("BEGIN IMMEDIATE; UPDATE account SET balance = 0 WHERE id = 3")
        query = self.db.execute("SELECT balance FROM account")
        self.db.execute("ROLLBACK")
        self.add(self.rival, 3, 10)
        self.assertEqual(query.fetchall(), [(100,), (100,), (100,)])

    def test_a_schema_with_a_number_that_has_come_round_is_read_again(self) -> None:
        version = one(self.db, "PRAGMA schema_version")
        self.add(self.db, 1, 1)
        self.rival.executescript(
            f"CREATE INDEX by_balance ON account(balance); PRAGMA schema_version = {version}")
        self.add(self.db, 1, 1)
        self.assertEqual(one(self.connect(), "PRAGMA integrity_check"), "ok")


unittest.main()

import gc
import concurrent.futures
import os
import sys
import tracemalloc
import unittest
from concurrent.futures import ThreadPoolExecutor

import wharf
from python_fixture import DatabaseTest


class Reading(DatabaseTest):
    def test_get_returns_the_value_or_the_default(self):
        large = bytes(range(256)) * 4000
        self.put(b"k", b"", value=large)
        with self.db.snapshot() as snap:
            self.assertEqual(snap.get(self.table, b""), large)
            self.assertEqual(snap.get(self.table, memoryview(b"ok")[1:]), large)
            self.assertIsNone(snap.get(self.table, b"absent"))
            self.assertEqual(snap.get(key=bytearray(b"absent"), table=self.table, default=7), 7)

    def test_get_many_takes_any_iterable_and_keeps_its_order(self):
        self.put(b"a", value=b"1")
        self.put(b"b", value=b"2")
        with self.db.snapshot() as snap:
            self.assertEqual(snap.get_many(self.table, [b"b", b"x", bytearray(b"a")]), [b"2", None, b"1"])
            self.assertEqual(snap.get_many(self.table, iter([b"x"]), default=7), [7])
            self.assertRaises(TypeError, snap.get_many, self.table, b"a")

    def test_an_update_with_a_limit_gives_up_behind_an_exclusive_transaction(self):
        with wharf.open(self.path, timeout=3600) as patient:
            with concurrent.futures.ThreadPoolExecutor() as pool, self.db.begin_exclusive():
                call = pool.submit(patient.update, lambda txn: txn.put(self.table, b"k", b"v"), limit=0.01)
                self.assertIsInstance(call.exception(), wharf.BusyError)

    def test_a_close_that_leaves_the_log_warns(self):
        self.put(b"k")
        os.remove(self.path)
        with self.assertWarnsRegex(RuntimeWarning, "still needs its log"), self.db:
            pass

    def test_scan_obeys_all_its_bounds(self):
        self.put(b"a", b"b1", b"b2", b"b3", b"c")

        def keys(**bounds):
            return b" ".join(self.db.snapshot().scan(self.table, **bounds).only_keys())

        self.assertEqual(keys(prefix=b"b"), b"b1 b2 b3")
        self.assertEqual(keys(begin=b"b2", reverse=True), b"c b3 b2")
        self.assertEqual(keys(prefix=b"b", begin=b"a", end=b"b3"), b"b1 b2")
        self.assertEqual(keys(begin=b"c", end=b"a"), b"")

    def test_rows_that_the_caller_keeps_do_not_change(self):
        self.put(b"a", b"b", b"c")
        kept = list(self.db.snapshot().scan(self.table))
        self.assertEqual(kept, [(b"a", b"a"), (b"b", b"b"), (b"c", b"c")])

    def test_iteration_starts_at_the_row_moved_to(self):
        self.put(b"a", b"b", b"c")
        cursor = self.db.snapshot().scan(self.table)
        self.assertTrue(cursor.last() and cursor.previous() and cursor.seek_before(b"b") and cursor.next())
        self.assertEqual((cursor.key(), cursor.value()), (b"b", b"b"))
        self.assertEqual(list(cursor.only_keys()), [b"b", b"c"])
        self.assertFalse(cursor.seek(b"d"))
        self.assertRaises(wharf.InvalidArgumentError, cursor.key)


class Writing(DatabaseTest):
    def test_update_reruns_on_conflict_and_returns_the_last_result(self):
        def body(txn):
            seen = txn.get(self.table, b"k")
            if seen is None:
                with ThreadPoolExecutor() as rival:
                    rival.submit(self.put, b"k").result()
            txn.put(self.table, b"copy", seen or b"")
            return seen

        self.assertEqual(self.db.update(body), b"k")
        self.assertEqual(self.rows(), {b"k": b"k", b"copy": b"k"})

    def test_an_exception_rolls_back_and_passes_through(self):
        def body(txn):
            txn.put(self.table, b"k", b"v")
            raise KeyError("mine")

        self.assertRaisesRegex(KeyError, "mine", self.db.update, body)
        with self.assertRaises(KeyError), self.db.begin_exclusive() as txn:
            body(txn)
        self.assertEqual(self.rows(), {})

    def test_an_exclusive_transaction_takes_options_and_reads_on_after_its_commit(self) -> None:
        tentative = self.db.begin_exclusive(tentative=True)
        holder = self.db.begin_exclusive()
        self.assertFalse(tentative.confirm())
        self.assertRaises(wharf.BusyError, self.db.begin_exclusive, timeout=0)
        holder.put(self.table, b"k", b"own")
        after = holder.commit_and_read()
        self.put(b"k")
        self.assertEqual(after.get(self.table, b"k"), b"own")

    def test_a_body_may_roll_back_but_not_commit(self):
        self.assertRaises(wharf.InvalidArgumentError, self.db.update, wharf.Transaction.commit)
        self.db.update(lambda txn: (txn.put(self.table, b"k", b"v"), txn.rollback()))  # type: ignore
        self.assertEqual(self.rows(), {})

    def test_a_with_block_reports_a_conflict(self):
        with self.assertRaises(wharf.ConflictError), self.db.begin() as txn:
            txn.put(self.table, b"k", txn.get(self.table, b"k", b"none"))
            self.put(b"k")

    def test_erases_adds_savepoints_and_deferred_commits_take_effect(self):
        self.put(b"a", b"b1", b"b2", b"c")
        txn = self.db.begin()
        txn.erase(self.table, b"a")
        txn.erase_range(self.table, prefix=b"b")
        txn.add(self.table, b"n", -3)
        savepoint = txn.savepoint()
        txn.erase_range(self.table)
        txn.rollback_to(savepoint)
        first = txn.commit_deferred()
        _, second = self.db.update_deferred(lambda txn: txn.add(self.table, b"n", 1))
        self.db.wait(second)
        self.assertTrue(self.db.poll(first))
        self.assertEqual(self.rows(), {b"c": b"c", b"n": (-2).to_bytes(8, "little", signed=True)})

    def test_many_updates_run_in_order_and_stop_at_the_first_exception(self):
        def append(txn, item):
            txn.put(self.table, b"k", txn.get(self.table, b"k", b"") + bytes(item))
            return len(item)

        done = self.db.update_many(append, iter([b"a", b"bc"]))
        self.assertEqual([result for result, _ in done], [1, 2])
        self.assertRaises(TypeError, self.db.update_many, append, [b"d", None, b"e"], into=done)
        numbers = [self.db.point_of(ticket)[1] for _, ticket in done]
        self.assertEqual(numbers, list(range(numbers[0], numbers[0] + 3)))
        self.assertEqual(self.rows(), {b"k": b"abcd"})
        self.assertRaises(TypeError, self.db.update_many, append, [b"x"], into=())
        self.assertRaises(KeyboardInterrupt, self.db.update_many, lambda txn, item: item(),
                          [int, lambda: (_ for _ in ()).throw(KeyboardInterrupt)])

    def test_tables_are_created_listed_and_dropped(self):
        with self.db.begin() as txn:
            created = txn.create_table("n\udcffé")
            txn.drop_table(self.table)
        snap = self.db.snapshot()
        self.assertEqual((snap.table_names(), snap.find_table("n\udcffé")), (["n\udcffé"], created))
        self.assertIsNone(snap.find_table("t"))
        self.assertRaises(wharf.NotFoundError, snap.get, self.table, b"k")

    def test_a_bulk_load_is_all_or_nothing(self):
        rows = [(b"%06d" % number, b"v" * (number % 50)) for number in range(10_000)]
        self.assertRaises(TypeError, self.db.bulk_load, self.table, rows + [(b"z",)])
        self.assertRaises(wharf.InvalidArgumentError, self.db.bulk_load, self.table, rows + rows)
        self.assertEqual(self.rows(), {})
        self.db.bulk_load(self.table, iter(rows))
        self.assertEqual(self.rows(), dict(rows))

    def test_a_bulk_load_of_several_tables_is_all_or_nothing(self):
        other, rows = self.db.table("other"), [(b"a", b"1"), (b"b", b"2")]
        load = self.db.bulk_load_tables
        self.assertRaises(wharf.InvalidArgumentError, load, {self.table: rows, other: rows[::-1]})
        self.assertRaises(wharf.InvalidArgumentError, load, {})
        self.assertEqual(self.rows(), {})
        load({self.table: rows, other: rows[:1]})
        self.assertEqual(self.rows(), dict(rows))
        self.assertEqual(list(self.db.snapshot().scan(other)), rows[:1])


class Misuse(DatabaseTest):
    def test_what_has_ended_raises(self):
        kept, cursor = self.db.update(lambda txn: (txn, txn.scan(self.table)))
        self.assertRaises(wharf.InvalidArgumentError, kept.get, self.table, b"k")
        self.assertRaises(wharf.InvalidArgumentError, next, cursor)
        snap = self.db.snapshot()
        self.db.close()
        self.assertRaises(wharf.InvalidArgumentError, self.db.snapshot)
        self.assertIsNone(snap.get(self.table, b"k"))

    def test_bad_arguments_raise(self):
        get = self.db.snapshot().get
        for arguments in (), (self.table,), (self.table, "text"), (b"k", b"k"), (self.table, b"k", 1, 2):
            self.assertRaises(TypeError, get, *arguments)
        self.assertRaises(TypeError, get, self.table, b"k", key=b"k")
        self.assertRaises(TypeError, get, self.table, b"k", other=1)
        self.assertRaises(wharf.LimitExceededError, get, self.table, bytes(5000))
        self.assertRaises(TypeError, wharf.Snapshot)
        self.assertRaises(TypeError, wharf.Transaction.put, self.db.snapshot(), self.table, b"k", b"v")

    def test_options_are_checked_and_obeyed(self):
        self.assertRaises(wharf.NotFoundError, wharf.open, self.folder / "absent", create=False)
        self.assertRaises(wharf.InvalidArgumentError, wharf.open, self.path, no_such_option=1)
        self.assertRaises(wharf.ReadOnlyError, wharf.open(self.path, read_only=True).begin)
        with self.db.begin_exclusive():
            self.assertRaises(wharf.BusyError, wharf.open(self.path, timeout=0.01).begin_exclusive)


class Housekeeping(DatabaseTest):
    def test_stats_and_attachments_describe_the_database(self):
        self.put(b"k")
        position = self.db.snapshot().position()
        self.db.checkpoint()
        self.assertGreaterEqual(self.db.stats()["horizon"], position)
        with self.db.snapshot():
            self.assertEqual([handle["snapshots"] for handle in self.db.attachments()], [1])

    def test_calls_leak_no_objects(self):
        def use(txn):
            self.assertRaises(wharf.LimitExceededError, txn.get, self.table, bytes(5000))
            return txn.get(self.table, b"a"), list(txn.scan(self.table)), txn.table_names(), self.db.stats()

        self.put(b"a", b"b", value=b"value")
        references = sys.getrefcount(self.table)
        tracemalloc.start()
        held_bytes = []
        for _ in "warming up", "measuring":
            for _ in range(2000):
                self.db.update(use)
            gc.collect()
            held_bytes.append(tracemalloc.get_traced_memory()[0])
        tracemalloc.stop()
        self.assertLess(held_bytes[1] - held_bytes[0], 2000 * 16)
        self.assertEqual(sys.getrefcount(self.table), references)


if __name__ == "__main__":
    unittest.main()

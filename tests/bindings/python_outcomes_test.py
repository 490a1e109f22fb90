"""Commits whose flush fails. A limit on file sizes stands in for a failing disk."""

import contextlib
import ctypes
import io
import multiprocessing
import os
import resource
import threading
import unittest
import warnings
from concurrent.futures import ThreadPoolExecutor

import wharf
from python_fixture import DatabaseTest


@contextlib.contextmanager
def failing_writes():
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, before[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)


class Outcomes(DatabaseTest):
    def setUp(self) -> None:
        super().setUp()
        # This outgrows the log's first zeros, so that the write that fails is a flush.
        self.db.update(lambda txn: txn.put(txn.create_table("earlier"), b"k", b"x" * 20_000))

    def change(self, txn):
        txn.put(self.table, b"k", b"new")

    def test_a_read_settles_an_unknown_outcome_or_fails(self):
        self.put(b"k")
        with failing_writes():
            self.assertRaises(wharf.OutcomeUnknownError, self.db.update, self.change)
            self.assertRaises(wharf.StorageError, self.db.snapshot)
        self.assertEqual(self.rows(), {b"k": b"new"})

    def test_a_ticket_a_snapshot_and_a_backup_name_the_same_point(self) -> None:
        _, ticket = self.db.update_deferred(self.change)
        epoch, number = point = self.db.point_of(ticket)
        self.assertTrue(self.db.holds(point))
        with self.db.snapshot() as snapshot:
            self.assertEqual(snapshot.point(), point)
        self.assertEqual(self.db.backup(io.BytesIO())["point"], point)
        self.assertFalse(self.db.holds((epoch ^ 1, number)))
        self.assertRaises(TypeError, self.db.holds, ticket)
        self.assertRaisesRegex(wharf.Error, "rounded", self.db.wait, int(float(ticket)))

    def test_poll_reports_a_failed_flush(self):
        self.put(b"k")
        with failing_writes(), self.assertRaises(wharf.OutcomeUnknownError):
            _, ticket = self.db.update_deferred(self.change)
            while not self.db.poll(ticket):
                pass

    def test_a_bodys_exception_does_not_outrun_what_it_read(self):
        def refuse_twice(txn):
            if txn.get(self.table, b"k") == b"new":
                raise KeyError("done already")
            self.change(txn)

        self.put(b"k")
        with failing_writes():
            self.assertRaises(wharf.OutcomeUnknownError, self.db.update, refuse_twice)
            self.assertRaises(wharf.StorageError, self.db.update, refuse_twice)
        self.assertRaises(KeyError, self.db.update, refuse_twice)

    def test_close_raises_if_deferred_commits_may_be_lost(self):
        for keeps_snapshot in (False, True):
            db = wharf.open(self.path)
            db.update(self.change)
            snapshot = db.snapshot() if keeps_snapshot else None
            with failing_writes():
                db.update_deferred(self.change)
                self.assertRaises(wharf.OutcomeUnknownError, db.close)
            del snapshot

    def test_each_thread_that_closes_is_told_so_once(self):
        db = wharf.open(self.path)
        db.update(self.change)
        with failing_writes(), ThreadPoolExecutor(1) as other:
            db.update_deferred(self.change)
            self.assertIsInstance(other.submit(db.close).exception(), wharf.OutcomeUnknownError)
            self.assertRaises(wharf.OutcomeUnknownError, db.close)
            db.close()

    def test_so_is_a_callback_that_closes_while_another_thread_waits_to(self):
        db = wharf.open(self.path)
        db.update(self.change)
        first = threading.Thread(target=lambda: self.assertRaises(wharf.OutcomeUnknownError, db.close))

        def close_second(phase, done, total):
            if first.ident is not None:
                return
            db.update_deferred(self.change)
            first.start()
            with self.assertRaises(wharf.InvalidArgumentError):
                while True:
                    db.stats()
            db.close()

        with failing_writes(), warnings.catch_warnings(record=True):
            self.assertRaises(wharf.OutcomeUnknownError, db.check, progress=close_second)
            first.join()

    def test_a_lost_commit_is_not_confirmed(self):
        context = multiprocessing.get_context("fork")
        ticket = context.RawValue(ctypes.c_uint64)

        def commit_and_die():
            self.db = wharf.open(self.path)
            for value in (b"1", b"2", b"k"):  # after which the log has its reserve, and zeros ahead
                self.put(value)
            with failing_writes():
                _, ticket.value = self.db.update_deferred(self.change)
                os._exit(0)

        self.db.close()
        child = context.Process(target=commit_and_die)
        child.start()
        child.join()
        self.assertEqual(child.exitcode, 0)
        with wharf.open(self.path) as self.db:
            self.put(b"other")
            self.assertRaises(wharf.OutcomeUnknownError, self.db.wait, ticket.value)
            self.assertRaises(wharf.OutcomeUnknownError, self.db.poll, ticket.value)
            self.assertEqual(self.rows()[b"k"], b"k")


if __name__ == "__main__":
    unittest.main()

"""Closing a handle beside its own calls, and going on after a read has failed."""

import os
import signal
import subprocess
import sys
import threading
import time
import unittest
import warnings

import wharf
from python_fixture import DatabaseTest

# A finalizer closes the handle once a daemon thread has begun to. That one may be waiting for a body.
ENDS_WHILE_CLOSING = """
import os, sys, threading, wharf

class Store:
    def __del__(self, say=os.write):
        self.db.close()
        say(1, b"closed")

store = sys.modules["service"] = Store()  # which no thread's frame leads to
db = store.db = wharf.open(sys.argv[1])
del store
table = db.table("t")
if sys.argv[2] == "body":
    inside = threading.Event()
    body = lambda txn: (inside.set(), threading.Event().wait())
    threading.Thread(target=db.update, args=[body], daemon=True).start()
    inside.wait()
for row in range(200):
    db.update_deferred(lambda txn: txn.put(table, b"%d" % row, os.urandom(100_000)))
threading.Thread(target=db.close, daemon=True).start()
try:
    while True:
        db.stats()
except wharf.Error:
    pass
"""


class Closing(DatabaseTest):
    def files(self):
        return sorted(path.name for path in self.folder.iterdir())

    def start_watcher(self):
        """Returns a thread that is inside a call."""
        inside = threading.Event()

        def body(txn):
            inside.set()
            time.sleep(0.1)

        def watch():
            try:
                self.db.update(body)
                self.db.wait_for_change(self.table, self.db.snapshot().position())
            except wharf.Error:
                pass

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        inside.wait()
        return watcher

    def test_a_close_beside_another_threads_call_is_done_when_it_returns_or_warns(self):
        self.put(b"k")
        watcher = self.start_watcher()
        with warnings.catch_warnings(record=True) as warned:
            warnings.simplefilter("always")
            self.db.close()
        self.assertTrue(warned or self.files() == ["test.db"], self.files())
        watcher.join()
        self.assertEqual(self.files(), ["test.db"])

    def test_a_call_that_outlasts_the_close_ends_it(self):
        self.put(b"k")
        inside, closed = threading.Event(), threading.Event()

        def body(txn):
            inside.set()
            closed.wait()

        caller = threading.Thread(target=self.db.update, args=[body])
        caller.start()
        inside.wait()
        try:
            self.assertWarnsRegex(RuntimeWarning, "another thread", self.db.close)
        finally:
            closed.set()
            caller.join()
        self.assertEqual(self.files(), ["test.db"])

    def test_a_second_close_waits_for_the_first(self):
        self.put(b"k")
        watcher = self.start_watcher()
        first = threading.Thread(target=self.db.close)
        with warnings.catch_warnings(record=True) as warned:
            warnings.simplefilter("always")
            first.start()
            with self.assertRaises(wharf.Error):
                while True:
                    self.db.stats()
            self.db.close()
            done = warned or self.files() == ["test.db"]
            first.join()
        watcher.join()
        self.assertTrue(done)

    def test_a_finalizer_may_close_what_a_daemon_thread_was_closing(self):
        for beside in ("nothing", "body"):
            with self.subTest(beside):
                path = self.folder / beside
                program = [sys.executable, "-c", ENDS_WHILE_CLOSING, str(path), beside]
                ended = subprocess.run(program, capture_output=True, timeout=60, check=True)
                self.assertEqual(ended.stdout, b"closed", ended.stderr)
                has_log = f"{beside}-commits" in self.files()
                self.assertEqual(has_log, b"needs its log" in ended.stderr, ended.stderr)
                with wharf.open(path) as db:
                    self.assertEqual(len(list(db.snapshot().scan(db.table("t")).only_keys())), 200)

    def test_a_body_may_close_its_own_handle(self):
        with self.assertWarnsRegex(RuntimeWarning, "stays open"):
            self.db.update(lambda txn: (txn.put(self.table, b"k", b"v"), self.db.close()))
        self.assertEqual(self.files(), ["test.db"])
        with wharf.open(self.path) as self.db:
            self.assertEqual(self.rows(), {b"k": b"v"})

    def test_a_signal_that_ends_the_last_close_is_told_that_the_log_stays(self):
        def interrupt(number, frame):
            try:
                self.db.poll(0)
            except wharf.InvalidArgumentError:  # so the close has begun
                if frame.f_code is close.__code__:
                    raise KeyboardInterrupt from None

        def close():
            self.db.close()

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, interrupt))
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        # Only a close that takes a while runs signal handlers, so the backlog grows until one does.
        for rows in (100, 200, 400, 800):
            self.put(*(b"%d" % row for row in range(rows)), value=os.urandom(100_000))
            signal.setitimer(signal.ITIMER_REAL, 0.005)
            try:
                close()
                signal.setitimer(signal.ITIMER_REAL, 0)
            except KeyboardInterrupt as raised:
                if self.files() != ["test.db"]:
                    return self.assertIn("needs its log", str(raised.__context__))
            self.db = wharf.open(self.path)
        self.skipTest("every close was too quick")


class Scanning(DatabaseTest):
    def scan_damaged(self, value):
        """The keys and errors of a scan that is resumed after each, with the page of row 50 damaged."""
        self.put(*(b"%03d" % row for row in range(100)), value=value)
        self.put(b"050", value=b"!" * len(value))
        self.db.close()
        self.path.write_bytes(self.path.read_bytes().replace(b"!" * 64, b"?" * 64))
        seen: list[bytes] = []
        with wharf.open(self.path) as db, db.snapshot() as snapshot:
            cursor = snapshot.scan(self.table)
            for _ in range(3):
                with self.assertRaises(wharf.Error):
                    seen.extend(key for key, _ in cursor)
        return seen

    def test_a_scan_does_not_end_at_a_leaf_that_failed_to_read(self):
        self.assertNotIn(b"050", self.scan_damaged(b"v" * 500))

    def test_a_scan_does_not_pass_over_a_value_that_failed_to_read(self):
        self.assertEqual(self.scan_damaged(b"v" * 10_000)[-1], b"049")


if __name__ == "__main__":
    unittest.main()

"""What Python code may do in the middle of a call: switch greenlets, fork, close the handle, or exit."""

import gc
import io
import itertools
import os
import signal
import subprocess
import sys
import threading
import unittest
from concurrent.futures import Future, ThreadPoolExecutor

import greenlet

import wharf
from python_fixture import DatabaseTest


@unittest.skipIf("libasan" in os.getenv("LD_PRELOAD", ""), "greenlet copies stacks, red zones included")
class Greenlets(DatabaseTest):
    def interleave(self, *functions):
        tasks = [greenlet.greenlet(function) for function in functions]
        while tasks := [task for task in tasks if not task.dead]:
            for task in tasks:
                task.switch()

    @staticmethod
    def switch(*_):
        greenlet.getcurrent().parent.switch()

    def test_each_update_counts_once(self):
        def add_one(txn):
            count = int(txn.get(self.table, b"n", b"0"))
            self.switch()
            self.assertRaises(wharf.InvalidArgumentError, self.put, b"nested")
            txn.put(self.table, b"n", b"%d" % (count + 1))

        def task():
            for _ in range(5):
                self.db.update(add_one)

        self.interleave(task, task, task, lambda: self.db.check(progress=self.switch))
        self.assertEqual(self.rows(), {b"n": b"15"})

    def test_a_body_may_lend_its_transaction(self):
        task = greenlet.greenlet(self.db.update)
        task.switch(task.parent.switch).put(self.table, b"k", b"v")
        task.switch()
        self.assertEqual(self.rows(), {b"k": b"v"})

    def test_a_killed_body_rolls_back(self):
        task = greenlet.greenlet(self.db.update)
        task.switch(task.parent.switch).put(self.table, b"k", b"v")
        task.throw()
        self.put(b"later")
        self.assertEqual(self.rows(), {b"later": b"later"})


class Collections(DatabaseTest):
    def test_a_cursor_that_is_read_during_a_collection_gives_each_row_once(self):
        rows = [(b"%04d" % i, b"v") for i in range(5000)]
        self.db.bulk_load(self.table, rows)
        cursor = self.db.snapshot().scan(self.table, reverse=True)
        seen: list[tuple[bytes, bytes]] = []

        def read_one(*_):  # as another thread may, once a finalizer lets it run
            seen.extend(itertools.islice(cursor, 1))

        self.addCleanup(gc.set_threshold, *gc.get_threshold())
        self.addCleanup(gc.callbacks.remove, read_one)
        gc.callbacks.append(read_one)
        gc.set_threshold(10)
        for row in cursor:
            seen.append(row)
        self.assertEqual(len(seen), len(rows))
        self.assertEqual(set(seen), set(rows))


class Forks(DatabaseTest):
    """The child raises or returns from the callback. It must get an error, and keep a working handle."""

    def setUp(self):
        super().setUp()
        self.db.bulk_load(self.table, ((b"%04d" % i, bytes(1000)) for i in range(3000)))
        self.names = (self.folder / str(number) for number in itertools.count())

    def check_fork_in(self, call):
        for raises in False, True:
            parent = os.getpid()
            statuses: list[int] = []

            def fork_once(*_):
                if statuses:
                    return
                if child := os.fork():
                    statuses.append(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
                elif raises:
                    sys.exit()

            try:
                call(fork_once)
            except SystemExit if raises else wharf.InvalidArgumentError:
                if os.getpid() == parent:
                    raise
                os._exit(0 if len(self.rows()) >= 3000 else 2)
            finally:
                if os.getpid() != parent:
                    os._exit(1)
            self.assertEqual(statuses, [0])

    def test_in_a_body(self):
        self.check_fork_in(lambda fork: self.db.update(lambda txn: txn.add(self.table, fork() or b"n", 1)))
        self.assertEqual(self.rows()[b"n"], (2).to_bytes(8, "little"))

    def test_in_the_rows_of_a_load(self):
        def load(fork):
            table = self.db.table(next(self.names).name)
            self.db.bulk_load(table, ((b"%05d" % i, i == 5000 and fork() or bytes(500)) for i in range(6000)))
            self.assertEqual(len(list(self.db.snapshot().scan(table))), 6000)

        self.check_fork_in(load)

    def test_in_progress_reports(self):
        backup = self.folder / "backup"
        self.check_fork_in(lambda fork: self.db.backup(backup, progress=fork))
        self.check_fork_in(lambda fork: wharf.verify_backup(backup, progress=fork))
        self.check_fork_in(lambda fork: wharf.restore(backup, self.folder / "copy", True, progress=fork))
        self.check_fork_in(lambda fork: wharf.salvage(self.folder / "copy", next(self.names), progress=fork))
        self.check_fork_in(lambda fork: self.assertEqual(self.db.check(progress=fork)["damage"], []))
        with wharf.open(self.folder / "copy", create=False) as copy:
            self.assertEqual(copy.check()["rows"], 3000)

    def test_in_a_compaction(self):
        def compact(fork):
            tables = [self.db.table(next(self.names).name) for _ in range(2)]
            for table in tables:
                self.db.bulk_load(table, ((b"%04d" % i, bytes(1000)) for i in range(3000)))
            self.db.update(lambda txn: txn.drop_table(tables[0]))
            self.db.compact(progress=fork)

        self.check_fork_in(compact)
        self.assertEqual(self.db.check()["damage"], [])

    def test_in_a_file(self):
        def round_trip(fork):
            class File(io.BytesIO):
                def read(self, size=-1):
                    return fork() or super().read(size)

            file = File()
            self.db.backup(file)
            file.seek(0)
            wharf.restore(file, next(self.names))

        self.check_fork_in(round_trip)

    def test_in_a_signal_handler_during_a_wait(self):
        def waiting(wait):
            def call(fork):
                def handle(*_):
                    fork()
                    holder.commit()

                holder = self.db.begin_exclusive()
                holder.add(self.table, b"changes", 1)
                signal.signal(signal.SIGALRM, handle)
                signal.setitimer(signal.ITIMER_REAL, 0.3)
                wait(holder.position())

            return call

        self.check_fork_in(waiting(lambda _: self.db.update(lambda txn: txn.add(self.table, b"n", 1))))
        self.check_fork_in(waiting(lambda _: self.db.begin_exclusive().rollback()))
        self.check_fork_in(waiting(self.db.wait_for_commit))
        self.assertEqual(self.rows()[b"n"], (2).to_bytes(8, "little"))


class Closing(DatabaseTest):
    def test_closing_ends_every_wait(self):
        self.db.bulk_load(self.table, ((b"%04d" % i, bytes(1000)) for i in range(1000)))
        db = wharf.open(self.path, timeout=None)
        empty = db.table("empty")
        with self.db.begin_exclusive(), ThreadPoolExecutor(8) as pool:
            position = db.snapshot().position()
            waits: list[Future] = [
                pool.submit(db.wait_for_change, self.table, position),
                pool.submit(db.wait_for_commit, position),
                pool.submit(db.begin_exclusive),
                pool.submit(db.table, "new"),
                pool.submit(lambda: db.update(lambda txn: txn.put(self.table, b"k", b"v"))),
                pool.submit(db.bulk_load, empty, [(b"k", b"v")]),
                pool.submit(db.check, bytes_per_second=1, progress=lambda *_: None),
                pool.submit(db.backup, io.BytesIO(), bytes_per_second=1),
            ]
            threading.Timer(0.3, db.close).start()
            for wait in waits:
                self.assertRaisesRegex(wharf.Error, "closed", wait.result)

    def test_an_update_that_nothing_holds_up_outlives_its_handle(self):
        def body(txn):
            db.close()
            txn.put(self.table, b"k", b"v")

        db = wharf.open(self.path)
        db.update(body)
        self.assertEqual(self.rows(), {b"k": b"v"})


class Exit(DatabaseTest):
    PROGRAM = """if True:
        import sys, threading, time, wharf
        db = wharf.open(sys.argv[1])
        table = db.table("t")
        started = threading.Event()

        def spin(*_, sleep=time.sleep):
            started.set()
            while True:
                sleep(0.001)

        class Spinner:
            __fspath__ = __index__ = __bool__ = __iter__ = read = write = spin

        class Finalized(tuple):
            __del__ = spin

        class SlowExit:
            def __del__(self, sleep=time.sleep):
                sleep(0.1)

        sys.slow = SlowExit()
        threading.Thread(target=lambda: %s, daemon=True).start()
        started.wait()
        sys.exit(42)
    """

    def test_the_interpreter_exits_past_a_daemon_thread_in_any_callback(self):
        for call in [
            "db.update(spin)",
            "db.update(lambda txn: txn.add(table, bytearray(1), Spinner()))",
            "db.bulk_load(table, map(spin, [1]))",
            "db.bulk_load(table, [Spinner()])",
            "db.bulk_load(table, map(Finalized, [(b'k', b'v')]))",
            "db.check(progress=spin)",
            "db.check(progress=lambda *_: Finalized())",
            "db.backup(Spinner())",
            "db.snapshot().scan(table, reverse=Spinner())",
            "wharf.verify_backup(Spinner())",
            "wharf.restore([Spinner()], sys.argv[1] + '.copy')",
            "wharf.open(Spinner())",
        ]:
            with self.subTest(call):
                run = subprocess.run([sys.executable, "-c", self.PROGRAM % call, self.path])
                self.assertEqual(run.returncode, 42)


if __name__ == "__main__":
    unittest.main()

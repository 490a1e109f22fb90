"""Threads, signals, fork and spawn."""

import fcntl
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import threading
import unittest

import wharf
from python_fixture import DatabaseTest

WORKERS = 4
INCREMENTS = 50


def increment(db, table):
    for _ in range(INCREMENTS):
        db.update(lambda txn: txn.put(table, b"n", b"%d" % (int(txn.get(table, b"n", b"0")) + 1)))


class Sharing(DatabaseTest):
    def check_no_increment_is_lost(self, make_worker):
        workers = [make_worker(target=increment, args=(self.db, self.table)) for _ in range(WORKERS)]
        for worker in workers:
            worker.start()
        increment(self.db, self.table)
        for worker in workers:
            worker.join()
        self.assertEqual(self.rows(), {b"n": b"%d" % ((WORKERS + 1) * INCREMENTS)})

    def test_threads_share_a_handle(self):
        self.check_no_increment_is_lost(threading.Thread)

    def test_a_handle_works_after_fork(self):
        self.check_no_increment_is_lost(multiprocessing.get_context("fork").Process)

    def test_a_handle_works_after_spawn(self):
        self.check_no_increment_is_lost(multiprocessing.get_context("spawn").Process)

    def test_a_child_reads_each_of_two_deleted_databases_of_one_name(self):
        opened = {}
        with tempfile.TemporaryDirectory() as folder:
            for name in "train", "test":
                os.mkdir(f"{folder}/{name}")
                db = opened[name] = wharf.open(f"{folder}/{name}/db")
                db.update(lambda txn: txn.put(txn.create_table("t"), b"k", name.encode()))

        def in_child():
            for name, db in opened.items():
                with db.snapshot() as snapshot:
                    self.assertEqual(snapshot.get(snapshot.find_table("t"), b"k"), name.encode())

        child = multiprocessing.get_context("fork").Process(target=in_child)
        child.start()
        child.join()
        self.assertEqual(child.exitcode, 0)

    def test_a_childs_other_threads_run_while_its_first_snapshot_opens_the_files(self):
        def in_child():
            is_locked.wait()
            threading.Timer(0.2, thread_has_run.set).start()
            self.db.snapshot().close()

        context = multiprocessing.get_context("fork")
        is_locked, thread_has_run = context.Event(), context.Event()
        child = context.Process(target=in_child)
        child.start()
        self.db.close()
        with open(self.path, "r+b") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            is_locked.set()
            thread_has_run.wait()
        child.join()
        self.assertEqual(child.exitcode, 0)

    def test_a_child_cannot_use_or_end_its_parents_transaction(self):
        def in_child():
            self.assertRaises(wharf.InvalidArgumentError, txn.get, self.table, b"k")
            txn.rollback()
            self.db.close()

        with self.db.begin_exclusive() as txn:
            txn.put(self.table, b"k", b"v")
            child = multiprocessing.get_context("fork").Process(target=in_child)
            child.start()
            child.join()
        self.assertEqual((child.exitcode, self.rows()), (0, {b"k": b"v"}))


class Waiting(DatabaseTest):
    def setUp(self):
        super().setUp()
        self.holder = self.db.begin_exclusive()
        self.addCleanup(self.holder.rollback)
        self.patient = wharf.open(self.path, timeout=None)

    def write(self):
        self.patient.update(lambda txn: txn.put(self.table, b"k", b"v"))

    def test_other_threads_run_during_a_wait(self):
        threading.Timer(0.1, self.holder.rollback).start()
        self.write()
        self.assertEqual(self.rows(), {b"k": b"v"})

    def test_ctrl_c_ends_a_wait(self):
        signal.signal(signal.SIGINT, signal.default_int_handler)
        for wait in self.write, self.patient.begin_exclusive:
            with self.assertRaises(KeyboardInterrupt) as caught:
                threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT)).start()
                wait()
            self.assertIsInstance(caught.exception.__context__, wharf.WaitInterruptedError)
        self.holder.rollback()
        self.assertEqual(self.rows(), {})

    def test_a_handler_that_returns_lets_the_wait_go_on(self):
        signal.signal(signal.SIGALRM, lambda *_: self.holder.rollback())
        signal.setitimer(signal.ITIMER_REAL, 0.1)
        self.write()
        self.assertEqual(self.rows(), {b"k": b"v"})

    def test_the_interpreter_exits_cleanly_past_a_waiting_daemon_thread(self):
        program = """if True:
            import sys, threading, time, wharf
            class SlowExit:
                def __del__(self, sleep=time.sleep):
                    sleep(0.3)
            slow = SlowExit()
            db = wharf.open(sys.argv[1], timeout=None)
            threading.Thread(target=db.begin_exclusive, daemon=True).start()
            time.sleep(0.1)
        """
        self.assertEqual(subprocess.run([sys.executable, "-c", program, self.path]).returncode, 0)


@unittest.skipIf("san" in os.getenv("LD_PRELOAD", ""), "a sanitizer ends a process that runs out of memory")
class OutOfMemory(DatabaseTest):
    def test_a_background_thread_that_can_allocate_nothing_does_not_end_the_process(self) -> None:
        program = """if True:
            import ctypes, os, resource, sys, time, wharf
            db = wharf.open(sys.argv[1])
            db.table("t")
            time.sleep(0.3)
            malloc = ctypes.CDLL(None).malloc
            malloc.restype = ctypes.c_void_p
            resource.setrlimit(resource.RLIMIT_AS, (0, 0))
            for size in 1 << 20, 16:
                while malloc(size):
                    pass
            time.sleep(2.5)  # for two rounds of chores
            os._exit(0)
        """
        one_heap = dict(os.environ, MALLOC_ARENA_MAX="1")
        subprocess.run([sys.executable, "-c", program, f"{self.path}2"], env=one_heap, check=True)


if __name__ == "__main__":
    unittest.main()

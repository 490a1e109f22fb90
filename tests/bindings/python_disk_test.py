"""Reads that wait for the disk, beside other threads."""
import os
import queue
import random
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import wharf

ROWS = 4000
PATIENCE = 60


def key_of(row):
    return b"%08d" % row


def value_of(row):
    return key_of(row) * (100 if row % 10 else 2000)


class ColdReads(unittest.TestCase):
    def setUp(self):
        # In the build's folder, since the temporary one may be memory.
        folder = tempfile.TemporaryDirectory(dir=Path(wharf.__file__).parents[2])
        self.addCleanup(folder.cleanup)
        self.path = Path(folder.name) / "test.db"
        with wharf.open(self.path) as db:
            db.bulk_load(db.table("t"), ((key_of(row), value_of(row)) for row in range(ROWS)))
        self.file = os.open(self.path, os.O_RDONLY)
        self.addCleanup(os.close, self.file)
        if not any(self.would_wait() for _ in range(100)):
            self.skipTest("this file system does not say when a read would wait")
        self.db = wharf.open(self.path)
        self.addCleanup(self.db.close)
        self.table = self.db.table("t")

    def evict(self):
        os.posix_fadvise(self.file, 0, 0, os.POSIX_FADV_DONTNEED)

    def would_wait(self):
        self.evict()
        try:
            os.preadv(self.file, [bytearray(1)], 1 << 20, os.RWF_NOWAIT)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    def repeat_in_background(self, step):
        done = threading.Event()

        def repeat():
            while not done.wait(0.0001):
                step()

        thread = threading.Thread(target=repeat)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(done.set)

    def count_ticks(self):
        """Another thread adds to the list, but only when this one releases the GIL."""
        self.addCleanup(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(1000)
        ticks: list[None] = []
        self.repeat_in_background(lambda: ticks.append(None))
        return ticks

    def assert_others_run(self, prepare, call):
        """The other thread may miss its chance, so it gets several."""
        ticks = self.count_ticks()
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            with wharf.open(self.path) as db:
                prepared = prepare(db)
                self.evict()
                before = len(ticks)
                call(prepared)
                if len(ticks) > before:
                    return
        self.fail("the GIL was never released")

    def test_other_threads_run_during_them(self):
        keys = [key_of(row) for row in range(0, ROWS, 100)]
        for read in (
            lambda snapshot: [snapshot.get(self.table, key) for key in keys],
            lambda snapshot: list(map(snapshot.scan(self.table).seek, keys)),
            lambda snapshot: list(snapshot.scan(self.table)),
        ):
            self.assert_others_run(lambda db: db.snapshot(), read)

    def rerun_without_nowait(self, more_source: bytes = b"") -> None:
        shim = self.path.with_name("shim.so")
        source = b"#include <errno.h>\nlong preadv2() { errno = EOPNOTSUPP; return -1; }" + more_source
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=source, check=True)
        environment = {**os.environ, "LD_PRELOAD": f"{os.environ.get('LD_PRELOAD', '')} {shim}"}
        command = [sys.executable, __file__, "ColdReads.test_other_threads_run_during_them"]
        subprocess.run(command, env=environment, check=True)

    def test_also_where_the_file_system_does_not_say_that_it_would_wait(self) -> None:
        self.rerun_without_nowait()

    def test_also_where_every_page_is_called_cached_as_for_an_onlooker(self) -> None:
        source = b"""
#include <string.h>
int mincore(void* start, size_t bytes, char* states) { memset(states, 1, (bytes + 4095) / 4096); return 0; }
"""
        self.rerun_without_nowait(source)

    def test_even_under_a_filter_that_kills_for_mincore(self) -> None:
        source = b"""
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
__attribute__((constructor)) static void filter(void) {
  struct sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_mincore, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps}) != 0) abort();
}
"""
        self.rerun_without_nowait(source)

    def test_and_while_a_transaction_begins_or_writes(self):
        self.assert_others_run(lambda db: db, lambda db: db.snapshot())
        self.assert_others_run(lambda db: db, lambda db: db.begin())
        self.assert_others_run(lambda db: db.begin(), lambda txn: txn.put(self.table, b"k", b"v"))

    def test_beside_another_thread_they_take_no_page_fault_in_the_log(self) -> None:
        table = self.db.table("in the log")
        keys = [key_of(row * 37 % 400) for row in range(400)]
        self.db.wait(self.db.update_many(lambda txn, key: txn.put(table, key, key * 100), keys)[-1][1])

        def maps_the_log() -> bool:
            with wharf.open(self.path, cache_pages=16) as db, db.snapshot() as snapshot:
                before = Path("/proc/self/maps").read_text().count(f"{self.path}-commits")
                for key in keys * 20:
                    self.assertEqual(snapshot.get(table, key), key * 100)
                return Path("/proc/self/maps").read_text().count(f"{self.path}-commits") > before

        self.assertTrue(maps_the_log())
        self.repeat_in_background(lambda: None)
        self.assertFalse(maps_the_log())

    def test_threads_that_share_a_transaction_lose_no_write(self):
        self.repeat_in_background(self.evict)
        with self.db.begin() as txn, ThreadPoolExecutor(4) as pool:

            def shorten(row):
                txn.put(self.table, key_of(row), txn.get(self.table, key_of(row))[:8])

            list(pool.map(shorten, random.sample(range(ROWS), ROWS)))
        rows = list(self.db.snapshot().scan(self.table))
        self.assertEqual(rows, [(key_of(row), key_of(row)) for row in range(ROWS)])

    def test_threads_that_share_a_snapshot_get_the_right_rows(self):
        self.repeat_in_background(self.evict)
        snapshot = self.db.snapshot()
        shared = snapshot.scan(self.table)

        def work(seed):
            rows = []
            for key, value in shared:
                self.assertEqual(value, value_of(int(key)))
                rows.append(int(key))
                row = random.randrange(ROWS)
                if seed % 2:
                    self.assertEqual(snapshot.get(self.table, key_of(row)), value_of(row))
                else:
                    self.assertEqual(next(snapshot.scan(self.table, key_of(row)))[1], value_of(row))
            return rows

        with ThreadPoolExecutor(4) as pool:
            self.assertEqual(sorted(sum(pool.map(work, range(4)), [])), list(range(ROWS)))

    def read_until_ended(self, reader, started):
        with self.assertRaises(wharf.InvalidArgumentError):
            while True:
                row = random.randrange(ROWS)
                self.evict()
                started.set()
                self.assertEqual(reader.get(self.table, key_of(row)), value_of(row))

    def test_another_thread_may_end_the_transaction(self):
        with ThreadPoolExecutor(1) as pool:
            # Through a queue, since a body that submits the work itself is refused.
            given: queue.SimpleQueue[tuple[object, threading.Event]] = queue.SimpleQueue()
            readers = [
                pool.submit(lambda: self.read_until_ended(*given.get(timeout=PATIENCE))) for _ in range(60)
            ]

            def share(reader):
                started = threading.Event()
                given.put((reader, started))
                self.assertTrue(started.wait(PATIENCE))

            for _ in range(20):
                self.db.update(share)
                for begin in (self.db.snapshot, self.db.begin):
                    with begin() as reader:
                        share(reader)
            for reader in readers:
                reader.result()

    def test_a_forked_child_does_not_wait_for_a_read_of_its_parents(self):
        snapshot = self.db.snapshot()
        started = threading.Event()
        with ThreadPoolExecutor(1) as pool, snapshot:
            reader = pool.submit(self.read_until_ended, snapshot, started)
            for _ in range(20):
                started.clear()
                self.assertTrue(started.wait(PATIENCE))
                if (child := os.fork()) == 0:
                    try:
                        snapshot.close()
                        snapshot.get(self.table, key_of(0))
                    except wharf.InvalidArgumentError:
                        os._exit(0)
                    finally:
                        os._exit(1)
                self.assertEqual(os.waitpid(child, 0)[1], 0)
        reader.result()

    def test_the_interpreter_may_exit_during_one(self):
        program = f"""
import os, random, sys, threading, wharf
db = wharf.open(sys.argv[1])
snapshot, table, file = db.snapshot(), db.table("t"), os.open(sys.argv[1], os.O_RDONLY)
class Closer:
    def __init__(self): self.snapshot, self.cursor = snapshot, snapshot.scan(table)
    def __del__(self): del self.cursor; self.snapshot.close()
sys.closer = Closer()
started = threading.Event()
def read():
    while True:
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        started.set()
        for _ in range(100): snapshot.get(table, b"%08d" % random.randrange({ROWS}))
threading.Thread(target=read, daemon=True).start()
started.wait()
"""
        command = [sys.executable, "-c", program, str(self.path)]
        for _ in range(10):
            ended = subprocess.run(command, capture_output=True, timeout=PATIENCE)
            self.assertEqual((ended.returncode, ended.stderr), (0, b""))


if __name__ == "__main__":
    unittest.main()

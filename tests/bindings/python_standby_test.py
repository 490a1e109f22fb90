"""A standby with no relay, as each interface sees it."""

import asyncio
import ctypes
import errno
import os
import subprocess
import threading
import unittest
import unittest.mock
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import wharf
import wharf.aio
from python_fixture import DatabaseTest

ABSENT, OK, BUSY, NOT_PRIMARY = -1, 0, 2, 16


def set_role(path: Path, role: str) -> None:
    subprocess.run([os.environ["SET_ROLE"], path, role], check=True)


def code_of_drop_ins_open(path: Path) -> int:
    lmdb = ctypes.CDLL(os.environ["WHARF_DROP_IN"])
    env, no_subdir = ctypes.c_void_p(), 0x4000
    lmdb.mdb_env_create(ctypes.byref(env))
    code: int = lmdb.mdb_env_open(env, bytes(path), no_subdir, 0o600)
    lmdb.mdb_env_close(env)
    return code


class StandbyTest(DatabaseTest):
    def command(self, verb: str, *words: str) -> subprocess.CompletedProcess[str]:
        line = [os.environ["WHARF_COMMAND"], verb, str(self.path), *words]
        return subprocess.run(line, capture_output=True, text=True)

    def become(self, role: str) -> None:
        """With no other handle open, so that writers do not wait through the change."""
        self.db.close()
        set_role(self.path, role)
        self.db = wharf.open(self.path, timeout=0.05)
        self.addCleanup(self.db.close)
        if role == "cut-off":
            set_role(self.path, "answered")

    def test_a_release_that_changes_columns_starts_on_a_standby(self) -> None:
        first = "id integer primary key, name text, port text"
        second = ("id integer primary key, title text, tons integer default 1, "
                  "rename column name to title, drop column port")
        ships = wharf.Records(self.db, "ships", first)
        self.db.update(lambda txn: ships.insert(txn, id=1, name="Aurora", port="Kiel"))
        self.db.close()
        set_role(self.path, "standby")
        self.db = wharf.open(self.path, local_reads=True)
        self.addCleanup(self.db.close)
        older, newer = (wharf.Records(self.db, "ships", each) for each in (first, second))
        for name, definition in ("ships", second + ", unique(tons)"), ("boxes", first):
            with self.assertRaisesRegex(wharf.NotPrimaryError, "on the primary first"):
                wharf.Records(self.db, name, definition)
        with self.db.snapshot() as snapshot:
            self.assertEqual(older.get(snapshot, 1), {"id": 1, "name": "Aurora", "port": "Kiel"})
            self.assertEqual(newer.get(snapshot, 1), {"id": 1, "title": "Aurora", "tons": 1})

        set_role(self.path, "primary")
        wharf.Records(self.db, "ships", "crew integer default 7")  # which takes the place that tons had
        self.db.update(lambda txn: newer.update(txn, 1, tons=900))
        with self.db.snapshot() as snapshot:
            self.assertEqual(older.get(snapshot, 1), {"id": 1, "name": "Aurora", "crew": 7, "tons": 900})

    def test_a_standby_reads_and_refuses_writes_until_it_is_promoted(self) -> None:
        self.assertEqual(self.db.role()["role"], "lone")
        _, ticket = self.db.update_deferred(lambda txn: txn.put(self.table, b"k", b"v"))
        self.become("standby")
        self.assertEqual(self.db.role()["role"], "standby")
        self.assertEqual(self.db.snapshot(at_least=ticket).get(self.table, b"k"), b"v")
        epoch, number = self.db.point_of(ticket)
        self.assertRaisesRegex(wharf.BusyError, "catch up", self.db.snapshot, at_least=(epoch, number + 1))
        self.assertRaises(wharf.InvalidArgumentError, self.db.snapshot, "stale")
        self.assertRaises(wharf.NotPrimaryError, self.put, b"refused")
        refused = self.command("put", "t", "k", "w")
        self.assertEqual((refused.returncode, "is a standby" in refused.stderr), (2, True))

        self.assertFalse(self.db.wait_until_primary(0.01))
        with ThreadPoolExecutor() as pool:
            worker = pool.submit(self.db.wait_until_primary)
            set_role(self.path, "primary")
            self.assertTrue(worker.result())
        self.assertEqual((self.db.role()["role"], self.db.role()["epoch"]), ("primary", 1))
        self.assertEqual(self.command("put", "t", "k", "w").returncode, 0)

    def test_a_node_that_is_cut_off_gives_old_answers_only_if_asked_to(self) -> None:
        self.put(b"k")
        self.become("cut-off")
        self.assertRaisesRegex(wharf.BusyError, "latest", self.db.snapshot)
        self.assertEqual(self.db.snapshot("local").get(self.table, b"k"), b"k")
        with wharf.open(self.path, local_reads=True, timeout=0.05) as local:
            self.assertEqual(local.snapshot().get(self.table, b"k"), b"k")
            self.assertRaises(wharf.BusyError, local.snapshot, "latest")
        self.assertEqual(self.command("get", "t", "k", "--timeout", "0.05").returncode, 4)
        self.assertEqual(self.command("get", "t", "k", "--local").returncode, 0)

    def test_a_host_in_doubt_refuses_local_snapshots_and_nothing_that_names_a_commit(self) -> None:
        start = self.db.enable_feed()
        self.put(b"k")
        point = self.db.feed_status()["last"]
        self.become("in-doubt")
        self.assertRaisesRegex(wharf.BusyError, "after a restart", self.db.snapshot, "local")
        self.assertEqual(self.db.snapshot(at_least=point).get(self.table, b"k"), b"k")
        self.assertEqual(len(list(self.db.feed(start))), 1)

        async def ask_for_status() -> None:
            async with await wharf.aio.open(self.path, local_reads=True, timeout=0.05) as local:
                self.assertRaisesRegex(wharf.BusyError, "after a restart", local.blocking.feed_status)

        asyncio.run(ask_for_status())

    @unittest.skipUnless(os.environ["WHARF_DROP_IN"], "the drop-in was not built")
    def test_the_drop_in_opens_a_host_in_doubt_with_local_reads(self) -> None:
        path = self.folder / "drop-in"
        self.assertEqual(code_of_drop_ins_open(path), 0)
        set_role(path, "in-doubt")
        with unittest.mock.patch.dict(os.environ, WHARF_LOCAL_READS="1"):
            self.assertEqual(code_of_drop_ins_open(path), 0)

    @unittest.skipUnless(os.environ["WHARF_DROP_IN"], "the drop-in was not built")
    def test_the_drop_in_opens_a_held_primary_with_a_wharf_programs_table(self) -> None:
        path = self.folder / "held"
        with wharf.open(path) as db:
            db.table("ships")
        set_role(path, "primary")
        with unittest.mock.patch.dict(os.environ, WHARF_LOCAL_READS="1"):
            self.assertEqual(code_of_drop_ins_open(path), 0)

    def test_other_threads_run_while_a_snapshot_waits_for_the_cluster(self) -> None:
        self.become("cut-off")
        with wharf.open(self.path, timeout=None) as patient, ThreadPoolExecutor() as pool:
            begun = threading.Event()

            def read() -> None:
                begun.set()
                patient.snapshot()

            reader = pool.submit(read)
            begun.wait()
            set_role(self.path, "primary")
            reader.result()

    def test_the_c_interface(self) -> None:
        self.become("cut-off")
        c = ctypes.CDLL(os.environ["WHARF_LIBRARY"])
        options, db, txn = ctypes.c_void_p(), ctypes.c_void_p(), ctypes.c_void_p()
        c.wharf_options_create(ctypes.byref(options))
        c.wharf_options_set(options, b"timeout_ns", ctypes.c_uint64(20_000_000))
        self.assertEqual(c.wharf_open(bytes(self.path), options, ctypes.byref(db)), OK)
        self.addCleanup(c.wharf_close, db)
        c.wharf_options_destroy(options)
        fields = {}

        @ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_uint64, ctypes.c_char_p)
        def note(_context: int, name: bytes, number: int, text: bytes | None) -> None:
            fields[name] = number if text is None else text

        self.assertEqual(c.wharf_role(db, note, None), OK)
        self.assertEqual((fields[b"role"], fields[b"epoch"], fields[b"by_quorum"]), (b"standby", 1, 1))
        self.assertEqual(c.wharf_begin(db, ctypes.byref(txn)), NOT_PRIMARY)
        self.assertEqual(c.wharf_wait_until_primary(db, ctypes.c_uint64(1000)), ABSENT)
        self.assertEqual(c.wharf_snapshot_latest(db, ctypes.byref(txn)), BUSY)
        self.assertEqual(c.wharf_snapshot_at_least(db, ctypes.c_uint64(1 << 62 | 1), ctypes.byref(txn)), BUSY)
        self.assertEqual(c.wharf_snapshot_local(db, ctypes.byref(txn)), OK)
        c.wharf_end(txn)

    @unittest.skipUnless(os.environ["WHARF_DROP_IN"], "the drop-in was not built")
    def test_the_drop_in_refuses_a_write_transaction(self) -> None:
        lmdb = ctypes.CDLL(os.environ["WHARF_DROP_IN"])
        path = self.folder / "drop-in"
        no_subdir, read_only = 0x4000, 0x20000

        def begin(flags: int) -> int:
            env, txn = ctypes.c_void_p(), ctypes.c_void_p()
            lmdb.mdb_env_create(ctypes.byref(env))
            self.assertEqual(lmdb.mdb_env_open(env, bytes(path), no_subdir, 0o600), 0)
            code: int = lmdb.mdb_txn_begin(env, None, flags, ctypes.byref(txn))
            lmdb.mdb_txn_abort(txn)
            lmdb.mdb_env_close(env)
            return code

        self.assertEqual(begin(0), 0)
        set_role(path, "standby")
        with unittest.mock.patch.dict(os.environ, WHARF_LOCAL_READS="1"):
            self.assertEqual((begin(read_only), begin(0)), (0, errno.EACCES))

    @unittest.skipUnless(os.environ["WHARF_DROP_IN"], "the drop-in was not built")
    def test_the_drop_in_opens_a_standby_with_a_wharf_programs_table(self) -> None:
        lmdb = ctypes.CDLL(os.environ["WHARF_DROP_IN"])
        path = self.folder / "drop-in"
        no_subdir, read_only, create = 0x4000, 0x20000, 0x40000
        with wharf.open(path) as db:
            db.table("ships")
        set_role(path, "standby")
        env, txn, dbi = ctypes.c_void_p(), ctypes.c_void_p(), ctypes.c_uint()
        lmdb.mdb_env_create(ctypes.byref(env))
        self.addCleanup(lmdb.mdb_env_close, env)
        lmdb.mdb_env_set_maxdbs(env, 2)
        with unittest.mock.patch.dict(os.environ, WHARF_LOCAL_READS="1"):
            self.assertEqual(lmdb.mdb_env_open(env, bytes(path), no_subdir, 0o600), 0)
        self.assertEqual(lmdb.mdb_txn_begin(env, None, read_only, ctypes.byref(txn)), 0)
        self.assertEqual(lmdb.mdb_dbi_open(txn, b"ships", 0, ctypes.byref(dbi)), 0)
        lmdb.mdb_txn_abort(txn)

        set_role(path, "primary")
        self.assertEqual(lmdb.mdb_txn_begin(env, None, 0, ctypes.byref(txn)), 0)
        self.assertEqual(lmdb.mdb_dbi_open(txn, b"ports", create, ctypes.byref(dbi)), 0)
        self.assertEqual(lmdb.mdb_txn_commit(txn), 0)

    @unittest.skipUnless(os.environ["WHARF_DROP_IN"], "the drop-in was not built")
    def test_the_drop_in_creates_nothing_before_a_standbys_first_copy(self) -> None:
        (self.folder / ".new-relay").mkdir()
        (self.folder / ".new-relay" / "host").touch()
        self.assertEqual(code_of_drop_ins_open(self.folder / "new"), errno.ENOENT)
        self.assertFalse((self.folder / "new").exists())

    @unittest.skipUnless(os.environ["WHARF_DROP_IN"], "the drop-in was not built")
    def test_the_drop_in_gives_up_on_a_host_that_is_cut_off(self) -> None:
        lmdb = ctypes.CDLL(os.environ["WHARF_DROP_IN"])
        path = self.folder / "drop-in"
        env, txn, no_subdir, read_only = ctypes.c_void_p(), ctypes.c_void_p(), 0x4000, 0x20000
        lmdb.mdb_env_create(ctypes.byref(env))
        self.addCleanup(lmdb.mdb_env_close, env)
        self.assertEqual(lmdb.mdb_env_open(env, bytes(path), no_subdir, 0o600), 0)
        set_role(path, "cut-off")
        self.assertEqual(lmdb.mdb_txn_begin(env, None, read_only, ctypes.byref(txn)), errno.EBUSY)


if __name__ == "__main__":
    unittest.main()

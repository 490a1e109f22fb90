import io
import signal
import threading
import unittest

import wharf
from python_fixture import DatabaseTest


class Operations(DatabaseTest):
    def setUp(self):
        super().setUp()
        self.db.bulk_load(self.table, ((b"%05d" % n, b"row %05d " % n * 100) for n in range(4000)))

    def rows_in(self, name):
        with wharf.open(self.folder / name, create=False) as db:
            return dict(db.snapshot().scan(db.table("t")))

    def test_a_backup_and_its_increment_restore_the_database(self):
        full = self.db.backup(self.folder / "full")
        self.assertEqual(wharf.describe_backup(self.folder / "full")["position"], full["position"])
        self.put(b"later")
        increment = self.db.backup(self.folder / "more", since=full["next_since"], bytes_per_second=0)
        self.assertEqual(wharf.verify_backup(self.folder / "more"), increment)
        chain = [self.folder / "full", self.folder / "more"]
        self.assertEqual(wharf.verify_backup(chain), increment)
        self.assertRaisesRegex(wharf.Error, "no full backup", wharf.verify_backup, chain[::-1])
        wharf.restore(chain, self.folder / "restored")
        self.assertEqual(self.rows_in("restored"), self.rows())

    def test_a_restore_keeps_a_more_open_files_rights_only_on_request(self) -> None:
        full, copy = self.folder / "full", self.folder / "copy"
        self.db.backup(full)
        wharf.restore(full, copy)
        for path, mode in ((self.folder, 0o777), (full, 0o600), (copy, 0o644)):
            path.chmod(mode)
        self.assertRaisesRegex(wharf.Error, "keep_rights", wharf.restore, full, copy, replace=True)
        wharf.restore(full, copy, keep_rights=True)
        self.assertEqual(copy.stat().st_mode & 0o777, 0o644)

    def test_backups_go_through_files_that_take_a_little_at_a_time(self):
        class Trickle(io.BytesIO):
            def write(self, data):
                return super().write(data[:50_000])

        stream = Trickle()
        self.db.backup(stream)
        self.assertRaises(wharf.CorruptError, wharf.verify_backup, io.BytesIO(stream.getvalue()[:-1]))
        wharf.restore(io.BytesIO(stream.getvalue()), self.folder / "restored")
        self.assertEqual(self.rows_in("restored"), self.rows())

    def test_an_exception_from_progress_abandons_the_work(self):
        self.assertRaises(ZeroDivisionError, self.db.backup, self.folder / "full", progress=lambda *_: 1 / 0)
        self.assertFalse((self.folder / "full").exists())

    def test_check_finds_damage_and_salvage_names_the_loss(self):
        self.assertEqual((self.db.check()["rows"], self.db.check()["damage"]), (4000, []))
        self.db.close()
        self.path.write_bytes(self.path.read_bytes().replace(b"row 02000", b"ROW 02000"))
        with wharf.open(self.path) as db:
            self.assertEqual(db.check()["damage"][0]["owner"], 'table "t"')
        (loss,) = wharf.salvage(self.path, self.folder / "saved")["losses"]
        self.assertTrue(loss["table"] == "t" and loss["begin"] <= b"02000" < loss["end"])
        self.assertIn(b"01000", self.rows_in("saved"))

    def test_compaction_gives_space_back(self):
        self.db.update(lambda txn: txn.erase_range(self.table, end=b"03990"))
        self.db.checkpoint()
        report = self.db.compact()
        self.assertLess(report["file_bytes_after"], report["file_bytes_before"])
        self.assertEqual(len(self.rows()), 10)

    def test_a_wait_ends_only_for_its_own_keys(self):
        start = self.db.snapshot().position()
        self.put(b"keyed")
        self.assertEqual(self.db.wait_for_commit(start)[0], "certain")
        kind, position = self.db.wait_for_change(self.table, start, key=b"key", timeout=0.01)
        self.assertIsNone(kind)
        threading.Timer(0.05, self.put, (b"key",)).start()
        self.assertEqual(self.db.wait_for_change(self.table, position, prefix=b"k")[0], "certain")

    def test_a_signal_ends_an_endless_wait(self):
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with self.assertRaises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            self.db.wait_for_change(self.table, self.db.snapshot().position(), key=b"never")


if __name__ == "__main__":
    unittest.main()

import datetime
import itertools
import json
import os
import pickle
import subprocess
import threading
import unittest

import wharf
from python_fixture import DatabaseTest


class Feed(DatabaseTest):
    def test_it_gives_each_commit_with_its_label_and_changes(self):
        self.assertIsNone(self.db.feed_status())
        start = self.db.enable_feed("t", detail="old_values", keep_seconds=60)
        with wharf.open(self.path, label="billing") as db:
            with pickle.loads(pickle.dumps(db)) as copy, copy.begin() as txn:
                txn.put(self.table, b"k", b"v")
                txn.add(self.table, b"n", -2)
        self.db.update(lambda txn: txn.erase(self.table, b"k"))
        first, second = self.db.feed(start)
        self.assertEqual((first.label, second.label), ("billing", ""))
        self.assertEqual([(c.kind, c.key, c.amount) for c in first], [("put", b"k", 0), ("add", b"n", -2)])
        self.assertEqual(list(second), [("erase", "t", b"k", None, None, 0, True, b"v", None)])
        self.assertEqual(second.point, self.db.snapshot().point())
        status = self.db.feed_status()
        self.assertEqual((status["last"], status["keep_age_ms"]), (second.point, 60_000))
        self.assertEqual(status["tables"], [{"table": "t", "detail": "old_values"}])
        self.assertEqual(self.db.feed_point_before(second.time + datetime.timedelta(seconds=1)), second.point)
        self.assertRaisesRegex(ValueError, "time zone", self.db.feed_point_before, datetime.datetime.now())

    def test_a_large_commit_can_be_read_again_until_it_expires(self):
        start = self.db.enable_feed()
        self.db.bulk_load(self.table, ((b"%05d" % n, b"row") for n in range(10_000)))
        self.put(b"later")
        load, _ = self.db.feed(start)
        for _ in range(2):
            self.assertEqual([change.key for change in load], list(self.rows())[:-1])
        self.db.expire_feed(load.point)
        self.assertRaises(wharf.FeedExpiredError, list, load)
        changes = iter(load)
        for _ in range(2):
            self.assertRaises(wharf.FeedExpiredError, list, changes)

    def test_a_follower_waits_without_the_gil(self):
        with self.db.feed(self.db.enable_feed(), follow=True) as feed:
            self.assertIsNone(feed.next(0.001))
            writer = threading.Timer(0.01, self.put, [b"k"])
            writer.start()
            self.assertEqual([change.key for change in next(iter(feed))], [b"k"])
            writer.join()
        self.assertRaisesRegex(wharf.InvalidArgumentError, "closed", feed.next)

    def changes_of_ships(self, start):
        return [(commit.point, change) for commit in self.db.feed(start) for change in commit
                if change.table == "records/ships" and change.kind in ("put", "erase")]

    def test_records_are_not_decoded_by_a_later_table_of_their_name(self):
        for is_left_out in False, True:
            ships = wharf.Records(self.db, "ships", "id integer primary key, name text")
            start = self.db.enable_feed("ships")
            self.db.update(lambda txn: ships.insert(txn, id=1, name="Aurora"))
            if is_left_out:
                self.db.disable_feed("ships")
            self.db.update(ships.drop)
            ((old_at, old),) = self.changes_of_ships(start)
            self.assertIsNone(ships.decode(old_at, old.key, old.value))

            ships = wharf.Records(self.db, "ships", "berth integer primary key, port text")
            self.db.enable_feed("ships")
            for berth in 2, 3:
                self.db.update(lambda txn: ships.insert(txn, berth=berth, port="Kiel"))
            changes = self.changes_of_ships(start)
            expected = [None, {"berth": 2, "port": "Kiel"}, {"berth": 3, "port": "Kiel"}]
            for order in itertools.permutations(range(3)):
                reader = wharf.Records(self.db, "ships")
                for place in order * 2:
                    point, change = changes[place]
                    self.assertEqual(reader.decode(point, change.key, change.value), expected[place])
            self.db.update(ships.drop)

    def test_records_are_decoded_though_their_columns_have_changed_since(self):
        definition = "port text, id integer, name text unique, old blob, primary key(port, id)"
        ships = wharf.Records(self.db, "ships", definition)
        start = self.db.enable_feed("ships", detail="old_values")
        self.db.update(lambda txn: ships.insert(txn, port="Kiel", id=1, name='"A"', old=b"x"))
        ships = wharf.Records(self.db, "ships", "tons real default 1.5, drop column old")
        self.db.update(lambda txn: ships.erase(txn, "Kiel", 1))
        key = {"port": "Kiel", "id": 1}
        record = {**key, "name": '"A"', "tons": 1.5}

        (put_at, put), (erase_at, erase) = self.changes_of_ships(start)
        self.assertEqual(ships.decode(put_at, put.key, put.value), record)
        self.assertEqual(ships.decode(erase_at, erase.key, erase.value), key)
        self.assertEqual(ships.decode(erase_at, erase.key, erase.old_value), record)
        self.assertRaisesRegex(wharf.InvalidArgumentError, "no row", ships.decode, put_at, b"k", b"v")

        def printed():
            words = [os.environ["WHARF_COMMAND"], "feed", "read", str(self.path), "--records"]
            lines = map(json.loads, subprocess.check_output(words).splitlines())
            return [(line["key"], line.get("value"), line["old_value"]) for line in lines if "key" in line]

        self.assertEqual(printed(), [(key, record, None), (key, None, record)])
        self.db.update(ships.drop)
        self.assertEqual(printed()[0][0], put.key.decode())

    def test_bytes_that_are_no_text_keep_their_columns_name(self):
        self.db.enable_feed("t")
        table = wharf.Records(self.db, "t", "id integer primary key, x_hex text, x blob")
        self.db.update(lambda txn: table.put(txn, id=1, x=b"\xff", x_hex="q"))
        words = [os.environ["WHARF_COMMAND"], "feed", "read", str(self.path), "--records"]
        last = json.loads(subprocess.check_output(words).splitlines()[-1])
        self.assertEqual(last["value"], {"id": 1, "x_hex": "q", "x": {"hex": "ff"}})

    def test_the_commands_snapshot_has_a_table_that_was_just_enabled(self):
        self.db.update(lambda txn: txn.put(self.table, b"k", b"v"))
        self.db.enable_feed("t")
        done = threading.Event()

        def change():
            while not done.is_set():
                self.db.disable_feed("t")
                self.db.enable_feed("t")
                self.db.update(lambda txn: txn.put(self.table, b"k", b"v"))

        changer = threading.Thread(target=change)
        changer.start()
        words = [os.environ["WHARF_COMMAND"], "feed", "read", str(self.path), "--snapshot", "-f", "-n", "1"]
        try:
            for _ in range(300):
                first = json.loads(subprocess.check_output(words).splitlines()[0])
                self.assertIn((first["op"], first.get("detail")),
                              [("create_table", None), ("set_detail", "values")])
        finally:
            done.set()
            changer.join()

    def test_slips_are_refused(self):
        self.db.enable_feed()
        self.assertRaisesRegex(wharf.InvalidArgumentError, "None for all", self.db.disable_feed, [])
        self.assertRaisesRegex(wharf.InvalidArgumentError, "no detail", self.db.enable_feed, detail="old")
        self.assertRaises(TypeError, self.db.feed, 12)
        self.assertIsNotNone(self.db.feed_status())


if __name__ == "__main__":
    unittest.main()

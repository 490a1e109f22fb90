import datetime
import pickle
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

    def test_slips_are_refused(self):
        self.db.enable_feed()
        self.assertRaisesRegex(wharf.InvalidArgumentError, "None for all", self.db.disable_feed, [])
        self.assertRaisesRegex(wharf.InvalidArgumentError, "no detail", self.db.enable_feed, detail="old")
        self.assertRaises(TypeError, self.db.feed, 12)
        self.assertIsNotNone(self.db.feed_status())


if __name__ == "__main__":
    unittest.main()

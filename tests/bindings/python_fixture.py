import tempfile
import unittest
from pathlib import Path

import wharf


class DatabaseTest(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.path = self.folder / "test.db"
        self.db = wharf.open(self.path)
        self.addCleanup(self.db.close)
        self.table = self.db.table("t")

    def put(self, *keys, value=None):
        with self.db.begin() as txn:
            for key in keys:
                txn.put(self.table, key, key if value is None else value)

    def rows(self):
        return dict(self.db.snapshot().scan(self.table))

import unittest

import wharf
from python_fixture import DatabaseTest


class Repairs(DatabaseTest):
    def test_check_and_stats_count_a_damaged_copy_of_the_log(self) -> None:
        self.put(b"key", value=b"<the row>")
        self.assertEqual(self.db.check()["log_repairs"], 0)
        with open(f"{self.path}-commits", "r+b") as log:
            log.seek(log.read().index(b"<the row>"))
            log.write(b"#")
        report = self.db.check()
        self.assertEqual((report["log_repairs"], report["log_doubts"], report["damage"]), (1, 0, []))
        self.assertEqual(self.db.stats()["log_repairs"], 1)
        self.assertEqual(self.rows(), {b"key": b"<the row>"})

    def test_a_backup_goes_past_damage_only_if_allowed(self) -> None:
        self.put(b"key", value=b"<the row>")
        self.db.compact()
        self.db.close()
        with open(self.path, "r+b") as main:
            main.seek(main.read().index(b"<the row>"))
            main.write(b"#")
        with wharf.open(self.path) as db:
            self.assertRaises(wharf.CorruptError, db.backup, f"{self.path}.bak")
            self.assertEqual(db.backup(f"{self.path}.bak", allow_damage=True)["lost_pages"], 1)


if __name__ == "__main__":
    unittest.main()

"""Each recipe's program sells from one stock in several processes at once, and no sale is lost."""

import os
import shutil
import subprocess
import sys
import unittest
from pathlib import Path

from support import LIBRARY, ON_SYSTEM_SQLITE, Case, has_rows, one, rows, run

RECIPES = Path(__file__).parent / "recipes"
MODULES = Path(__file__).parents[2] / "node_modules"
PROCESSES, SALES = 4, 90


class Recipes(Case):
    def sell(self, *command: object, env: dict[str, str] | None = None) -> None:
        self.db.executescript("""CREATE TABLE items(id INTEGER PRIMARY KEY, stock);
            CREATE TABLE sales(id INTEGER PRIMARY KEY AUTOINCREMENT, item_id REFERENCES items);
            INSERT INTO items VALUES(0, 0), (1, 0), (2, 0)""")
        self.assertTrue(has_rows(self.db))
        for round_number, writers in enumerate(("default", "many"), 1):
            self.db.execute(f"PRAGMA wharf_writers={writers}")
            words = list(map(str, [*command, self.path, SALES]))
            sellers = [subprocess.Popen(words, env=env) for _ in range(PROCESSES)]
            self.assertEqual([seller.wait() for seller in sellers], [0] * PROCESSES)
            sold = round_number * PROCESSES * SALES // 3
            totals = "SELECT stock, count(*) FROM items JOIN sales ON item_id = items.id GROUP BY item_id"
            self.assertEqual(rows(self.db, totals), [(-sold, sold)] * 3)

    def test_python(self) -> None:
        self.sell(sys.executable, RECIPES / "plain.py")

    def test_django(self) -> None:
        self.sell(sys.executable, RECIPES / "with_django.py")

    def test_active_record(self) -> None:
        self.sell("ruby", RECIPES / "active_record.rb")

    @unittest.skipIf("ASAN_OPTIONS" in os.environ, "the package's build would need the sanitizers' flags")
    def test_better_sqlite3(self) -> None:
        for package in "better-sqlite3", "bindings", "file-uri-to-path":
            shutil.copytree(MODULES / package, self.folder / "node_modules" / package)
        shutil.copy(RECIPES / "better.js", self.folder)
        headers = Path(run("node", "-p", "process.execPath").strip()).parents[1]  # so none are downloaded
        subprocess.run([LIBRARY.with_name("build-better-sqlite3")], cwd=self.folder, check=True,
                       env=ON_SYSTEM_SQLITE | {"npm_config_nodedir": str(headers), "JOBS": "2"})
        self.sell("node", self.folder / "better.js", env=ON_SYSTEM_SQLITE)
        copies = [self.connect(path.name) for path in self.folder.glob("test.db.*[0-9]")]
        self.assertEqual([one(copy, "PRAGMA integrity_check") for copy in copies], ["ok"] * 2 * PROCESSES)


unittest.main()

"""The command moves records whole, and answers queries on them as SQLite does."""

import os
import sqlite3
import subprocess
import tempfile
import time
import unittest

import wharf

COMMAND = os.environ["WHARF_COMMAND"]
OUTCOME_UNKNOWN = 7
SHIPS = "id integer primary key, name text unique, port text, index(port)"


class DumpedRecords(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = self.enterContext(tempfile.TemporaryDirectory())
        self.old = self.enterContext(wharf.open(f"{self.folder}/old"))
        self.new = self.enterContext(wharf.open(f"{self.folder}/new"))
        self.ships = wharf.Records(self.old, "ships", SHIPS)
        self.old.update(lambda txn: self.ships.insert(txn, id=1, name="Aurora", port="Kiel"))

    def run_command(self, *words: str, given: str = "", status: int = 0) -> str:
        done = subprocess.run(
            [COMMAND, *words], cwd=self.folder, input=given, capture_output=True, text=True, check=False
        )
        self.assertEqual(done.returncode, status, done.stderr)
        return done.stderr if status else done.stdout

    def test_one_table_comes_with_its_definition_and_indexes(self) -> None:
        ships = wharf.Records(self.new, "ships", SHIPS)
        wharf.Records(self.old, "users", "id integer primary key")
        self.run_command("load", "new", given=self.run_command("dump", "old", "--table", "records/ships"))
        self.assertEqual(len(list(ships.find(self.new.snapshot(), {"port": "Kiel"}))), 1)
        self.assertNotIn("users", self.run_command("tables", "new"))

    def test_a_dump_that_lacks_any_part_is_refused(self) -> None:
        wharf.Records(self.new, "ships", SHIPS)
        lines = [line.strip() for line in self.run_command("dump", "old", "-f", "jsonl").splitlines()]
        self.assertEqual(len(lines), 4)
        for lacking in lines:
            part = "\n".join(line for line in lines if line != lacking)
            self.assertIn("a part of the records", self.run_command("load", "new", given=part, status=2))

    def test_an_index_that_a_salvage_doubts_is_loaded(self) -> None:
        index = self.old.table("records/ships/index-2")
        self.old.update(lambda txn: txn.put(index, b"", b""))
        self.run_command("load", "new", given=self.run_command("dump", "old"))
        ships = wharf.Records(self.new, "ships", SHIPS)
        self.assertEqual(len(list(ships.find(self.new.snapshot(), {"port": "Kiel"}))), 1)

    def test_a_load_changes_no_definition(self) -> None:
        wharf.Records(self.new, "ships", SHIPS + ", flag text")
        said = self.run_command("load", "new", given=self.run_command("dump", "old"), status=2)
        self.assertIn("another definition", said)

    def test_a_running_program_finds_records_that_were_dropped_and_loaded(self) -> None:
        dump = self.run_command("dump", "old")
        self.old.update(self.ships.drop)
        self.run_command("load", "old", given=dump)
        self.assertEqual(len(list(self.ships.find(self.old.snapshot()))), 1)

    def test_a_running_program_keeps_an_index_that_was_rebuilt_since_the_dump(self) -> None:
        dump = self.run_command("dump", "old")
        self.old.update(lambda txn: self.ships.drop_index(txn, "index(port)"))
        wharf.Records(self.old, "ships", SHIPS)
        self.old.update(lambda txn: self.ships.erase(txn, 1))
        self.run_command("load", "old", given=dump)
        self.assertEqual(len(list(self.ships.find(self.old.snapshot(), {"port": "Kiel"}))), 1)

    def test_a_bulk_load_takes_records_beside_others(self) -> None:
        wharf.Records(self.new, "users", "id integer primary key")
        self.run_command("load", "new", "--bulk", given=self.run_command("dump", "old"))
        query = "select name from ships where port = 'Kiel' and id not in (select id from users)"
        self.assertEqual(self.run_command("sql", "new", "--no-header", query), "Aurora\n")
        self.assertNotIn("/load", self.run_command("tables", "new"))

    def begin_bulk_load(self) -> subprocess.Popen[str]:
        """Returns once it has taken the ships. It commits when its input is closed."""
        given = self.run_command("dump", "old", "-f", "jsonl")
        given += "".join(f'{{"table":"last","key":"{n:05}","value":""}}\n' for n in range(30000))
        load = self.enterContext(subprocess.Popen(
            [COMMAND, "load", "new", "--bulk"],
            cwd=self.folder, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
        ))
        print(given, end="", file=load.stdin, flush=True)
        while load.poll() is None and self.new.snapshot().find_table("last") is None:
            time.sleep(0.01)
        return load

    def test_a_bulk_load_fails_if_an_index_is_added_meanwhile(self) -> None:
        wharf.Records(self.new, "ships", SHIPS)
        load = self.begin_bulk_load()
        ships = wharf.Records(self.new, "ships", SHIPS + ", index(port, name)")
        self.assertIn("during the load", load.communicate()[1])
        self.assertEqual(list(ships.find(self.new.snapshot())), [])

    def test_a_definition_ends_a_bulk_load_that_is_past_its_last_check(self) -> None:
        wharf.Records(self.new, "ships", SHIPS)
        self.new.table("records/ships/load")
        wharf.Records(self.new, "ships", SHIPS + ", index(port, name)")
        self.assertIsNone(self.new.snapshot().find_table("records/ships/load"))

    def test_a_bulk_load_that_fails_leaves_records_that_were_defined_meanwhile(self) -> None:
        load = self.begin_bulk_load()
        ships = wharf.Records(self.new, "ships", SHIPS)
        load.communicate()
        self.assertNotEqual(load.returncode, 0)
        self.assertEqual(list(ships.find(self.new.snapshot(), {"port": "Kiel"})), [])

    def test_a_killed_bulk_load_leaves_the_name_free(self) -> None:
        load = self.begin_bulk_load()
        load.kill()
        load.wait()
        self.assertEqual(list(wharf.Records(self.new, "ships", SHIPS).find(self.new.snapshot())), [])

    def test_a_bulk_load_whose_outcome_is_unknown_keeps_its_empty_tables(self) -> None:
        self.old.table("empty")
        dump = self.run_command("dump", "old")
        preload = f"{os.environ.get('LD_PRELOAD', '')} {os.environ['FAILING_SYNC_LIBRARY']}"
        took_effect = 0
        for sync in map(str, range(1, 40)):
            load = subprocess.run(
                [COMMAND, "load", sync, "--bulk"], cwd=self.folder, input=dump, capture_output=True,
                text=True, check=False, env=os.environ | {"LD_PRELOAD": preload, "FAILING_SYNC": sync},
            )
            with wharf.open(f"{self.folder}/{sync}") as db, db.snapshot() as snapshot:
                ships = snapshot.find_table("records/ships")
                if load.returncode == OUTCOME_UNKNOWN and ships is not None and list(snapshot.scan(ships)):
                    took_effect += 1
                    self.assertIsNotNone(snapshot.find_table("empty"), load.stderr)
        self.assertGreater(took_effect, 0)

    def test_queries_that_sqlite_plans_wrongly_for_virtual_tables(self) -> None:
        real = sqlite3.connect(":memory:")
        self.addCleanup(real.close)
        rows = [{"id": 10, "n": 1, "s": "A"}, {"id": 20, "n": 2, "s": "5"}]
        for name in "abc":
            records = wharf.Records(self.new, name, "id integer primary key, n integer, s text, index(s)")
            real.execute(f"create table {name}(id integer, n integer, s text)")
            real.executemany(f"insert into {name} values(:id, :n, :s)", rows)
            with self.new.begin() as txn:
                for row in rows:
                    records.insert(txn, **row)
        for query in (
            "select count(*) from a full join b on b.id = a.n where (b.n, b.id) in (select n, id from c)",
            "select count(*) from a where s = 5 or s = 'a' collate nocase",
            "select count(*) from a where s = '5' or s = 'a' collate nocase",
        ):
            with self.subTest(query):
                answer = self.run_command("sql", "new", "--no-header", query)
                self.assertEqual((int(answer),), real.execute(query).fetchone())


if __name__ == "__main__":
    unittest.main()

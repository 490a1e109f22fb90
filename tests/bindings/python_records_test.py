"""Records from Python, and `wharf sql` over them, whose answers must be those of SQLite on the same rows."""

import json
import os
import pickle
import random
import sqlite3
import subprocess
import unittest

import wharf
from python_fixture import DatabaseTest


class Calls(DatabaseTest):
    def setUp(self):
        super().setUp()
        columns = "id integer primary key, name text unique, weight real default 1, photo blob, index(weight)"
        self.ships = wharf.Records(self.db, "ships", columns)

    def test_a_failed_definition_leaves_none_of_its_indexes_and_no_expiry(self):
        users = wharf.Records(self.db, "users", "id text primary key, email text, phone text, seen integer")
        self.db.update(lambda txn: [users.insert(txn, id=id, email="ann", seen=9) for id in "ab"])
        for more in "unique(email), unique(phone), expire(seen)", "expire(seen),unique(phone),unique(email)":
            self.assertRaises(wharf.ConstraintError, wharf.Records, self.db, "users", more)
        self.db.update(lambda txn: [users.insert(txn, id=id * 1997, phone="0431") for id in "cd"])
        self.assertRaisesRegex(wharf.Error, "does not fit", wharf.Records, self.db, "users", "expire(seen)")
        self.assertEqual(users.sweep(), 0)
        self.assertEqual(len(list(users.find(self.db.snapshot()))), 4)

    def test_values_come_back_as_they_were_given(self):
        with self.db.begin() as txn:
            ship = self.ships.insert(txn, name="Malmö\0", photo=bytearray(b"\xff"))
            self.assertEqual(ship, {"id": ship["id"], "name": "Malmö\0", "weight": 1.0, "photo": b"\xff"})
            other = self.ships.put(txn, id=-(2**63), weight=0.5)
        copy, snapshot = pickle.loads(pickle.dumps(self.ships)), self.db.snapshot()
        self.assertEqual(copy.get(snapshot, ship["id"]), ship)
        self.assertEqual(list(copy.find(snapshot, {"name": None})), [other])
        self.assertEqual(list(copy.find(snapshot, order_by="weight", through=1, reverse=True)), [ship, other])
        self.assertEqual(list(copy.find(snapshot, order_by="weight", begin=0, end=1, limit=5)), [other])
        self.assertEqual(copy.columns(snapshot)["photo"], "blob")
        with self.db.begin() as txn:
            self.assertEqual(copy.update(txn, ship["id"], name="b"), {**ship, "name": "b"})
            self.assertTrue(copy.erase(txn, ship["id"]))
            self.assertIsNone(copy.update(txn, ship["id"], name="c"))

    def test_a_copy_knows_what_its_original_knows_and_defines_nothing(self) -> None:
        older = wharf.Records(self.db, "boats", "id integer primary key, name text, index(name)")
        undefined = wharf.Records(self.db, "boats")
        newer = wharf.Records(self.db, "boats", "owed integer default 0, rename column name to title")
        with self.db.begin() as txn:
            newer.insert(txn, id=1, title="a", owed=100)
            newer.drop_index(txn, "index(title)")
        tables = self.db.snapshot().table_names()
        for records, name in (older, "b"), (undefined, "c"):
            copy = pickle.loads(pickle.dumps(records))
            self.db.update(lambda txn: copy.put(txn, id=1, name=name))
            self.assertEqual(newer.get(self.db.snapshot(), 1), {"id": 1, "title": name, "owed": 100})
        self.assertEqual(self.db.snapshot().table_names(), tables)

    def test_misuse_is_refused(self):
        ships, txn = self.ships, self.db.begin()
        ships.insert(txn, name="a")
        self.assertRaises(wharf.ConstraintError, ships.insert, txn, name="a")
        self.assertRaisesRegex(wharf.InvalidArgumentError, "given blob", ships.insert, txn, name=b"a")
        self.assertRaisesRegex(TypeError, "not list", ships.insert, txn, name=[])
        self.assertRaises(OverflowError, ships.insert, txn, id=2**63)
        self.assertRaisesRegex(TypeError, "by name", ships.insert, txn, {"name": "b"})
        self.assertRaisesRegex(TypeError, "by position", ships.get, txn, id=1)
        self.assertRaisesRegex(TypeError, "Transaction", ships.insert, self.db.snapshot())
        self.assertRaises(TypeError, ships.get)
        self.assertRaises(wharf.NotFoundError, wharf.Records, self.db, "absent")
        found = ships.find(txn)
        txn.commit()
        self.assertRaisesRegex(wharf.InvalidArgumentError, "ended", next, found)
        self.assertEqual(len(list(ships.find(self.db.snapshot()))), 1)

    def test_an_index_that_a_record_does_not_fit_is_not_added(self):
        self.db.update(lambda txn: self.ships.insert(txn, id=1, photo=b"x" * 3000))
        with self.assertRaises(wharf.LimitExceededError) as refusal:
            wharf.Records(self.db, "ships", "index(photo)")
        with self.db.begin() as txn:
            self.assertTrue(self.ships.erase(txn, 1))
            self.ships.insert(txn, photo=b"y" * 3000)
        self.assertIn("the index on (photo) was not added", str(refusal.exception))

    def test_a_record_that_an_unfinished_index_cannot_hold_can_be_shortened(self):
        with self.db.begin() as txn:
            self.ships.insert(txn, id=1, photo=b"x" * 3000)
            # This is what a killed build leaves: an index on one column, number 3, not unique and not built.
            catalogue = txn.create_table("records/")
            txn.put(catalogue, b"ships", txn.get(catalogue, b"ships", b"") + bytes.fromhex("1901 1903 18 18"))
            txn.create_table("records/ships/index-3")
        ship = self.db.update(lambda txn: self.ships.update(txn, 1, photo=b"x"))
        indexed = wharf.Records(self.db, "ships", "index(photo)")
        self.assertEqual(list(indexed.find(self.db.snapshot(), {"photo": b"x"})), [ship])


class Loads(DatabaseTest):
    def setUp(self):
        super().setUp()
        self.ships = wharf.Records(self.db, "ships", "id integer primary key, name text unique")

    def command(self, name, *words, given="", status=0):
        command = [os.environ["WHARF_COMMAND"], name, str(self.path), *words]
        done = subprocess.run(command, input=given, capture_output=True, text=True)
        self.assertEqual(done.returncode, status, done.stderr)
        return done.stderr if status else done.stdout

    def test_a_dump_is_not_merged_with_records(self):
        ship = self.db.update(lambda txn: self.ships.insert(txn, id=1, name="a"))
        dump = self.command("dump")
        self.db.update(lambda txn: self.ships.update(txn, 1, id=2))
        self.assertIn("exist already", self.command("load", given=dump, status=2))
        self.db.update(lambda txn: self.ships.erase(txn, 2))
        self.assertEqual(list(self.ships.find(self.db.snapshot())), [])
        self.command("load", given=dump)
        self.assertEqual(list(self.ships.find(self.db.snapshot(), {"name": "a"})), [ship])

    def test_rows_for_records_do_not_go_to_a_plain_table(self):
        for way in "--format=csv", "--bulk":
            message = self.command("load", "-t", "ships", "-k", "id", way, given="id,name\n1,a\n", status=2)
            self.assertIn("is a table of records", message)
            self.assertNotIn("ships", self.db.snapshot().table_names())


class Sql(DatabaseTest):
    def sql(self, *words, status=0):
        command = [os.environ["WHARF_COMMAND"], "sql", str(self.path), *words]
        done = subprocess.run(command, capture_output=True, text=True)
        self.assertEqual(done.returncode, status, done.stderr)
        return done.stdout + done.stderr

    def test_random_queries_give_sqlites_answers(self):
        draw = random.Random(1)
        pools: dict[str, list] = {
            "i": [-300, 0, 1, 7, 2**53 + 1, 2**63 - 1],
            "r": [None, -1.5, 0.0, 7.0, 2.0**53, 2.0**63],
            "s": [None, "", "07", "7", "A", "a", "é"],
            "b": [None, b"", b"7", b"a"],
        }
        columns = "n integer, i integer, r real, s text, b blob, primary key(i, n)"
        records = wharf.Records(self.db, "x", columns + ", index(s, r), index(s, b), index(r), unique(b, n)")
        twin = sqlite3.connect(":memory:")
        twin.executescript(f"create table x({columns}); create table t(key text, value text)")
        with self.db.begin() as txn:
            for number in range(80):
                row = records.insert(txn, n=number, **{name: draw.choice(pools[name]) for name in pools})
                twin.execute("insert into x values(:n, :i, :r, :s, :b)", row)
        for key in pools["s"][1:]:
            self.put(key.encode())
            twin.execute("insert into t values(?, ?)", (key, key))

        literals = "null 0 7 7.0 0.5 -1.5 '7' '07' 'a' '' x'37' x'' 9007199254740993 9223372036854775807"
        literals += " 9223372036854775808.0 1e30 'a'collate/**/nocase"

        def condition(names):
            name, (one, other) = draw.choice(names), draw.sample(literals.split(), 2)
            forms = [f"{sign} {one}" for sign in ("=", "=", "=", "<", "<=", ">", ">=", "is")]
            return f"{name} " + draw.choice(forms + [f"in ({one}, {other})", f"between {one} and {other}"])

        queries = [
            "select key v from t where (key, 1) in (select i, 1 from x) order by key",
            "select key v from t where (key, 1) \v\ufeffin (select i, 1 from x) order by key",
            "select n v from x where s in (select i from x) order by n",
            "select n v from x where s in ('7', 'absent', 'a', null) and r >= 0 order by n",
            "select key v from t where key in (select r from x) order by key",
            "select key v from t where key in (select s from x) order by key",
        ]
        for _ in range(200):
            where = draw.choice([" and ", " and ", " or "]).join(condition("irsb") for _ in range(2))
            way, names = draw.choice(["", " desc"]), draw.sample("nirsb", draw.choice([1, 1, 2]))
            shown, order = "||".join(f"quote({name})" for name in names), ",".join(n + way for n in names)
            left, right = draw.choices("irsb", k=2)
            queries += [
                f"select {shown} v from x where {where} order by {order}",
                f"select {shown} v from x where {condition('irsb')} order by {order}",
                f"select count(*) v from x, x y on x.{left} = y.{right} where {condition(['x.n', 'y.s'])}",
                f"select value v from t where {condition(['key'])} order by key{way}",
            ]
        answers = self.sql("; select '-' v;".join(queries), "--format=jsonl").split('{"v":"-"}\n')
        for query, answer in zip(queries, answers, strict=True):
            rows = [(json.loads(line)["v"],) for line in answer.splitlines()]
            self.assertEqual(rows, twin.execute(query).fetchall(), query)

    def test_keys_and_indexes_spare_it_the_other_rows(self):
        records = wharf.Records(self.db, "x", "id integer primary key, name text, index(name)")
        self.db.update(lambda txn: [records.insert(txn, id=n, name=f"n{n}") for n in range(1, 9)])
        self.db.update(lambda txn: txn.put(txn.create_table("records/x"), b"\x18", b"not a record"))
        self.assertIn("does not fit", self.sql("select count(*) from x", status=3))
        for rest in "where id > 7", "where name = 'n8'", "order by name desc limit 1":
            self.assertEqual(self.sql(f"select id from x {rest}"), "id\n8\n")

    def test_output_and_refusals(self):
        query = """select 'a,"b"' || char(9) as "x,y", null n, 0.1 + 0.2 r, 2.0 w, x'00ff' b"""
        numbers = "0.30000000000000004,2.0,00ff\n"
        self.assertEqual(self.sql(query, "-f", "csv"), '"x,y",n,r,w,b\n"a,""b""\t",,' + numbers)
        self.assertEqual(self.sql(query, "--no-header"), 'a,"b"\\09\t\t' + numbers.replace(",", "\t"))
        self.assertEqual(json.loads(self.sql("select 1e30 r", "-f", "jsonl")), {"r": 1e30})
        self.assertIn("no such table: absent", self.sql("select * from absent", status=2))
        self.assertIn("may not be modified", self.sql("delete from t", status=2))
        self.assertIn("only reads", self.sql("create table new(a)", status=2))
        self.db.table("T")
        self.assertIn("cannot tell", self.sql("select * from t", status=2))

    def test_a_pragma_cannot_change_the_encoding_in_which_keys_are_searched(self) -> None:
        self.db.update(lambda txn: txn.put(txn.create_table("plain"), b"key", b"value"))
        query = "pragma encoding = 'UTF-16'; select * from plain where key = 'key'"
        self.assertEqual(self.sql(query, "--no-header"), "key\tvalue\n")


if __name__ == "__main__":
    unittest.main()

"""Puts one interface through every situation: `table.py [--no-timeout] CLIENT...`.

CMakeLists.txt has a row for each interface, and each test here is a column. No cell can be left out.
An interface whose timeout cannot be made short has --no-timeout, and may wait where the others must fail.

A client is run with a path, a timeout in ms, and 1 if it may only read. It prints the names of its ways:
  read-*      gives the one row's value
  transact-*  does so in a transaction that could write
  write-*     sets it, durably
It answers each line "WAY VALUE" with "ok VALUE", "unknown WHY" for a commit in doubt, or "refused WHY".
"""

import ctypes
import os
import re
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import wharf

HAS_TIMEOUT = sys.argv[1] != "--no-timeout"
CLIENT = sys.argv[1:] if HAS_TIMEOUT else sys.argv[2:]
PATIENCE = 120  # seconds, for what must happen
SHORT = 0.5  # for what must not


def obey_file_modes():
    """Root ignores them, unless it gives up that capability."""
    drop_from_bounding_set, dac_override = 24, 1
    ctypes.CDLL(None).prctl(drop_from_bounding_set, dac_override, 0, 0, 0)


class Client:
    def __init__(self, path, timeout, read_only):
        preload = os.environ.get("LD_PRELOAD", "") + " " + os.environ["FAILING_SYNCS"]
        self.process = subprocess.Popen(
            [*CLIENT, path, str(int(timeout * 1000)), str(int(read_only))],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, cwd=path.parent.parent,
            env=dict(os.environ, LD_PRELOAD=preload), start_new_session=True,
            preexec_fn=obey_file_modes if read_only else None,
        )
        assert self.process.stdin and self.process.stdout
        self.requests, self.answers = self.process.stdin, self.process.stdout
        self.all_ways = self.answer().split()

    def ways(self, *kinds):
        found = [way for way in self.all_ways if way.startswith(kinds)]
        assert found, f"the client has no way to {kinds}"
        return found

    def send(self, way, value="-"):
        self.requests.write(f"{way} {value}\n".encode())

    def answer(self, seconds=PATIENCE):
        if not select.select([self.answers], [], [], seconds)[0]:
            return "waits"
        return self.answers.readline().decode().strip()

    def ask(self, way, value="-"):
        self.send(way, value)
        return self.answer()

    def end(self, by_force=False):
        if by_force and self.process.returncode is None:
            os.killpg(self.process.pid, signal.SIGKILL)
        with self.process:
            pass


class Situations(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.disk = self.folder / "disk"
        self.disk.mkdir()
        self.path = self.disk / "db"
        self.ways = self.write_and_close("old").ways

    def client(self, timeout=PATIENCE, read_only=False):
        client = Client(self.path, timeout, read_only)
        self.addCleanup(client.end, by_force=True)
        return client

    def write_and_close(self, value):
        client = self.client()
        self.assertEqual(client.ask(client.ways("write")[0], value), f"ok {value}")
        client.end()
        return client

    def hold_open(self):
        """A role that lets commits through lasts only for a session."""
        db = wharf.open(self.path, read_only=True, local_reads=True)
        self.addCleanup(db.close)
        return db

    def become(self, role):
        subprocess.run([os.environ["SET_ROLE"], self.path, role], check=True)

    def become_forwarding_standby(self):
        """Returns a way to give host_pair.cpp an order, which counts the forwarded commits."""
        relays = self.enterContext(subprocess.Popen(
            [os.environ["HOST_PAIR"], self.path, self.folder / "primary"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0,
        ))

        def order(line="count"):
            assert relays.stdin and relays.stdout
            relays.stdin.write(f"{line}\n".encode())
            return int(relays.stdout.readline())

        order()
        return order

    def set_modes(self, mode):
        for file in self.disk.glob("db*"):
            file.chmod(mode)

    def expect_reads(self, client, value, kinds=("read", "transact")):
        for way in client.ways(*kinds):
            self.assertEqual(client.ask(way), f"ok {value}", way)

    def expect_no_answers(self, clients):
        for way, client in clients.items():
            client.send(way, "new")
        for way, client in clients.items():
            if HAS_TIMEOUT:
                self.assertRegex(client.answer(), "^(refused|unknown)" if "write" in way else "^refused", way)
            else:
                self.assertRegex(client.answer(SHORT), "^(waits|refused)", way)

    def test_a_replaced_primary_answers_and_confirms_nothing(self):
        self.hold_open()
        readers = {way: self.client(SHORT) for way in self.ways("read", "transact")}
        writers = {way: self.client(SHORT) for way in self.ways("write")}
        for client in (readers | writers).values():
            client.ask(self.ways("read")[0])  # fills any cache
        self.become("replaced")
        self.expect_no_answers(readers)
        self.expect_no_answers(writers)
        if HAS_TIMEOUT:
            self.expect_no_answers(readers)  # now behind commits in doubt

    def test_no_read_denies_a_commit_that_a_majority_may_yet_confirm(self):
        holder = self.hold_open()
        for way in self.ways("write"):
            client = self.client(SHORT)
            client.ask(self.ways("read")[0])
            self.become("unheard")
            commits = holder.stats()["commits"]
            self.expect_no_answers({way: client})
            if HAS_TIMEOUT and holder.stats()["commits"] != commits:
                self.expect_no_answers({self.ways("read")[0]: client})
            client.end(by_force=True)
            self.become("back")

    def test_an_old_disk_answers_and_confirms_nothing(self):
        self.become("replaced")
        shutil.copytree(self.disk, self.folder / "image")
        holder = self.hold_open()  # or the primary would start shut
        self.become("back")
        self.write_and_close("newer")
        holder.close()
        shutil.rmtree(self.disk)
        (self.folder / "image").rename(self.disk)
        self.expect_no_answers({way: self.client(SHORT) for way in self.ways("read", "transact", "write")})

    def test_an_undone_commit_is_not_confirmed_read_or_built_upon(self):
        holder, client = self.hold_open(), self.client()
        before = "old"
        for way in self.ways("write"):
            self.expect_reads(client, before)
            self.become("unheard")
            commits = holder.stats()["commits"]
            client.send(way, "undone")
            while holder.stats()["commits"] == commits:
                self.assertEqual(client.answer(0.005), "waits", way)
            self.become("back")
            self.assertRegex(client.answer(), "^(refused|unknown)", way)
            self.expect_reads(client, before)
            self.assertEqual(client.ask(way, before := way), f"ok {way}")
        self.expect_reads(self.client(), before)

    def test_a_standby_forwards_each_commit_and_learns_what_became_of_it(self):
        order = self.become_forwarding_standby()
        client, before = self.client(), "old"
        for way in self.ways("write"):
            self.expect_reads(client, before)
            self.assertEqual(client.ask(way, "sent"), "ok sent", way)
            for fault, cure in ("hold-verdicts", "lose-links"), ("hold-commits", "fail-over"):
                commits = order(fault)
                client.send(way, fault)
                while order() == commits:
                    self.assertEqual(client.answer(0.005), "waits", way)
                order(cure)
                # An exclusive transaction cannot be run again for its caller.
                told = client.answer()
                if cure == "lose-links" or not re.match("refused.*exclusive", told):
                    self.assertEqual(told, f"ok {fault}", way)
                    before = fault
                self.expect_reads(client, before)
            order("fail-over")
        self.expect_reads(self.client(), before)

    def expect_writers_to_give_up(self, holders_path):
        writers = {way: self.client(SHORT) for way in self.ways("write")}
        for client in writers.values():
            self.expect_reads(client, "old", ["read"])
        with wharf.open(holders_path) as db, db.begin_exclusive():
            self.expect_reads(self.client(), "old", ["read"])
            self.expect_no_answers(writers)
            for client in writers.values():
                client.end(by_force=True)

    def test_a_holder_that_never_lets_go_stops_no_reader_and_writers_give_up(self):
        self.expect_writers_to_give_up(self.path)
        self.expect_reads(self.client(), "old")

    def test_so_does_one_on_the_primary_of_a_standby_that_forwards(self):
        self.become_forwarding_standby()
        self.write_and_close("old")  # so its channel is open
        self.expect_writers_to_give_up(self.folder / "primary")

    def test_a_failed_flush_confirms_nothing_and_the_next_read_is_final(self):
        client = self.client()
        for way in self.ways("write"):
            self.assertEqual(client.ask(way, "old"), "ok old")
            (self.folder / "failing").touch()
            told = client.ask(way, "new")
            self.assertRegex(told, "^(refused|unknown)", way)
            for read in self.ways("read", "transact"):
                self.assertNotEqual(client.ask(read), "ok new", (way, read))
            (self.folder / "failing").unlink()
            found = client.ask(self.ways("read")[0])
            self.assertIn(found, ["ok old"] if told.startswith("refused") else ["ok old", "ok new"], way)
            self.expect_reads(client, found.split()[1])
            client.end(by_force=True)
            self.expect_reads(client := self.client(), found.split()[1])

    def test_an_onlooker_sees_each_commit_until_its_host_is_replaced(self):
        onlooker = self.client(read_only=True)
        for value in "one", "two", "three", "four":
            self.set_modes(0o644)
            if value == "three":
                self.hold_open()
            self.write_and_close(value)
            self.set_modes(0o444)
            self.expect_reads(onlooker, value, ["read"])
        for way in self.ways("write"):
            self.assertRegex(onlooker.ask(way, "new"), "^refused", way)
        onlooker = self.client(SHORT, read_only=True)
        onlooker.ask(self.ways("read")[0])
        self.set_modes(0o644)
        self.become("unheard")  # which would let any other reader through
        self.set_modes(0o444)
        for way in self.ways("read"):
            self.assertRegex(onlooker.ask(way), "^refused", way)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])

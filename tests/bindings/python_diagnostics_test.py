import json
import os
import socket
import threading
import unittest
from subprocess import PIPE, Popen, check_output, run

import wharf
from python_fixture import DatabaseTest


class Diagnostics(DatabaseTest):
    def test_a_conflict_has_its_key_as_bytes_and_its_handle_as_text(self) -> None:
        with wharf.open(self.path, label="gate 港") as other:
            loser = other.begin()
            loser.put(self.table, b"other", loser.get(self.table, b"\xff\x00") or b"")
            self.put(b"\xff\x00")
            self.assertRaises(wharf.ConflictError, loser.commit)
            self.assertIn("gate 港", [handle["label"] for handle in self.db.attachments()])
        (site,) = self.db.diagnose()["conflicts"]
        self.assertEqual((site["table"], site["key"], site["conflicts"]), ("t", b"\xff\x00", 1))
        self.assertEqual((site["loser"]["label"], site["loser"]["host"]), ("gate 港", socket.gethostname()))

        def stat(*options: str) -> str:
            return check_output([os.environ["WHARF_COMMAND"], "stat", self.path, *options], text=True)

        self.assertIn(r"\ff\00", stat())
        self.assertEqual(json.loads(stat("--json"))["diagnosis"]["conflicts"][0]["key"], r"\ff\00")
        self.assertIn('wharf_recent_conflicts{table="t"}', stat("--prometheus"))
        self.assertNotIn(r"\ff", stat("--prometheus"))

    def test_the_doctor_names_the_processors_when_the_writer_has_no_idle_core(self) -> None:
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, {min(cores)})
        doctor = [os.environ["WHARF_COMMAND"], "doctor", self.path]
        done = threading.Event()

        def commit() -> None:
            while not done.is_set():
                self.put(b"key")

        self.put(b"key")
        with Popen(["timeout", "120", "bash", "-c", "while :; do :; done"]) as rival:
            writer = threading.Thread(target=commit)
            writer.start()
            try:
                said = "No flush ended"
                while "No flush ended" in said and writer.is_alive():
                    said = run(list(map(str, doctor)), stdout=PIPE, text=True).stdout
            finally:
                done.set()
                writer.join()
                rival.terminate()
        self.assertRegex(said, r"WARNING  speed: The limit is the (processors: .* may use 1,|CPU quota)")

    def test_table_sizes_count_rows(self) -> None:
        self.put(b"a", b"b")
        for sizes in self.db.table_sizes(), self.db.table_sizes(exact=True):
            self.assertEqual(sizes, [{"name": "t", "rows": 2, "bytes": 4096, "exact": 1, "damaged": 0}])
            self.assertIs(sizes[0]["exact"], True)
            self.assertIs(sizes[0]["damaged"], False)


if __name__ == "__main__":
    unittest.main()

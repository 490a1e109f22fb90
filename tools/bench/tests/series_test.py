"""scripts/measure, on tiny data."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

MEASURE = Path(__file__).resolve().parents[3] / "scripts/measure"
BUILD = os.environ["WHARF_BUILD"]
TINY = "--gb 0.05 --processes 6 --rate 500 --seconds 1 --brief-seconds 0.5 --report-seconds 0.2".split()


def measure(*words):
    with tempfile.TemporaryDirectory() as folder:
        done = subprocess.run([MEASURE, folder, *TINY, "--build", BUILD, *words], stdout=subprocess.PIPE,
                              text=True)
        lines = Path(folder, "results-1/results.jsonl").read_text().splitlines()
    return done, [json.loads(line) for line in lines]


class Series(unittest.TestCase):
    def test_contenders_take_turns(self):
        done, runs = measure("steady", "--repeats=2", "--with", "drop-in", f"twin={BUILD}")
        self.assertEqual(done.returncode, 0, done.stdout)
        self.assertEqual(" ".join(run["contender"] for run in runs),
                         "wharf drop-in twin drop-in twin wharf")
        self.assertRegex(done.stdout, r"\| p99_ms \| [^|;]+ to [^|;]+( \| [^|]+; Wharf [^ ]+x){2} \|")

    def test_python_gives_right_answers(self):
        done, runs = measure("python", "--repeats=1", "--with", "lmdb")
        self.assertEqual(done.returncode, 0, done.stdout)
        self.assertEqual(len(runs), 5)

    def test_a_failed_run_fails_the_series_but_not_the_runs_after_it(self):
        done, runs = measure("steady", "--repeats=1", "--with", "lmdb", "wharf-c", "--", "--deferred=2")
        self.assertEqual(done.returncode, 1)
        self.assertEqual([run["correct"] for run in runs], [True, False, False])
        self.assertIn("lmdb, run 1: FAILED", done.stdout)


if __name__ == "__main__":
    unittest.main()

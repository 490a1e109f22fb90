"""All that a crowd is told, through kills and pauses, is what a serial run on SQLite's own b-tree gives.

The options are for longer runs. A seed fixes the mix of transactions and each worker's draws, but not
how they interleave. So a failure prints the transactions at fault, and --keep leaves the whole record.
"""

import argparse
import itertools
import shutil
import tempfile
from pathlib import Path

from histories.crowd import Crowd, create

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seeds", type=int, default=1, help="how many to run")
parser.add_argument("--first", type=int, default=0, help="the first seed")
parser.add_argument("--workers", type=int, nargs="+", default=[8, 1],
                    help="a run for each number. A lone worker interleaves two connections")
parser.add_argument("--megabytes", type=float, default=0.4, help="of record, for each worker of a run")
parser.add_argument("--keep", type=Path, help="a new folder for the record and the database of a failure")
options = parser.parse_args()


def run(folder: Path, seed: int, setting: str, workers: int) -> None:
    database, crowd = folder / "test.db", Crowd(folder, seed, is_lone=workers == 1)
    create(database, setting)
    try:
        for _ in range(workers):
            crowd.start(database)
        crowd.run(options.megabytes * workers)
    finally:
        crowd.stop()
    counts = crowd.check(database, setting)
    print(dict(counts), flush=True)
    assert counts["commits"] > 0


seeds = range(options.first, options.first + options.seeds)
for seed, setting, workers in itertools.product(seeds, ["default", "many"], options.workers):
    print(f"seed {seed}, {setting}, {workers} workers: ", end="", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        try:
            run(Path(scratch), seed, setting, workers)
        except AssertionError:
            if options.keep:
                shutil.copytree(scratch, options.keep)
            raise

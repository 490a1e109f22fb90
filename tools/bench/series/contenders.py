"""Who can be measured, and how each makes one run of a workload."""

import json
import os
import re
import shutil
import subprocess
import sys
from argparse import Namespace
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from catalogue import Workload

Figures = dict[str, Any]

PYTHON_PROGRAMS = Path(__file__).resolve().parent.parent / "python"
RUN_SECONDS_MAX = 7200  # beyond its stated length; a peer can hang
# Each name's engine, and its best or most usual settings.
ENGINES = {"wharf": ["wharf"], "wharf-c": ["wharf-c"], "drop-in": ["lmdb"], "lmdb": ["lmdb"],
           "sqlite": ["sqlite"], "sqlite-mmap": ["sqlite", "--tune=mmap"],
           "sqlite-mutex": ["sqlite", "--tune=mmap", "--tune=mutex"], "bdb": ["bdb", "--tune=late-sync"],
           "rocksdb": ["rocksdb"]}


@dataclass(frozen=True)
class Contender:
    name: str
    build: Path
    engine: str
    tuning: list[str]

    @staticmethod
    def parse(text: str, build: Path) -> "Contender":
        """`text` is a key of ENGINES, or NAME=BUILD for another build of Wharf."""
        name, _, other_build = text.partition("=")
        if bool(other_build) == (name in ENGINES) or not re.fullmatch(r"\w[\w.-]*", name):
            sys.exit(f"{text} is neither NAME=BUILD with a new name, nor {', '.join(ENGINES)}")
        engine, *tuning = ENGINES.get(name, ["wharf"])
        return Contender(name, Path(other_build or build).resolve(), engine, tuning)

    def environment(self) -> dict[str, str]:
        own = {"PATH": f"{self.build}/bin:{os.environ['PATH']}", "PYTHONPATH": f"{self.build}/python"}
        if self.name == "drop-in":
            own["LD_LIBRARY_PATH"] = f"{self.build}/lmdb"
        return os.environ | own

    def version(self) -> str:
        """Ends the program unless the build has this contender."""
        program = self.build / "bin/wharf-bench"
        if not program.exists():
            sys.exit(f"there is no {program}; run scripts/build")
        listing = subprocess.check_output([program, "engines"], env=self.environment(), text=True)
        version = dict(line.split(maxsplit=1) for line in listing.splitlines()).get(self.engine)
        if version is None or ("Wharf" in version) != (self.name == "drop-in"):
            sys.exit(f"{self.build} was built without {self.name}; see docs/reference/benchmarks.md")
        return version

    def run(self, options: Namespace, workload: Workload, seed: int, stem: Path) -> Figures:
        """Its messages go to `stem`.log, and a gateway's timeline to `stem`.csv."""
        # RocksDB may replay stale records from a recycled log, so it too loads afresh.
        is_scratch = workload.spoils_data or self.engine == "rocksdb"
        folder = options.dir / ("one-run-only" if is_scratch else f"{self.name}-{options.gb:g}")
        if is_scratch:
            shutil.rmtree(folder, ignore_errors=True)  # what an interrupted series left
        folder.mkdir(exist_ok=True)
        first, *arguments = workload.arguments
        arguments += [f"--engine={self.engine}", f"--dir={folder}"]
        if first.endswith(".py"):
            command: list[Any] = [sys.executable, PYTHON_PROGRAMS / first, *arguments]
        else:
            at_steps = any("-at-step" in argument for argument in arguments)
            program = self.build / "bin" / ("wharf-bench-instrumented" if at_steps else "wharf-bench")
            arguments += [*self.tuning, f"--gb={options.gb}", f"--seed={seed}", "--json"]
            command = [program, first, *arguments]
            command += [f"--timeline={stem}.csv", *options.gateway_options] if first == "gateway" else []
        try:
            with open(f"{stem}.log", "w") as log:
                done = subprocess.run(command, cwd=folder, env=self.environment(), stdout=subprocess.PIPE,
                                      stderr=log, timeout=options.seconds + RUN_SECONDS_MAX)
        except subprocess.TimeoutExpired:
            return {"failure": "it did not end"}
        finally:
            if is_scratch:
                shutil.rmtree(folder)
        if not done.stdout:
            return {"failure": f"exit status {done.returncode} and no figures; see {stem}.log"}
        return json.loads(done.stdout.splitlines()[-1])

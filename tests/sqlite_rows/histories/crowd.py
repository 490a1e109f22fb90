"""Starts, pauses and kills the workers of one database, and has their record checked."""

import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from .checker import check
from .record import read_transactions

WORKER = [sys.executable, "-m", "histories.worker"]
TESTS = Path(__file__).parent.parent


def wharf(*words: object) -> str:
    command = [os.environ["WHARF_COMMAND"], *map(str, words)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def create(database: Path, setting: str) -> None:
    subprocess.run([*WORKER, database, "create", setting], cwd=TESTS, check=True)
    wharf("feed", "enable", database, "--all")


def order_of_commits(database: Path) -> list[str]:
    """A token is first seen in its own transaction's commit."""
    places: dict[str, str] = {}
    for change in map(json.loads, wharf("feed", "read", database).splitlines()):
        row = [change.get(part) or bytes.fromhex(change.get(part + "_hex", "")) for part in ("key", "value")]
        for token in re.findall(r"<\d+\.\d+>", str(row)):
            places.setdefault(token, change["point"])
    assert len(set(places.values())) == len(places), "a commit has the rows of two transactions"
    return list(places)


class Crowd:
    """Its record goes into `folder`, and may continue that of an earlier crowd."""

    def __init__(self, folder: Path, seed: int, is_lone: bool = False) -> None:
        self.verb = "work-alone" if is_lone else "work"
        self.folder, self.seed, self.draw = folder, seed, random.Random(seed)
        self.records = max((int(path.name.split(".")[0]) for path in folder.glob("*.calls")), default=0)
        self.workers: dict[subprocess.Popen[bytes], Path] = {}
        self.counts: Counter[str] = Counter()

    def start(self, database: Path) -> None:
        self.workers[self._spawn(database, self.verb, self.seed)] = database

    def kill(self, worker: subprocess.Popen[bytes]) -> Path:
        worker.kill()
        assert worker.wait() == -signal.SIGKILL, f"a worker ended by itself, with {worker.returncode}"
        return self.workers.pop(worker)

    def stop(self) -> None:
        for worker in self.workers:
            worker.kill()
        for worker in list(self.workers):
            self.kill(worker)

    def harass(self) -> None:
        """Kills one worker, or pauses one and perhaps kills it then."""
        victim, fault = self.draw.choice(list(self.workers)), self.draw.choice(["pauses"] * 3 + ["kills"])
        self.counts[fault] += 1
        if fault == "pauses" or self.draw.random() < 0.5:
            victim.send_signal(signal.SIGSTOP)
            time.sleep(self.draw.choice([0.002, 0.02, 0.02, 0.2]))
        if fault == "pauses":
            victim.send_signal(signal.SIGCONT)
        else:
            self.start(self.kill(victim))

    def run(self, megabytes: float) -> None:
        """Until the record has grown by that much, so that a busy machine checks as much as an idle one."""
        goal = self._recorded() + megabytes * 1e6
        while (recorded := self._recorded()) < goal:
            while self._recorded() < recorded + 100_000:
                assert all(worker.poll() is None for worker in self.workers), "a worker ended by itself"
                time.sleep(0.005)
            self.harass()

    def read_everything(self, database: Path, start: float | None = None) -> None:
        """For a restored copy, `start` is when its backup began."""
        assert self._spawn(database, "read", time.monotonic() if start is None else start).wait() == 0

    def check(self, database: Path, setting: str, has_failovers: bool = False) -> Counter[str]:
        self.read_everything(database)
        transactions, order = read_transactions(self.folder), order_of_commits(database)
        check(transactions, order, setting == "many", has_failovers)
        return self.counts + Counter(each.outcome for each in transactions) + Counter(commits=len(order))

    def _spawn(self, database: Path, verb: str, number: float) -> subprocess.Popen[bytes]:
        self.records += 1
        record = self.folder / f"{self.records}.calls"
        return subprocess.Popen([*WORKER, database, record, verb, str(number)], cwd=TESTS)

    def _recorded(self) -> int:
        return sum(path.stat().st_size for path in self.folder.glob("*.calls"))

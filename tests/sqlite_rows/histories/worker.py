"""One process of the crowd, which runs transactions until it is killed or its parent ends.

Usage: python -m histories.worker DATABASE create SETTING | RECORD work[-alone] SEED | RECORD read START
`read` records one transaction that reads everything, as if it had begun at the time START.
"""

import itertools
import os
import random
import sys
from dataclasses import dataclass
from pathlib import Path

from .application import (EVERYTHING, MAY_RUN_ALONE, SCHEMA, STATEMENTS, TRANSACTIONS, Kind, Program, migrate,
                          switch_setting, transact)
from .calls import Call, Connection
from .record import Recorder


@dataclass
class Mix:
    kinds: list[Kind]
    hot: int = 6  # how many keys get most of the traffic
    asks: float = 0.5  # how often it asks for a count of changes or a rowid
    alone: float = 0.05  # the share of BEGIN IMMEDIATE and EXCLUSIVE
    migrations: float = 0.01
    switches: float = 0  # of wharf_writers
    nests: float = 0  # how often a second connection of the thread runs a transaction between two calls


def mix_of(seed: int) -> Mix:
    """Three seeds in four leave most kinds out, so that the rest meet often."""
    draw, kinds = random.Random(seed), STATEMENTS + TRANSACTIONS
    if seed % 4 == 0:
        return Mix(kinds)
    return Mix(draw.sample(kinds, draw.randint(2, 8)), hot=draw.choice([1, 2, 6, 40]),
               asks=draw.choice([0, 0, 0.5, 1]), alone=draw.choice([0, 0.02, 0.3]),
               migrations=draw.choice([0, 0, 0.005]), switches=draw.choice([0, 0, 0, 0.01]),
               nests=draw.choice([0, 0, 0, 0.01]))


class Worker:
    def __init__(self, database: str, record: Path, seed: int, is_lone: bool) -> None:
        self.name, self.mix, self.draw = record.stem, mix_of(seed), random.Random(f"{seed} {record.stem}")
        self.outer = Recorder(connect(database), record)
        self.inner = Recorder(connect(database), record.with_suffix(".inner.calls"))
        self.numbers, self.is_lone = itertools.count(), is_lone

    def nest(self, outer: Program) -> None:
        """In a crowd the inner one could wait for a rival that waits for the outer one's writes."""
        if self.draw.random() < (0.3 if self.is_lone else 0 if outer.has_written else self.mix.nests):
            self.transact(self.inner)

    def transact(self, recorder: Recorder) -> None:
        draw, mix, token = self.draw, self.mix, f"<{self.name}.{next(self.numbers)}>"
        kind = migrate if draw.random() < mix.migrations else draw.choice(mix.kinds)
        kind = switch_setting if draw.random() < mix.switches else kind
        program = Program(recorder, draw, token, mix.hot, mix.asks)
        begin = draw.choice(["BEGIN"] * 7 + ["SAVEPOINT whole"])
        if draw.random() < mix.alone:
            begin = draw.choice(["BEGIN IMMEDIATE"] * 4 + ["BEGIN EXCLUSIVE"])
        elif kind in STATEMENTS and draw.random() < 0.7:
            begin = ""
        elif recorder is self.outer and kind not in MAY_RUN_ALONE:
            program.before_call = lambda: self.nest(program)
        recorder.begin(token, kind.__name__)
        transact(program, kind, begin)


def connect(database: str) -> Connection:
    return Connection(os.environ["LD_LIBRARY_PATH"].split(":")[0] + "/libsqlite3.so.0", database)


def read_everything(database: str, record: Path, start: float) -> None:
    recorder = Recorder(connect(database), record)
    recorder.begin(record.stem, "everything", start)
    for sql in "BEGIN", *EVERYTHING, "COMMIT":
        recorder.call(Call(sql, []))


def main(database: str, *words: str) -> None:
    if words[0] == "create":
        connect(database).script(f"PRAGMA wharf_writers = {words[1]}; {SCHEMA}")
    elif words[1] == "read":
        read_everything(database, Path(words[0]), float(words[2]))
    else:
        parent = os.getppid()
        worker = Worker(database, Path(words[0]), int(words[2]), words[1] == "work-alone")
        while os.getppid() == parent:
            worker.transact(worker.outer)


main(*sys.argv[1:])

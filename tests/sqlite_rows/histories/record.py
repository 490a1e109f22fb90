"""The record of a run: a file for each process, with a line for each call that it sends and each answer."""

import json
import math
import os
import time
from dataclasses import dataclass, field
from pathlib import Path

from .calls import BUSY, CONSTRAINT, ERROR, OK, Answer, Call, Connection


def is_result(code: int) -> bool:
    """Whether a serial run could give it too."""
    return code & 0xFF in (OK, ERROR, CONSTRAINT)


class Recorder:
    def __init__(self, db: Connection, path: Path) -> None:
        self.db = db
        self.file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)

    def begin(self, token: str, kind: str, start: float | None = None) -> None:
        self._note("begin", time.monotonic() if start is None else start, token, kind)

    def call(self, call: Call) -> Answer:
        self._note("send", time.monotonic(), *call)
        answer = self.db.call(call)
        self._note("get", time.monotonic(), self.db.message, *answer)
        return answer

    def _note(self, *fields: object) -> None:
        os.write(self.file, json.dumps(fields).encode() + b"\n")


@dataclass
class Exchange:
    call: Call
    sent: float
    answered: float = math.inf
    answer: Answer | None = None
    message: str = ""


@dataclass
class Transaction:
    token: str
    kind: str
    start: float
    exchanges: list[Exchange] = field(default_factory=list)

    @property
    def last(self) -> Exchange:
        return self.exchanges[-1]

    @property
    def asked_to_commit(self) -> bool:
        first = self.exchanges[0].call.sql
        return self.last.call.sql in ("COMMIT", "RELEASE whole") or not first.startswith(("BEGIN", "SAVEP"))

    @property
    def outcome(self) -> str:
        answer = self.last.answer
        if answer and answer.code & 0xFF == BUSY:
            return "refused"
        if answer and not is_result(answer.code):
            return "failed"
        if not answer:
            return "unanswered"
        return "acknowledged" if self.asked_to_commit and answer.code == OK else "given up"

    def __str__(self) -> str:
        lines = [f"{self.token} ({self.kind}, {self.outcome}):"]
        for each in self.exchanges:
            lines.append(f"  {each.sent:.6f} to {each.answered:.6f} {each.call.sql} {each.call.values} gave "
                         f"{each.answer} {each.message}"[:600])
        return "\n".join(lines)


def read_transactions(folder: Path) -> list[Transaction]:
    transactions: list[Transaction] = []
    for path in sorted(folder.glob("*.calls")):
        for line in path.read_text().split("\n")[:-1]:  # a kill may have cut the last one short
            what, moment, *fields = json.loads(line)
            if what == "begin":
                transactions.append(Transaction(fields[0], fields[1], moment))
            elif what == "send":
                transactions[-1].exchanges.append(Exchange(Call(*fields), moment))
            else:
                last = transactions[-1].last
                last.answered, last.message, last.answer = moment, fields[0], Answer(*fields[1:])
    return [each for each in transactions if each.exchanges]

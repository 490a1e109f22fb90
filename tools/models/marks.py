"""Two processes open, make pieces and close, and the closed mark in the header names a root.

A piece reuses the blocks of every root before the current one. So whenever the header says that the file is
whole without its log, which is when a kill or a power cut could leave it so, its root must be the last.
"""
from typing import NamedTuple

from explorer import Model, Steps, put


class Process(NamedTuple):
    at: str = "away"
    is_user: bool = False
    number: int = 0
    root: int = 0


class State(NamedTuple):
    processes: tuple[Process, ...] = (Process(), Process())
    closing: int = 0  # the shared counter
    closed: tuple[int, int] = (0, 0)  # the marks: a number and a root; a number
    in_use: int = 0
    root: int = 0


class Marks(Model):
    guards = {
        "mark the file in use before any piece": "closed file names an old root",
        "a closer stays a user while it makes pieces": "closed file names an old root",
        "read the root after finding no other user": "closed file names an old root",
        "take a number before looking for users": "closed file names an old root",
    }
    must_reach = ("marks it closed late",)

    def start(self) -> State:
        return State()

    def failure(self, state: State) -> str | None:
        number, root = state.closed
        return "closed file names an old root" if number >= state.in_use and root != state.root else None

    def steps(self, state: State) -> Steps:
        for index, process in enumerate(state.processes):
            for step, after, own in self.work(state, process, state.processes[1 - index]):
                yield f"{index} {step}", after._replace(processes=put(after.processes, index, own))
            yield f"kill {index}", state._replace(processes=put(state.processes, index, Process()))

    def work(self, state: State, own: Process, other: Process):
        rounds = 4 if self.deep else 2
        numbers_first = self.has("take a number before looking for users")
        match own.at:
            case "away":
                yield "joins", state, Process("joined", True)
            case "joined":
                yield "reads the number", state, Process("mark", True, state.closing + 1)
                yield "leaves", state, Process("left")
            case "mark":
                number = own.number if self.has("mark the file in use before any piece") else 0
                yield "marks it in use", state._replace(in_use=number), Process("work", True)
            case "work":
                if state.root < rounds:
                    yield "makes a piece", state._replace(root=state.root + 1), own
                if not self.has("a closer stays a user while it makes pieces"):
                    yield "leaves with work to do", state, Process("work")
                yield "leaves", state, Process("left")
            case "left":
                yield "goes on", state, Process("number" if numbers_first else "look", root=state.root)
            case "number" if state.closing < rounds:
                number = state.closing + 1
                yield "takes a number", state._replace(closing=number), own._replace(
                    at="look" if numbers_first else "read", number=number)
            case "look":
                alone = own._replace(at="read" if numbers_first else "number")
                yield "looks for users", state, Process() if other.is_user else alone
            case "read":
                root = state.root if self.has("read the root after finding no other user") else own.root
                yield "reads the root", state, own._replace(at="close", root=root)
            case "close":
                step = "marks it closed late" if own.number < state.closed[0] else "marks it closed"
                yield step, state._replace(closed=(own.number, own.root)), Process()

"""A reader follows one page's log entries while resets cut their links.

Entry n is the page's nth change. What a root stores is right as of its horizon (versions.py).
"""
from typing import NamedTuple

from explorer import Model, Steps


class Reader(NamedTuple):
    step: str = "idle"
    at: int = 0
    horizon: int = 0  # of the root that it read
    entry: int = 0
    found: int = 0


class State(NamedTuple):
    previous: tuple[int, ...] = ()  # each entry's link, or 0
    root: int = 0
    horizon: int = 0  # the shared word
    reader: Reader = Reader()


class Links(Model):
    guards = {
        "recheck the horizon after following links": "stale page served",
    }
    must_reach = ("starts over", "serves")

    def start(self) -> State:
        return State()

    def failure(self, state: State) -> str | None:
        own = state.reader
        return "stale page served" if own.step == "served" and own.horizon + own.found < own.at else None

    def steps(self, state: State) -> Steps:
        head = len(state.previous)
        if head < (6 if self.deep else 3):
            yield "commit", state._replace(previous=state.previous + (head if head > state.horizon else 0,))
        yield "root installed", state._replace(root=head)
        yield "horizon raised", state._replace(horizon=state.root)
        step, reader = self.read(state, state.reader)
        yield f"reader {step}", state._replace(reader=reader)

    def read(self, state: State, own: Reader) -> tuple[str, Reader]:
        match own.step:
            case "idle" | "served":
                return "takes a snapshot", Reader("root", len(state.previous))
            case "root":
                return "reads the root", Reader("index", own.at, state.root)
            case "index":
                return "reads the index", own._replace(step="links", entry=len(state.previous))
            case "links" if own.entry > own.horizon:
                return "reads an entry", own._replace(
                    entry=state.previous[own.entry - 1], found=own.found + (own.entry <= own.at))
        if state.horizon > own.horizon and self.has("recheck the horizon after following links"):
            return "starts over", Reader("root", own.at)
        return "serves", own._replace(step="served")

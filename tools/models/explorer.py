"""Visits every state of a model, breadth first, so that a failure comes with a shortest trace."""
from collections import deque
from dataclasses import dataclass
from typing import Any, Iterator, TypeVar

Steps = Iterator[tuple[str, Any]]
Item = TypeVar("Item")


class Model:
    """States are hashable values. A step is one atomic action, so anyone may pause between any two."""

    guards: dict[str, str] = {}  # each with the failure that its removal must cause
    must_reach: tuple[str, ...] = ()  # steps that the guarded model must take, or it proves too little

    def __init__(self, deep: bool, removed: str | None):
        self.deep = deep
        self.removed = removed

    def has(self, guard: str) -> bool:
        assert guard in self.guards, guard
        return guard != self.removed

    def start(self) -> Any:
        raise NotImplementedError

    def steps(self, state: Any) -> Steps:
        raise NotImplementedError

    def failure(self, state: Any) -> str | None:
        return None

    # From every state, steps that count as `unaided` must be able to lead to one that is `finished`.
    def finished(self, state: Any) -> bool:
        return True

    def unaided(self, step: str) -> bool:
        return False


@dataclass
class Outcome:
    states: int
    failure: str | None
    trace: list[str]


def put(items: tuple[Item, ...], index: int, item: Item) -> tuple[Item, ...]:
    return items[:index] + (item,) + items[index + 1:]


def first_stuck(finished: list[bool], sources: list[list[int]]) -> int | None:
    pending = [number for number, is_finished in enumerate(finished) if is_finished]
    able = set(pending)
    while pending:
        found = set(sources[pending.pop()]) - able
        able |= found
        pending += found
    return next((number for number in range(len(finished)) if number not in able), None)


def explore(model: Model) -> Outcome:
    queue = deque([model.start()])
    numbers = {queue[0]: 0}
    origins = [(0, "")]
    unaided_sources: list[list[int]] = [[]]
    finished: list[bool] = []
    taken = set()

    def failed(failure: str, number: int) -> Outcome:
        trace: list[str] = []
        while number != 0:
            number, step = origins[number]
            trace.insert(0, step)
        return Outcome(len(numbers), failure, trace)

    while queue:
        state, number = queue.popleft(), len(finished)
        if failure := model.failure(state):
            return failed(failure, number)
        finished.append(model.finished(state))
        for step, after in model.steps(state):
            taken.add(step)
            after_number = numbers.setdefault(after, len(origins))
            if after_number == len(origins):
                origins.append((number, step))
                unaided_sources.append([])
                queue.append(after)
            if model.unaided(step):
                unaided_sources[after_number].append(number)

    if (stuck := first_stuck(finished, unaided_sources)) is not None:
        return failed("stuck", stuck)
    for wanted in model.must_reach:
        if not any(wanted in step for step in taken):
            return failed(f"never reached: {wanted}", 0)
    return Outcome(len(numbers), None, [])

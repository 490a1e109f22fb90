"""Sweeps, merges and rewrites in pieces, beside snapshots that pin no root and no log.

There are two groups of one page, and a page has two words. Commit n stores n in one word, and a snapshot at
n sees commits 1 to n. The fence of pieces.py puts pieces in one order, so one checkpointer stands for all;
it may be replaced anywhere. A reader without write access registers by a lock instead of a slot, in the same
steps. One that cannot register at all may be refused, but never misled.
"""
from functools import cache
from typing import NamedTuple

from explorer import Model, Steps, put

COMMITS = ((0, 0), (1, 0), (0, 1), (0, 0))  # page and word
GROUPS = 2
Words = tuple[int, ...]  # a page, or a delta with 0 for each unchanged word. Its stamp is its highest word
Bundle = tuple[Words, ...]  # oldest first


class Line(NamedTuple):
    image: Words = (0, 0)
    bundles: tuple[Bundle, ...] = ()  # oldest first
    past: tuple[Words, ...] = ()  # states from before the image, oldest first


class Root(NamedTuple):
    horizon: int = 0
    target: int = 0
    cursor: int = 0  # groups below it are as of the target
    expired_below: int = 0
    lines: tuple[Line, ...] = (Line(),) * GROUPS

    def floor(self, page: int) -> int:
        return self.target if page < self.cursor else self.horizon


class Snapshot(NamedTuple):
    step: str = "idle"
    at: int = 0


class State(NamedTuple):
    snapshots: tuple[Snapshot, ...]
    head: int = 0
    root: Root = Root()
    target: int = 0  # the shared word
    sweep_to: int | None = None  # the checkpointer's own
    seen: frozenset[int] | None = None


def overlay(words: Words, deltas) -> Words:
    for delta in deltas:
        words = tuple(new or old for new, old in zip(delta, words))
    return words


def logged(page: int, after: int, at: int) -> Bundle:
    return tuple(put((0, 0), COMMITS[number - 1][1], number)
                 for number in range(after + 1, at + 1) if COMMITS[number - 1][0] == page)


def join(deltas: Bundle, seen: frozenset[int]) -> Bundle:
    """Makes one delta of each series that no snapshot falls within."""
    joined: Bundle = ()
    for delta in deltas:
        if joined and not any(max(joined[-1]) <= at < max(delta) for at in seen):
            joined = joined[:-1] + (overlay(joined[-1], [delta]),)
        else:
            joined += (delta,)
    return joined


@cache
def outcome(root: Root, at: int, trusts_old_versions: bool) -> str:
    for page, line in enumerate(root.lines):
        deltas = sum(line.bundles, ())
        wanted = tuple(delta for delta in deltas if max(delta) <= at)
        states = [words for words in line.past + (line.image,) if max(words) <= at]
        if not states or ((wanted != deltas or states[-1] != line.image) and not trusts_old_versions):
            return "refused"
        built = overlay(states[-1], wanted + logged(page, root.floor(page), at))
        if built != overlay((0, 0), logged(page, 0, at)):
            return "wrong"
    return "right"


class Versions(Model):
    guards = {
        "recheck the target after registering": "snapshot lost",
        "raise the target before scanning snapshots": "snapshot lost",
        "a sweep keeps what snapshots see": "snapshot lost",
        "a merge keeps what snapshots see": "snapshot lost",
        "a rewrite keeps what snapshots see in a past": "snapshot lost",
        "a past stays while a snapshot is older than its image": "snapshot lost",
        "the root says which snapshots have expired": "snapshot lost",
        "a successor finishes the root's target": "commit lost",
        "the horizon waits for every group": "commit lost",
        "an unregistered reader takes only the newest version": "wrong page served",
    }
    must_reach = ("merges", "rewrites", "drops a past", "expires", "rechecks", "is too late")

    def start(self) -> State:
        return State((Snapshot(),) * (2 if self.deep else 1))

    def failure(self, state: State) -> str | None:
        root = state.root
        if outcome(root, state.head, False) != "right":
            return "commit lost"
        for step, at in state.snapshots:
            if step == "open" and at >= root.expired_below and outcome(root, at, True) != "right":
                return "snapshot lost"
        trusts = not self.has("an unregistered reader takes only the newest version")
        misled = any(outcome(root, at, trusts) == "wrong" for at in range(state.head))
        return "wrong page served" if misled else None

    def steps(self, state: State) -> Steps:
        if state.head < (4 if self.deep else 3):
            yield "commit", state._replace(head=state.head + 1)
        yield from self.checkpoint(state)
        for index, snapshot in enumerate(state.snapshots):
            step, after = self.advance(state, snapshot)
            yield f"snapshot {index} {step}", state._replace(snapshots=put(state.snapshots, index, after))

    def advance(self, state: State, own: Snapshot) -> tuple[str, Snapshot]:
        match own.step:
            case "idle":
                return "picks a position", Snapshot("picked", state.head)
            case "picked":
                return "registers", Snapshot("registered", own.at)
            case "registered" if state.target > own.at and self.has("recheck the target after registering"):
                return "is too late", Snapshot()
            case "registered":
                return "rechecks", Snapshot("open", own.at)
        return "ends", Snapshot()

    def checkpoint(self, state: State) -> Steps:
        root, target = state.root, state.sweep_to
        idle = state._replace(sweep_to=None, seen=None)
        yield "checkpointer is replaced", idle
        if target is None:
            resumes = root.cursor > 0 and self.has("a successor finishes the root's target")
            target = root.target if resumes else state.head
            raised = target if self.has("raise the target before scanning snapshots") else 0
            yield "begins", state._replace(sweep_to=target, target=max(state.target, raised))
        elif state.seen is None:
            seen = frozenset(at for step, at in state.snapshots
                             if step in ("registered", "open") and root.expired_below <= at < target)
            yield "scans snapshots", state._replace(seen=seen)
        else:
            cursor = (root.cursor + 1) % GROUPS
            horizon = root.horizon if cursor and self.has("the horizon waits for every group") else target
            for step, line in self.next_lines(root, target, state.seen):
                expires = step == "expires" and self.has("the root says which snapshots have expired")
                after = Root(horizon, target, cursor, target if expires else root.expired_below,
                             put(root.lines, root.cursor, line))
                yield step, idle._replace(root=after, target=max(state.target, target))

    def next_lines(self, root: Root, target: int, seen: frozenset[int]):
        image, bundles, past = root.lines[root.cursor]
        nobody: frozenset[int] = frozenset()

        def seen_if(guard: str) -> frozenset[int]:
            return seen if self.has(guard) else nobody

        def line(kept: tuple[Bundle, ...], added: Bundle) -> Line:
            return Line(image, kept + (added,) if added else kept, past)

        fresh = join(logged(root.cursor, root.horizon, target), seen_if("a sweep keeps what snapshots see"))
        yield "sweeps", line(bundles, fresh)
        watchers = seen_if("a past stays while a snapshot is older than its image")
        if past and all(at >= max(image) for at in watchers):
            yield "drops a past", line(bundles, fresh)._replace(past=())
        for kept in range(len(bundles)):
            merged = join(sum(bundles[kept:], ()) + fresh, seen_if("a merge keeps what snapshots see"))
            yield "merges", line(bundles[:kept], merged)
        states = past + (image,)
        for delta in sum(bundles, ()) + fresh:
            states += (overlay(states[-1], [delta]),)
        watchers = seen_if("a rewrite keeps what snapshots see in a past")
        older = tuple(old for old, new in zip(states, states[1:])
                      if any(max(old) <= at < max(new) for at in watchers))
        yield "rewrites", Line(states[-1], (), older)
        if seen:
            yield "expires", Line(states[-1])

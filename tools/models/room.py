"""The disk fills at any moment, and checkpoints must still be able to empty the log.

Space is counted in units of one group's image, so this says nothing of whether free blocks are adjacent.
"""
from typing import NamedTuple

from explorer import Model, Steps, put


class Group(NamedTuple):
    image: int = 0
    bundles: int = 0
    has_old_versions: bool = False
    changed: bool = True  # in the log


class State(NamedTuple):
    allocated: int
    groups: tuple[Group, ...] = ()
    disk_full: bool = False
    announced: int = 0  # by a paused checkpointer

    def free(self) -> int:
        return self.allocated - sum(group.image + group.bundles for group in self.groups)


class Room(Model):
    guards = {
        "a commit that adds pages allocates first": "stuck",
        "a piece from the reserve frees as much": "stuck",
        "the reserve has room for a paused write": "stuck",
        "snapshots give way": "stuck",
        "rewrite groups that the log has not changed": "stuck",
    }
    must_reach = ("no_space", "from the reserve")

    def __init__(self, deep: bool, removed: str | None):
        super().__init__(deep, removed)
        self.reserve = 2 if self.has("the reserve has room for a paused write") else 1
        self.groups_max = 3 if deep else 2

    def start(self) -> State:
        return State(self.reserve)

    def finished(self, state: State) -> bool:
        return not any(group.changed for group in state.groups)

    def unaided(self, step: str) -> bool:
        return step.startswith("piece")

    def steps(self, state: State) -> Steps:
        yield "the disk fills", state._replace(disk_full=True)
        yield "a checkpointer pauses or wakes", state._replace(announced=1 - state.announced)
        if not state.disk_full and state.allocated < 2 * self.groups_max + self.reserve:
            yield "piece grows the file", state._replace(allocated=state.allocated + 1)
        if len(state.groups) < self.groups_max:
            fits = state.allocated > len(state.groups) + self.reserve
            if fits or not self.has("a commit that adds pages allocates first"):
                yield "commit adds a group", state._replace(groups=state.groups + (Group(),))
            else:
                yield "commit gets no_space", state
        for index, group in enumerate(state.groups):
            yield "commit", state._replace(groups=put(state.groups, index, group._replace(changed=True)))
            for step, written, after in self.pieces(group):
                done = state._replace(groups=put(state.groups, index, after))
                if written > state.free() - state.announced:
                    continue
                if written <= state.free() - self.reserve:
                    yield step, done
                elif done.free() >= state.free() or not self.has("a piece from the reserve frees as much"):
                    yield step + " from the reserve", done

    def pieces(self, group: Group):
        if group.changed and group.bundles < 2:
            for old in (group.has_old_versions, True):
                yield "piece adds a bundle", 1, Group(group.image, group.bundles + 1, old, False)
        if group.changed or self.has("rewrite groups that the log has not changed"):
            if group.has_old_versions:
                yield "piece rewrites, keeping old versions", 2, Group(1, 1, True, False)
            if not group.has_old_versions or self.has("snapshots give way"):
                yield "piece rewrites", 1, Group(1, 0, False, False)

"""Two checkpointers write, punch, grow and truncate one file, and publish roots through the log.

Either may be paused or killed anywhere, and the power may fail anywhere. A root names one block for each
group, with the content that it expects there. Checkpoints, merges and compaction all make such pieces.
"""
from itertools import product
from typing import NamedTuple

from explorer import Model, Steps, put

EMPTY = "zeros"


class Root(NamedTuple):
    serial: int
    parts: tuple[tuple[int, str], ...]

    def end(self) -> int:
        return max(block for block, _ in self.parts) + 1


class Checkpointer(NamedTuple):
    at: str = "idle"
    root: Root = Root(0, ())
    avoided: tuple[int, ...] = ()
    job: str = ""
    target: tuple[int, ...] = ()
    announced: tuple[int, ...] = ()
    head_unmoved: bool = False


class State(NamedTuple):
    cache: tuple[str, ...]
    disk: tuple[str, ...]
    roots: tuple[Root, ...]  # the durable one, then those that are only ordered
    fence: int | None = None  # who raised the counter last
    checkpointers: tuple[Checkpointer, ...] = (Checkpointer(), Checkpointer())


def move_head(state: State) -> State:
    return state._replace(checkpointers=tuple(c._replace(head_unmoved=False) for c in state.checkpointers))


def cut(cache: tuple[str, ...], length: int) -> tuple[str, ...]:
    return cache[:length] + (EMPTY,) * (len(cache) - length)


class Pieces(Model):
    guards = {
        "announce a write": "live block lost",
        "announce a punch": "live block lost",
        "announce a truncate": "live block lost",
        "a truncate announces all beyond it": "live block lost",
        "recheck the fence after announcing": "live block lost",
        "scan announcements after taking the fence": "live block lost",
        "check the fence before the reset": "live block lost",
        "a takeover moves the head": "live block lost",
        "sync before the reset": "live block lost",
        "build only on a durable root": "live block lost",
        "grow by allocating, not by setting the length": "live block lost",
        "take the fence from a live holder": "stuck",
    }
    must_reach = ("late write", "late punch", "late truncate", "late grow", "loses the head", "power cut")

    def __init__(self, deep: bool, removed: str | None):
        super().__init__(deep, removed)
        self.groups, self.pieces = (2, 3) if deep else (1, 2)
        self.blocks = self.groups + 2  # one to write, and one for a paused rival

    def start(self) -> State:
        parts = tuple((group, f"old {group}") for group in range(self.groups))
        file = tuple(content for _, content in parts) + (EMPTY,) * 2
        return State(file, file, (Root(0, parts),))

    def failure(self, state: State) -> str | None:
        intact = all(state.cache[block] == content for block, content in state.roots[-1].parts)
        return None if intact else "live block lost"

    # The first checkpointer must get through alone, unless the second is about to shorten the file.
    def finished(self, state: State) -> bool:
        return state.roots[-1].serial == self.pieces or state.checkpointers[1].job == "truncate"

    def unaided(self, step: str) -> bool:
        return step.startswith(("0", "flush"))

    def steps(self, state: State) -> Steps:
        return ((step, self.without_garbage(after)) for step, after in self.all_steps(state))

    # States that differ only in bytes that no root can come to name are one state.
    def without_garbage(self, state: State) -> State:
        wanted = {part for root in state.roots for part in root.parts}
        wanted |= {(own.target[0], self.content(index, own))
                   for index, own in enumerate(state.checkpointers) if own.job == "write"}
        cache, disk = (tuple(part[1] if part in wanted else EMPTY for part in enumerate(file))
                       for file in (state.cache, state.disk))
        return State(cache, disk, state.roots, state.fence, state.checkpointers)

    def all_steps(self, state: State) -> Steps:
        for index, checkpointer in enumerate(state.checkpointers):
            for step, after, own in self.work(state, index, checkpointer):
                yield f"{index} {step}", after._replace(checkpointers=put(after.checkpointers, index, own))
            fence = None if state.fence == index else state.fence
            yield f"kill {index}", state._replace(
                fence=fence, checkpointers=put(state.checkpointers, index, Checkpointer()))
        yield "flush", state._replace(roots=state.roots[-1:])
        for file in product(*(sorted({*pair}) for pair in zip(state.cache, state.disk))):
            for root in state.roots:
                yield "power cut", State(file, file, (root,))

    def work(self, state: State, index: int, own: Checkpointer):
        rival = state.checkpointers[1 - index]
        holds = state.fence == index
        match own.at:
            case "idle":
                if state.fence in (None, index) or self.has("take the fence from a live holder"):
                    early = () if self.has("scan announcements after taking the fence") else rival.announced
                    yield "takes the fence", state._replace(fence=index), Checkpointer("bump", avoided=early)
            case "bump":
                after = move_head(state) if self.has("a takeover moves the head") else state
                yield "moves the head", after, own._replace(at="load")
            case "load":
                if len(state.roots) == 1 or not self.has("build only on a durable root"):
                    yield "loads the root", state, own._replace(at="scan", root=state.roots[-1])
            case "scan":
                scans = self.has("scan announcements after taking the fence")
                avoided = rival.announced if scans else own.avoided
                yield "scans", state, own._replace(at="plan", avoided=avoided)
            case "plan":
                yield "gives up", state, Checkpointer()
                for job, target, announced in self.jobs(index, own):
                    yield f"announces a {job} of {target}", state, Checkpointer(
                        "recheck", own.root, job=job, target=target, announced=announced)
            case "recheck":
                if not holds and self.has("recheck the fence after announcing"):
                    yield "is displaced", state, Checkpointer()
                else:
                    grows = own.job == "write" and own.target[0] >= own.root.end()
                    yield "rechecks", state, own._replace(at="grow" if grows else own.job)
            case "grow" | "write" | "punch" | "truncate":
                cache, own_after = self.change_file(state.cache, index, own)
                yield ("" if holds else "late ") + own.at, state._replace(cache=cache), own_after
            case "withdraw":
                more = own.job == "write"
                yield "withdraws", state, own._replace(at="sync", announced=()) if more else Checkpointer()
            case "sync":
                disk = state.cache if self.has("sync before the reset") else state.disk
                yield "syncs", state._replace(disk=disk), own._replace(at="head")
            case "head":
                yield "reads the head", state, own._replace(at="check", head_unmoved=True)
            case "check":
                goes_on = holds or not self.has("check the fence before the reset")
                yield "checks the fence", state, own._replace(at="reset") if goes_on else Checkpointer()
            case "reset" if not own.head_unmoved:
                yield "loses the head", state, own._replace(at="head")
            case "reset":
                part = (own.target[0], self.content(index, own))
                root = Root(own.root.serial + 1, put(own.root.parts, own.root.serial % self.groups, part))
                yield "resets", move_head(state)._replace(roots=state.roots + (root,)), Checkpointer("load")

    def jobs(self, index: int, own: Checkpointer):
        used = [block for block, _ in own.root.parts]
        free = [block for block in range(self.blocks) if block not in used]
        for block in free:
            if block not in own.avoided and own.root.serial < self.pieces:
                yield "write", (block,), (block,) if self.has("announce a write") else ()
            if index == 1:
                yield "punch", (block,), (block,) if self.has("announce a punch") else ()
        if index == 1 and (tail := tuple(range(own.root.end(), self.blocks))):
            announced = tail if self.has("a truncate announces all beyond it") else tail[:1]
            yield "truncate", tail, announced if self.has("announce a truncate") else ()

    def change_file(self, cache: tuple[str, ...], index: int, own: Checkpointer):
        block = own.target[0]
        if own.at == "grow":
            harmless = self.has("grow by allocating, not by setting the length")
            return cache if harmless else cut(cache, block + 1), own._replace(at="write")
        content = self.content(index, own) if own.at == "write" else EMPTY
        after = cut(cache, block) if own.at == "truncate" else put(cache, block, content)
        return after, own._replace(at="withdraw")

    @staticmethod
    def content(index: int, own: Checkpointer) -> str:
        return f"piece {own.root.serial + 1} by {index}"

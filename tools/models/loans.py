"""A committer writes large values into blocks that the root has lent it, and logs only where they are.

The borrower may be paused or killed anywhere, and the power may fail anywhere. Pieces are single steps
(pieces.py shows why they may be), and may scribble on any free block.
"""
from itertools import product
from typing import NamedTuple

from explorer import Model, Steps, put


class Root(NamedTuple):
    loan: tuple[int, ...]
    ended_at: int | None = None
    horizon: int = 0
    adopted: int | None = None  # the block of the value, as of the horizon
    free: tuple[int, ...] = ()


class State(NamedTuple):
    cache: tuple[str, ...]
    disk: tuple[str, ...]
    root: Root
    log: tuple[int, ...] = ()  # each commit overwrites one value, and names a block
    durable: int = 0
    borrower: str = "write"
    seen_gone: bool = False  # the checkpointer's own
    seen_head: int | None = None


class Loans(Model):
    guards = {
        "sync the value before ordering it": "value lost",
        "end a loan only once its borrower has gone": "value lost",
        "read the head after seeing that": "value lost",
        "the horizon must pass that head": "value lost",
        "take adopted blocks out of the loan": "value lost",
    }
    must_reach = ("frees the loan", "power cut", "scribbles")

    def start(self) -> State:
        file = ("zeros",) * (4 if self.deep else 2)
        return State(file, file, Root(tuple(range(len(file)))))

    def failure(self, state: State) -> str | None:
        return "value lost" if state.log and state.cache[state.log[-1]] != "value" else None

    # No block stays lent for ever to one who has gone.
    def finished(self, state: State) -> bool:
        return state.borrower != "gone" or not state.root.loan

    def unaided(self, step: str) -> bool:
        return step.startswith("checkpointer")

    def steps(self, state: State) -> Steps:
        yield from self.borrow(state)
        yield from self.checkpoint(state)
        yield "flush", state._replace(durable=len(state.log))
        for file in product(*(sorted({*pair}) for pair in zip(state.cache, state.disk))):
            for kept in range(state.durable, len(state.log) + 1):
                yield "power cut", State(file, file, state.root, state.log[:kept], kept, "gone")

    def borrow(self, state: State) -> Steps:
        block = len(state.log)
        yield "borrower dies or gives back", state._replace(borrower="gone")
        if state.borrower == "write" and block < len(state.cache):
            yield "borrower writes", state._replace(borrower="sync", cache=put(state.cache, block, "value"))
        elif state.borrower == "sync":
            disk = state.cache if self.has("sync the value before ordering it") else state.disk
            yield "borrower syncs", state._replace(borrower="order", disk=disk)
        elif state.borrower == "order":
            yield "borrower commits", state._replace(borrower="write", log=state.log + (block,))

    def checkpoint(self, state: State) -> Steps:
        root, head = state.root, len(state.log)

        def publish(after: Root) -> State:  # a durable reset makes the commits before it durable
            return state._replace(root=after, durable=head)

        if state.borrower == "gone" or not self.has("end a loan only once its borrower has gone"):
            yield "checkpointer sees the borrower gone", state._replace(seen_gone=True)
        if state.seen_gone or not self.has("read the head after seeing that"):
            yield "checkpointer reads the head", state._replace(seen_head=head)
        if state.seen_gone and state.seen_head is not None:
            yield "checkpointer ends the loan", publish(root._replace(ended_at=state.seen_head))
        if root.ended_at is not None and root.loan:
            if root.horizon >= root.ended_at or not self.has("the horizon must pass that head"):
                freed = root._replace(loan=(), free=root.free + root.loan)
                yield "checkpointer frees the loan", publish(freed)
        for target in range(root.horizon + 1, head + 1):
            block = state.log[target - 1]
            cuts = self.has("take adopted blocks out of the loan")
            loan = tuple(lent for lent in root.loan if lent != block or not cuts)
            free = root.free + (() if root.adopted is None else (root.adopted,))
            yield "checkpointer adopts", publish(Root(loan, root.ended_at, target, block, free))
        for block in root.free:
            yield "checkpointer scribbles", state._replace(cache=put(state.cache, block, "other"))

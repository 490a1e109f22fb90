"""Follows the work that a body or a `with` block hands to other threads. See ../started_work.h."""

import contextlib
import contextvars
import functools
import importlib
import threading
import time
from collections.abc import Callable
from types import MethodType
from typing import Any, NamedTuple

from wharf._loose_ends import refuse
from wharf._reach import Searches
from wharf._started_work import tokens

# A thread may signal that it is done a moment before it ends.
_PATIENCE_SECONDS = 1.0


class Handover(NamedTuple):
    parts: list[object]  # what it runs, with its arguments
    succeeds_within: Callable[[float], bool]
    is_settled: Callable[[], bool]  # the body could know how it has ended
    context: contextvars.Context  # of whoever handed it over


Handovers = dict[object, Handover]  # by thread or future


def watch_threads(watched: Callable[[], list[Handovers]]) -> None:
    """`watched` gives the handovers of each transaction whose body or block is running here."""
    start = threading.Thread.start

    @functools.wraps(start)
    def start_watched(thread: threading.Thread) -> None:
        if thread.ident is None and (owners := watched()):
            _follow_thread(thread, owners)
        start(thread)

    threading.Thread.start = start_watched  # type: ignore[method-assign,assignment]


def _follow_thread(thread: threading.Thread, owners: list[Handovers]) -> None:
    """One that fails stays listed, since `join` does not tell the body of that."""
    run, inherited, has_succeeded = thread.run, tokens.get(), threading.Event()

    def run_watched(_: threading.Thread) -> None:
        vars(thread).pop("run", None)
        tokens.set(inherited)
        try:
            run()
        except SystemExit as leaving:
            if leaving.code not in (None, 0):
                raise
        has_succeeded.set()
        _forget(thread, owners)

    def succeeds_within(seconds: float) -> bool:
        if thread.is_alive():
            thread.join(seconds)
        return has_succeeded.is_set()

    parts = [run, thread, *vars(thread).values()]
    for handovers in owners:
        handovers[thread] = Handover(parts, succeeds_within, has_succeeded.is_set, contextvars.copy_context())
    vars(thread)["run"] = MethodType(run_watched, thread)  # libraries that wrap it too expect a method


def watch_pools(watched: Callable[[], list[Handovers]]) -> None:
    """No pool can be had once the program has confined itself, or Python has begun to exit."""
    with contextlib.suppress(ImportError, RuntimeError):
        pools: Any = importlib.import_module("concurrent.futures.thread")

        # A program may have kept a pool's `submit` from before now, but that finds this class by its name.
        class WatchedItem(pools._WorkItem):
            def __init__(self, future: Any, *parts: object) -> None:
                super().__init__(future, *parts)
                self.wharf_tokens = tokens.get(())
                if owners := watched():
                    _follow_future(future, list(parts), owners)

            def run(self, *arguments: object) -> None:
                tokens.set(self.wharf_tokens)
                try:
                    super().run(*arguments)
                finally:
                    tokens.set(())
                    del self  # or a failure's traceback would keep its own future, and so the job's variables

        pools._WorkItem = WatchedItem


def _follow_future(future: Any, parts: list[object], owners: list[Handovers]) -> None:
    """Until it is done, after which the body can ask it for its failure."""
    from concurrent import futures

    def succeeds_within(seconds: float) -> bool:
        with contextlib.suppress(futures.CancelledError, futures.TimeoutError):
            return future.exception(seconds) is None
        return False

    for handovers in owners:
        handovers[future] = Handover(parts, succeeds_within, future.done, contextvars.copy_context())
    future.add_done_callback(lambda _: _forget(future, owners))


def _forget(work: object, owners: list[Handovers]) -> None:
    for handovers in owners:
        handovers.pop(work, None)


def refuse_unfinished(handovers: Handovers, txn: object) -> None:
    deadline, searches = time.monotonic() + _PATIENCE_SECONDS, Searches(txn)
    while left := handovers.copy():  # those that are awaited may start others
        for work in left:
            handovers.pop(work, None)
        for work, handover in [(work, each) for work, each in left.items() if not each.is_settled()]:
            is_part = searches.would_find(handover.parts, handover.context)
            if is_part and not handover.succeeds_within(max(0.0, deadline - time.monotonic())):
                refuse(work)

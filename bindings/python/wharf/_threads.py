"""Follows the work that a body or a `with` block hands to other threads. See ../started_work.h."""

import contextlib
import contextvars
import functools
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from wharf._loose_ends import refuse
from wharf._reach import would_find
from wharf._started_work import tokens

# A thread may signal that it is done a moment before it ends.
_PATIENCE_SECONDS = 1.0


class Handover(NamedTuple):
    parts: list[object]  # what it runs, with its arguments
    succeeds_within: Callable[[float], bool]
    is_settled: Callable[[], bool]  # the body could know how it has ended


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

    def run_watched() -> None:
        del vars(thread)["run"]
        tokens.set(inherited)
        run()
        has_succeeded.set()
        _forget(thread, owners)

    def succeeds_within(seconds: float) -> bool:
        if thread.is_alive():
            thread.join(seconds)
        return has_succeeded.is_set()

    for handovers in owners:
        handovers[thread] = Handover([run, *vars(thread).values()], succeeds_within, has_succeeded.is_set)
    vars(thread)["run"] = run_watched


def watch_pools(watched: Callable[[], list[Handovers]]) -> None:
    """No pool can be had once the program has confined itself, or Python has begun to exit."""
    with contextlib.suppress(ImportError, RuntimeError):
        from concurrent.futures import ThreadPoolExecutor

        submit = ThreadPoolExecutor.submit

        @functools.wraps(submit)
        def submit_watched(pool: ThreadPoolExecutor, /, *arguments: Any, **keywords: Any) -> Any:
            future = submit(pool, *arguments, **keywords)
            if owners := watched():
                _follow_future(future, [*arguments, keywords], owners)
            return future

        ThreadPoolExecutor.submit = submit_watched  # type: ignore[method-assign,assignment]


def _follow_future(future: Any, parts: list[object], owners: list[Handovers]) -> None:
    """Until it is done, after which the body can ask it for its failure."""
    from concurrent import futures

    def succeeds_within(seconds: float) -> bool:
        with contextlib.suppress(futures.CancelledError, futures.TimeoutError):
            return future.exception(seconds) is None
        return False

    for handovers in owners:
        handovers[future] = Handover(parts, succeeds_within, future.done)
    future.add_done_callback(lambda _: _forget(future, owners))


def _forget(work: object, owners: list[Handovers]) -> None:
    for handovers in owners:
        handovers.pop(work, None)


def refuse_unfinished(handovers: Handovers, txn: object) -> None:
    deadline = time.monotonic() + _PATIENCE_SECONDS
    while left := handovers.copy():  # those that are awaited may start others
        for work in left:
            handovers.pop(work, None)
        for work, handover in [(work, each) for work, each in left.items() if not each.is_settled()]:
            is_part = would_find(handover.parts, txn, contextvars.copy_context())
            if is_part and not handover.succeeds_within(max(0.0, deadline - time.monotonic())):
                refuse(work)

"""Wharf for asyncio. No call blocks the loop for a flush or for another process, and each can be cancelled.

    async with await wharf.aio.open("yard.db") as db:
        boxes = await db.table("boxes")
        await db.update(lambda txn: txn.put(boxes, b"k", b"v"))
"""

import asyncio
import contextlib
import contextvars
import dataclasses
import os
import sys
import threading
import time
import weakref
from collections.abc import AsyncGenerator, Callable, Collection, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any, Literal, TypeVar

import wharf
from wharf._wharf import _heed_stop_request

_T = TypeVar("_T")
_Bytes = bytes | bytearray | memoryview
Change = tuple[Literal["certain", "possible"], int]

_NESTING_MAX = 16  # of wait_for and task groups, each of which passes a cancellation on a turn later
_FADING = 0.99  # of a cost that is not being measured, so that it is tried again
# How long all reads together may hold up the loop for one cancelled commit.
_STOP_SECONDS_MAX = 2  # until it notices that it is to stop
_FLUSH_SECONDS_MAX = 1


async def open(path: str | bytes | os.PathLike[str] | os.PathLike[bytes], **options: Any) -> "Database":
    """Open a database for the running loop, with the options of wharf.open."""
    stop_request: list[None] = []

    def open_and_settle() -> wharf.Database:
        _heed_stop_request(stop_request)
        try:
            blocking = wharf.open(path, **options)
            blocking._settle()
            return blocking
        finally:
            _heed_stop_request(None)

    try:
        return Database(await asyncio.to_thread(open_and_settle))
    except asyncio.CancelledError:
        stop_request.append(None)
        raise


def _frozen(argument: Any) -> Any:
    """A coroutine begins after its call, when the caller may have changed the argument."""
    if isinstance(argument, list):
        return tuple(argument)
    return bytes(argument) if isinstance(argument, bytearray | memoryview) else argument


@dataclasses.dataclass
class _Commit:
    """What the loop and the handle's thread share about one."""

    queued_at: float = dataclasses.field(default_factory=time.monotonic)
    is_past_body: bool = False
    first_read_at: float | None = None  # of those since it was cancelled
    stop_request: list[None] = dataclasses.field(default_factory=list)


class _Outcome(asyncio.Future[Any]):
    """What a task awaits for its commit. Cancelling the task cancels this at once, though the task itself
    hears only in a later turn of the loop."""

    on_cancel: Callable[[], None] | None = None

    def cancel(self, msg: Any = None) -> bool:
        was_pending = super().cancel(msg)
        if was_pending and self.on_cancel is not None:
            self.on_cancel()
        return was_pending


def _tasks_of(loop: asyncio.AbstractEventLoop) -> Collection[asyncio.Task[Any]]:
    """For another thread. Before Python 3.14, all_tasks starts again whenever the loop makes a task."""
    if sys.version_info >= (3, 14):
        return asyncio.all_tasks(loop)
    every = getattr(asyncio.tasks, "_scheduled_tasks" if sys.version_info >= (3, 12) else "_all_tasks")
    tasks = (reference() for reference in list(every.data))
    return [task for task in tasks if task is not None and not task.done() and task.get_loop() is loop]


class Database:
    """A handle for the loop that opened it, from `open`.

    One thread of its own orders its commits, in the order of the calls. It does not wait for their flushes,
    so they share them.
    """

    def __init__(self, blocking: wharf.Database) -> None:
        self.blocking = blocking
        """The same database, for wharf.Records, and for long work through asyncio.to_thread."""
        self._loop = asyncio.get_running_loop()
        self._notifier = wharf.Notifier(blocking)
        self._writer = ThreadPoolExecutor(1, "wharf")
        # This starts the thread. If a commit failed to start it, that commit would still run later.
        self._writer.submit(lambda: None)
        self._timed_out = float("-inf"), ""  # when the last commit that did so began, and its message
        self._in_doubt: dict[Future[tuple[Any, int]], _Commit] = {}  # cancelled, but perhaps too late
        self._asked: dict[int, Future[tuple[Any, int]]] = {}  # the notifier's waits for cancelled commits
        self._asking = threading.Lock()
        self._look_seconds = 0.0  # what a look at all tasks costs
        self._turns_seconds = 0.01  # and a wait for the loop's turns
        self._waits: dict[int, asyncio.Future[Change]] = {}
        self._commits: dict[asyncio.Future[None], asyncio.Task[Any] | None] = {}
        self._feeds: weakref.WeakSet[wharf.Feed] = weakref.WeakSet()
        self._closing: asyncio.Task[None] | None = None
        self._loop.add_reader(self._notifier.fileno(), self._take_events)

    def snapshot(self) -> wharf.Snapshot:
        """An unchanging view that holds every commit which has been awaited."""
        self._settle_doubts()
        return self.blocking.snapshot()

    def begin(self) -> wharf.Transaction:
        """A transaction that may span awaits. Pass it to `commit`, and run it again on ConflictError."""
        self._settle_doubts()
        return self.blocking.begin_durable().__enter__()  # which watches the work that this task starts

    async def table(self, name: str) -> wharf.Table:
        """The table of that name, created if there is none and the handle can write."""
        self._check_usable()
        return await asyncio.to_thread(self.blocking.table, name)

    async def update(self, body: Callable[[wharf.Transaction], _T]) -> _T:
        """Run body(txn) on the handle's thread and commit, again on each conflict. Returns what body did.

        If it is cancelled before the body has ended, nothing is committed. After that it may commit,
        and the next snapshot shows whether it has.
        """
        failure: Exception | None = None

        # What the body raises may rest on commits that are not durable yet, so it too waits for the ticket.
        def attempt(is_cancelled: Callable[[], bool], txn: wharf.Transaction) -> Any:
            nonlocal failure
            failure = result = None
            try:
                result = body(txn)
            except Exception as raised:
                failure = raised
            if failure is not None or is_cancelled():
                txn.rollback()
            return result

        result: _T = await self._commit(
            lambda is_cancelled: self.blocking.update_deferred(partial(attempt, is_cancelled))
        )
        if failure is not None:
            raise failure
        return result

    def commit(self, txn: wharf.Transaction) -> Coroutine[Any, Any, None]:
        """Commit a transaction from `begin`, durably."""
        txn._prepare_commit()  # in the caller's task, since `wait_for` may run the rest in another
        return self._commit_begun(txn)

    async def _commit_begun(self, txn: wharf.Transaction) -> None:
        try:
            await self._commit(lambda _: (None, txn.commit_deferred()), has_body=False)
        except wharf.BusyError:
            txn.rollback()
            raise

    async def wait(self, ticket: int) -> None:
        """Wait until a deferred commit of any handle is durable."""
        self._check_usable()
        await self._await(self._notifier.expect_durable(ticket))

    async def wait_for_commit(self, after: int) -> Change:
        """Wait for a commit after the position. See wait_for_change."""
        self._check_usable()
        return await self._await(self._notifier.expect_commit(after))

    def wait_for_change(
        self,
        table: wharf.Table,
        after: int,
        begin: _Bytes | None = None,
        end: _Bytes | None = None,
        prefix: _Bytes | None = None,
        key: _Bytes | None = None,
    ) -> Coroutine[Any, Any, Change]:
        """Wait until keys change after the position. Returns (kind, position)."""
        return self._wait_for_change(table, after, *map(_frozen, (begin, end, prefix, key)))

    async def _wait_for_change(self, table: wharf.Table, after: int, *bounds: bytes | None) -> Change:
        self._check_usable()
        return await self._await(self._notifier.expect_change(table, after, *bounds))

    def feed(self, after: tuple[int, int]) -> AsyncGenerator[wharf.FeedCommit, None]:
        """The feed's commits after the point, for ever. It sleeps while there are none."""
        return self._feed(_frozen(after))

    async def _feed(self, after: tuple[int, int]) -> AsyncGenerator[wharf.FeedCommit, None]:
        self._check_usable()
        with await asyncio.to_thread(self.blocking.feed, after) as feed:
            self._feeds.add(feed)
            while True:
                if self._closing is not None:
                    raise wharf.WaitInterruptedError("the handle was closed")
                self._check_usable()
                if not self.blocking._is_taking_copy() and (commit := feed.next()):
                    yield commit
                    await asyncio.sleep(0)  # or a backlog would keep the loop to itself
                else:
                    await self._await(self._notifier.expect_feed(feed.point()))

    async def close(self) -> None:
        """Finish the commits that have begun, end other waits with WaitInterruptedError, and close."""
        if self._closing is None:
            self._check_usable()
            self._closing = self._loop.create_task(self._close())
        await asyncio.shield(self._closing)

    async def __aenter__(self) -> "Database":
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    def _check_usable(self) -> None:
        if asyncio.get_running_loop() is not self._loop:
            raise wharf.InvalidArgumentError("this handle belongs to another event loop; open one for each")
        if self._closing is not None:
            raise wharf.InvalidArgumentError("this handle is closed; open the database again")

    async def _commit(
        self, order: Callable[[Callable[[], bool]], tuple[_T, int]], has_body: bool = True
    ) -> _T:
        self._check_usable()
        commit = _Commit(is_past_body=not has_body)
        under_way = self._loop.create_future()
        self._commits[under_way] = asyncio.current_task()
        outcome = _Outcome(loop=self._loop)
        wait: int | None = None

        def is_cancelled() -> bool:
            self._let_cancellations_arrive(commit)
            commit.is_past_body = True
            return under_way.done() or outcome.cancelled()

        def note_doubt() -> None:
            if not job.cancel() and commit.is_past_body:
                self._in_doubt[job] = commit
            job.add_done_callback(self._ask_about_ticket)

        def await_flush(job: Future[tuple[_T, int]]) -> None:
            nonlocal wait
            if outcome.done() or under_way.done():
                return
            if (failure := job.exception()) is not None:
                outcome.set_exception(failure)
                return
            try:
                wait = self._notifier.expect_durable(job.result()[1])
                self._waits[wait] = outcome
            except Exception as error:  # any other error would say that nothing was committed
                unknown = wharf.OutcomeUnknownError(f"the commit was ordered, but {error}")
                unknown.__cause__ = error
                outcome.set_exception(unknown)

        def tell_loop(job: Future[tuple[_T, int]]) -> None:
            with contextlib.suppress(RuntimeError):  # the loop is closed
                self._loop.call_soon_threadsafe(await_flush, job)

        try:
            run = contextvars.copy_context().run
            job = self._writer.submit(lambda: self._order_in_time(commit, lambda: run(order, is_cancelled)))
            outcome.on_cancel = note_doubt
            job.add_done_callback(tell_loop)
            await outcome
            return job.result()[0]
        finally:
            outcome.on_cancel = None
            if wait is not None and self._waits.pop(wait, None) is not None:
                self._notifier.cancel(wait)
            del self._commits[under_way]
            under_way.set_result(None)

    def _order_in_time(self, commit: _Commit, order: Callable[[], tuple[_T, int]]) -> tuple[_T, int]:
        """A commit that was queued through another's whole timeout has waited long enough."""
        if commit.queued_at < self._timed_out[0]:
            raise wharf.BusyError(self._timed_out[1])
        began_at = time.monotonic()
        _heed_stop_request(commit.stop_request)
        try:
            return order()
        except wharf.BusyError as error:
            self._timed_out = began_at, str(error)
            raise
        finally:
            _heed_stop_request(None)

    def _ask_about_ticket(self, job: Future[tuple[_T, int]]) -> None:
        """A lost ticket that nobody asks about would stop the handle's commits."""
        if not job.cancelled() and job.exception() is None:
            with contextlib.suppress(wharf.Error), self._asking:
                self._asked[self._notifier.expect_durable(job.result()[1])] = job
        else:
            self._in_doubt.pop(job, None)

    def _settle_doubts(self) -> None:
        """Makes the next read final, or refuses it. After a failed flush the engine does that."""
        for job, commit in self._in_doubt.copy().items():
            commit.stop_request.append(None)
            began_at = commit.first_read_at = commit.first_read_at or time.monotonic()
            while not ((is_done := job.done()) and self._has_ended(job)):
                if time.monotonic() - began_at > (_FLUSH_SECONDS_MAX if is_done else _STOP_SECONDS_MAX):
                    raise wharf.BusyError("a cancelled commit is still under way; try again")
                time.sleep(0.0002)
            self._in_doubt.pop(job, None)

    def _has_ended(self, job: Future[tuple[Any, int]]) -> bool:
        try:
            return job.exception() is not None or self.blocking.poll(job.result()[1])
        except wharf.Error:
            return True

    def _may_be_cancelling(self) -> bool:
        """Whether a task may be passing a cancellation on. It does not look while to wait is quicker."""
        if self._look_seconds > self._turns_seconds or not hasattr(asyncio.Task, "cancelling"):
            self._look_seconds *= _FADING
            return True
        self._turns_seconds *= _FADING
        began_at = time.thread_time()
        tasks = _tasks_of(self._loop)

        def cancelled() -> dict[asyncio.Task[Any], int]:
            return {task: count for task in tasks if (count := task.cancelling())}

        # One that has caught its cancellation, and sleeps again, has passed on all that it will.
        def sleeps(task: asyncio.Task[Any]) -> bool:
            awaited = getattr(task, "_fut_waiter", None)
            return awaited is not None and not awaited.done()

        before = cancelled()
        others = before.keys() - self._commits.copy().values() if before else set()
        may_be = bool(others) and not (all(map(sleeps, others)) and cancelled() == before)
        self._look_seconds = time.thread_time() - began_at
        return may_be

    def _let_cancellations_arrive(self, commit: _Commit) -> None:
        """On the handle's thread: if a task is being cancelled, wait until those inside it are too."""
        if not self._may_be_cancelling():
            return
        began_at = time.monotonic()
        have_arrived = threading.Event()

        def count_turns(left: int) -> None:
            if left == 0:
                have_arrived.set()
            else:
                self._loop.call_soon(count_turns, left - 1)

        self._loop.call_soon_threadsafe(count_turns, _NESTING_MAX)
        while not (commit.stop_request or have_arrived.wait(0.05)):
            if self._loop.is_closed() or not (self._loop.is_running() or threading.main_thread().is_alive()):
                raise wharf.WaitInterruptedError("the event loop has ended")
        self._turns_seconds = time.monotonic() - began_at

    async def _await(self, wait: int) -> Change:
        future: asyncio.Future[Change] = self._loop.create_future()
        self._waits[wait] = future
        try:
            return await future
        finally:
            if self._waits.pop(wait, None) is not None:
                self._notifier.cancel(wait)

    def _end_wait(self, wait: int, outcome: Change | BaseException) -> None:
        future = self._waits.pop(wait, None)
        if future is None or future.cancelled():
            return
        if isinstance(outcome, BaseException):
            future.set_exception(outcome)
        else:
            future.set_result(outcome)

    def _take_events(self) -> None:
        while event := self._notifier.next():
            with self._asking:
                if job := self._asked.pop(event[0], None):
                    self._in_doubt.pop(job, None)
            self._end_wait(*event)

    async def _close(self) -> None:
        if self._commits:
            await asyncio.wait(self._commits)
        self._loop.remove_reader(self._notifier.fileno())
        for wait in list(self._waits):
            self._end_wait(wait, wharf.WaitInterruptedError("the handle was closed"))
        for feed in self._feeds:
            feed.close()
        self._writer.submit(self._notifier.close)
        closed = self._writer.submit(self.blocking.close)
        self._writer.shutdown(wait=False)
        await asyncio.wrap_future(closed)

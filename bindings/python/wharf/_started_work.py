"""Judges the work that a body or a `with` block has started or dropped. See ../started_work.h."""

import contextvars
import dis
import gc
import inspect
import sys
import weakref
from collections.abc import Iterator
from types import FrameType, GeneratorType
from typing import Any

from wharf._loose_ends import is_being_cancelled, refuse
from wharf._reach import would_find

tokens: contextvars.ContextVar[tuple[object, ...]] = contextvars.ContextVar("wharf")
# Those that have inherited a token, by id. From Python 3.14, asyncio's own list lacks tasks that have ended.
started_tasks = weakref.WeakValueDictionary[int, Any]()


def note_started(task: object) -> None:
    started_tasks[id(task)] = task


def _started_tasks() -> list[Any]:
    return [task for task in (each() for each in started_tasks.valuerefs()) if task is not None]


def _context_of(task: Any) -> contextvars.Context:
    task = next(iter(getattr(task, "_children", ())), task)  # of a `gather`
    if hasattr(task, "get_context"):  # from Python 3.12
        return task.get_context()
    held = [getattr(task, "_context", None), *gc.get_referents(task)]
    return next((each for each in held if type(each) is contextvars.Context), contextvars.Context())


def _unheard_failure(task: Any) -> list[object]:
    """The frames through which its exception has passed, if nobody has asked for that."""
    if not getattr(task, "_log_traceback", False):
        return []
    return [task._exception.__traceback__, *filter(inspect.istraceback, gc.get_referents(task))]


def _pending_work() -> Iterator[tuple[object, list[object], contextvars.Context]]:
    """Of this thread's event loop: each task or callback, what it will run, and in which context."""
    asyncio: Any = sys.modules.get("asyncio")
    loop = getattr(asyncio, "_get_running_loop", lambda: None)()
    if loop is None:
        return
    for handle in [*getattr(loop, "_ready", ()), *getattr(loop, "_scheduled", ())]:
        if not handle.cancelled():
            yield handle._callback, [handle._callback, handle._args], handle._context
    for task in _started_tasks():
        if task.done() or task.get_loop() is not loop or task is asyncio.current_task(loop):
            continue
        if is_being_cancelled(task):
            continue
        yield task, [task.get_coro()], _context_of(task)
        for callback, context in getattr(task, "_callbacks", None) or ():
            yield callback, [callback], context


def refuse_pending_work(txn: object, token: object) -> None:
    for work, parts, context in _pending_work():
        if token in context.get(tokens, ()) and would_find(parts, txn, context):
            refuse(work)


def refuse_failed_tasks(txn: object, token: object) -> None:
    """Those that are still held. A `gather` is found only among the block's variables."""
    asyncio: Any = sys.modules.get("asyncio")
    if getattr(asyncio, "_get_running_loop", lambda: None)() is None:
        return
    block = sys._getframe().f_back
    for task in [*_started_tasks(), *(block.f_locals.values() if block else ())]:
        is_future = issubclass(type(task), asyncio.Future)
        if is_future and token in tokens_of_failed(task) and would_be_missed(task, txn):
            refuse(task)


def tokens_of_failed(task: Any) -> tuple[object, ...]:
    return _context_of(task).get(tokens, ()) if _unheard_failure(task) else ()


def _discards_a_calls_result(frame: FrameType | None) -> bool:
    previous = ""
    for instruction in dis.get_instructions(frame.f_code) if frame else ():
        if frame and instruction.offset == frame.f_lasti:
            return instruction.opname == "POP_TOP" and previous.startswith("CALL")
        previous = instruction.opname
    return False


def would_be_missed(work: Any, txn: object) -> bool:
    """For a coroutine or a generator that is being dropped, or a task that has failed."""
    if type(work) is GeneratorType:
        # Sound code drops them too, as in `next(chain(first(), second()))`, but not by a bare call.
        if inspect.getgeneratorstate(work) != inspect.GEN_CREATED:
            return False
        if not _discards_a_calls_result(sys._getframe().f_back):
            return False
    elif not inspect.iscoroutine(work):
        return would_find(_unheard_failure(work), txn, _context_of(work))
    return would_find([work], txn, contextvars.copy_context())

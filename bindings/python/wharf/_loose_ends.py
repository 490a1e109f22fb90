"""Finds work that the body of an update has started, and has not finished. See ../bodies.h."""

import functools
import gc
import inspect
import signal
import sys
from collections.abc import Callable, Sequence
from types import AsyncGeneratorType, CodeType, CoroutineType, FunctionType, GeneratorType, ModuleType
from typing import NoReturn

_STEPS_MAX = 3  # from a generator to the transaction, as through `self` and its dictionary
_STEPS_FROM_BODY_MAX = 8  # the same, through the closures that wrap a method
_REFERENTS_MAX = 256  # a larger object is taken for data, and is not searched


def _call_body(body: Callable[..., object], *arguments: object) -> object:
    return body(*arguments)


def new_caller() -> Callable[..., object]:
    """With a code object of its own."""
    return FunctionType(_call_body.__code__.replace(), globals())


def refuse(work: object) -> NoReturn:
    raise TypeError(
        f"{work!r} has not finished, so nothing was committed; call plain functions that have done their "
        "work when they return, and start other work outside the transaction"
    )


def _made_since(start: object) -> tuple[list[object], bool]:
    """Those objects, and whether older ones are among them. A collection loses the order of their making."""
    found: list[object] = []
    for generation in range(3):  # a whole heap takes long to list
        found += gc.get_objects(generation)
        ids = list(map(id, found))
        if id(start) in ids:
            if generation == 0:
                return found[ids.index(id(start)):], False
            break
    return found, True


def _is_unfinished_generator(work: object) -> bool:
    if type(work) is AsyncGeneratorType:
        return work.ag_frame is not None
    # One that has begun is far more often a scan that had no need to go on.
    return type(work) is GeneratorType and inspect.getgeneratorstate(work) == inspect.GEN_CREATED


def _held_by(holder: object) -> Sequence[object]:
    if issubclass(type(holder), (type, ModuleType)):
        return ()
    held = (holder.__closure__ or ()) if type(holder) is FunctionType else gc.get_referents(holder)
    return held if len(held) <= _REFERENTS_MAX else ()


def _held_or_named_by(holder: object) -> Sequence[object]:
    if type(holder) is not FunctionType:
        return _held_by(holder)
    return [*_held_by(holder), *map(holder.__globals__.get, holder.__code__.co_names)]


def _leads_to(
    holder: object, txn: object, steps: int, follow: Callable[[object], Sequence[object]] = _held_by
) -> bool:
    reached = {id(holder): holder}
    for _ in range(steps):
        reached = {id(held): held for each in reached.values() for held in follow(each)}
        if id(txn) in reached:
            return True
    return False


def _code_of(handler: object) -> CodeType | None:
    while isinstance(handler, functools.partial):
        handler = handler.func
    if callable(handler) and not inspect.isroutine(handler):
        handler = type(handler).__call__
    # A decorator's own code may serve functions that a body calls, too.
    return getattr(inspect.unwrap(handler), "__code__", None) if callable(handler) else None


def is_interrupted(origin: Sequence[tuple[str, int, str]], mark_at: int) -> bool:
    """Whether a finalizer or a signal handler made the coroutine, on top of the body's frames."""
    codes = (_code_of(signal.getsignal(number)) for number in signal.valid_signals())
    in_handlers = {
        (code.co_filename, line, code.co_name) for code in codes if code for _, _, line in code.co_lines()
    }
    return any(frame[2] == "__del__" or frame in in_handlers for frame in origin[:mark_at])


def refuse_coroutines(mark: str, start: object) -> None:
    """`start` is a container that was made just before the body ran."""
    for work in _made_since(start)[0]:
        if type(work) is not CoroutineType:
            continue
        origin = work.cr_origin or ()
        for at, frame in enumerate(origin):
            if frame[0] is mark and work.cr_frame is not None and not is_interrupted(origin, at):
                refuse(work)


def refuse_generators(txn: object, body: object, start: object) -> None:
    """Python does not record who made one, so this goes by what each holds."""
    objects, has_older = _made_since(start)
    for work in objects:
        if not _is_unfinished_generator(work) or not _leads_to(work, txn, _STEPS_MAX):
            continue
        # A body may keep its transaction in `self` or a global, which its caller's generator holds too.
        is_callers = (
            has_older
            and not _leads_to(work, txn, 1)
            and _leads_to(body, txn, _STEPS_FROM_BODY_MAX, _held_or_named_by)
        )
        if not is_callers:
            refuse(work)


def is_being_cancelled(task: object) -> bool:
    waiter = getattr(task, "_fut_waiter", None)
    return getattr(task, "_must_cancel", False) or (waiter is not None and waiter.cancelled())


def queued_work(txn: object) -> list[tuple[object, object]]:
    """The callbacks, and tasks that have not begun, of this thread's event loop, each with its arguments."""
    asyncio = sys.modules.get("asyncio")
    loop = getattr(asyncio, "_get_running_loop", lambda: None)()
    queued = []
    for handle in list(getattr(loop, "_ready", ())):
        work, arguments = handle._callback, handle._args
        if get_coroutine := getattr(getattr(work, "__self__", None), "get_coro", None):
            if is_being_cancelled(work.__self__):
                continue
            work = get_coroutine()
            if type(work) is not CoroutineType or inspect.getcoroutinestate(work) != inspect.CORO_CREATED:
                continue
            # Nothing shows whether it will read the context variable.
            arguments = [each for each in handle._context.values() if each is txn]
        queued.append((work, arguments))
    return queued

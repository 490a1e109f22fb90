"""Finds work that the body of an update has started, and has not finished. See ../bodies.h."""

import gc
import inspect
import sys
from collections.abc import Callable, Sequence
from types import AsyncGeneratorType, CellType, CoroutineType, FunctionType, GeneratorType, ModuleType
from typing import NoReturn

_STEPS_MAX = 3  # from a generator to the transaction, as through `self` and its dictionary
_STEPS_FROM_BODY_MAX = 8  # the same, through the closures that wrap a method
_REFERENTS_MAX = 256  # a larger object is taken for data, and is not searched


class _Mark(str):
    """A file name that Python does not intern."""


def _call_body(body: Callable[..., object], *arguments: object) -> object:
    return body(*arguments)


def new_caller() -> Callable[..., object]:
    code = _call_body.__code__
    return FunctionType(code.replace(co_filename=_Mark(code.co_filename)), globals())


def _refuse(work: object) -> NoReturn:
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


def refuse_coroutines(mark: str, start: object) -> None:
    """`start` is a container that was made just before the body ran."""
    for work in _made_since(start)[0]:
        if type(work) is not CoroutineType or not any(frame[0] is mark for frame in work.cr_origin or ()):
            continue
        if work.cr_frame is not None:
            _refuse(work)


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
            _refuse(work)


def _is_given(work: object, txn: object) -> bool:
    """Whether it has the transaction as an argument, or in its closure."""
    held = [*_held_by(work), *_held_by(getattr(work, "cr_frame", None))]
    held += [each for holder in held if type(holder) in (CellType, tuple) for each in _held_by(holder)]
    return any(each is txn for each in held)


def refuse_queued(txn: object) -> None:
    """For a callback, or a task that has not begun, in the queue of this thread's event loop."""
    asyncio = sys.modules.get("asyncio")
    loop = getattr(asyncio, "_get_running_loop", lambda: None)()
    for handle in list(getattr(loop, "_ready", ())):
        work = handle._callback
        if get_coroutine := getattr(getattr(work, "__self__", None), "get_coro", None):
            work = get_coroutine()
            if type(work) is not CoroutineType or inspect.getcoroutinestate(work) != inspect.CORO_CREATED:
                continue
            if any(each is txn for each in handle._context.values()):
                _refuse(work)
        if _is_given(work, txn) or any(each is txn for each in handle._args or ()):
            _refuse(work)

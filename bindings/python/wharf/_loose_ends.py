"""Finds work that the body of an update has started with its transaction, and has not finished."""

import gc
import inspect
from collections.abc import Callable, Sequence
from types import AsyncGeneratorType, CoroutineType, FunctionType, GeneratorType, ModuleType

_STEPS_MAX = 3  # from a coroutine to the transaction, as through `self` and its dictionary
_STEPS_FROM_BODY_MAX = 8  # the same, through the closures that wrap a method
_REFERENTS_MAX = 256  # a larger object is taken for data, and is not searched


def _made_since(marker: object) -> tuple[list[object], bool]:
    """Those objects, and whether older ones are among them. A collection loses the order of their making."""
    found: list[object] = []
    for generation in range(3):  # a whole heap takes long to list
        found += gc.get_objects(generation)
        ids = list(map(id, found))
        if id(marker) in ids:
            if generation == 0:
                return found[ids.index(id(marker)):], False
            break
    return found, True


def _is_unfinished(work: object) -> bool:
    if type(work) is CoroutineType:
        return work.cr_frame is not None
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


def refuse(txn: object, body: object, marker: object) -> None:
    """Raise TypeError if there is any. `marker` is a container that was made just before the body ran."""
    objects, has_older = _made_since(marker)
    for work in objects:
        if not _is_unfinished(work) or not _leads_to(work, txn, _STEPS_MAX):
            continue
        # A body may keep its transaction in `self` or a global, which its caller's coroutine holds too.
        is_callers = (
            has_older
            and not _leads_to(work, txn, 1)
            and _leads_to(body, txn, _STEPS_FROM_BODY_MAX, _held_or_named_by)
        )
        if not is_callers:
            raise TypeError(
                f"the body gave its transaction to {work!r}, which has not finished, so nothing was "
                "committed; pass a plain function that has done its work when it returns"
            )

"""Finds work that the body of an update has started with its transaction, and has not finished."""

import gc
import inspect
from collections.abc import Iterator
from types import AsyncGeneratorType, CoroutineType, FunctionType, GeneratorType, ModuleType

_STEPS_MAX = 3  # from a coroutine to the transaction, as through `self` and its dictionary
_REFERENTS_MAX = 256  # a larger object is taken for data, and is not searched


def _made_since(marker: object) -> Iterator[object]:
    """Those objects, and some older ones. A whole heap takes long to list."""
    for generation in range(3):
        objects = gc.get_objects(generation)
        yield from objects
        if id(marker) in map(id, objects):
            return


def _is_unfinished(work: object) -> bool:
    if type(work) is CoroutineType:
        return work.cr_frame is not None
    if type(work) is AsyncGeneratorType:
        return work.ag_frame is not None
    # One that has begun is far more often a scan that had no need to go on.
    return type(work) is GeneratorType and inspect.getgeneratorstate(work) == inspect.GEN_CREATED


def _leads_to(holder: object, txn: object, steps: int) -> bool:
    if holder is txn:
        return True
    if steps == 0 or issubclass(type(holder), (type, ModuleType)):
        return False
    held = (holder.__closure__ or ()) if type(holder) is FunctionType else gc.get_referents(holder)
    return len(held) <= _REFERENTS_MAX and any(_leads_to(each, txn, steps - 1) for each in held)


def refuse(txn: object, marker: object) -> None:
    """Raise TypeError if there is any. `marker` is a container that was made just before the body ran."""
    for work in _made_since(marker):
        if _is_unfinished(work) and _leads_to(work, txn, _STEPS_MAX):
            raise TypeError(
                f"the body gave its transaction to {work!r}, which has not finished, so nothing was "
                "committed; pass a plain function that has done its work when it returns"
            )

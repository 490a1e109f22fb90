"""Says whether unfinished work would find a transaction, by following the names that its code uses."""

import collections
import contextvars
import dis
import functools
import gc
import inspect
import sys
import threading
from collections.abc import Iterable, Iterator
from types import BuiltinMethodType, CellType, CodeType, CoroutineType, FrameType, FunctionType, GeneratorType
from types import GetSetDescriptorType, MemberDescriptorType, MethodType, ModuleType, SimpleNamespace
from types import TracebackType
from typing import Any

_MAY_HOLD_OTHERS = 1 << 14  # Py_TPFLAGS_HAVE_GC
_OBJECTS_MAX = 2000
_ITEMS_MAX = 256  # a larger container is taken for data
_CONTAINERS = (tuple, list, dict, set, frozenset, functools.partial, staticmethod, classmethod, property)
_PLAIN_HOLDERS = (CellType, MethodType, BuiltinMethodType)


@functools.lru_cache(maxsize=1024)
def _names_in(code: CodeType) -> tuple[frozenset[str], frozenset[str]]:
    """The globals and attributes that it or an inner function reads, and those that they assign."""
    read: set[str] = set()
    assigned: set[str] = set()
    for instruction in dis.get_instructions(code):
        if instruction.opcode in dis.hasname:
            (assigned if instruction.opname.startswith("STORE") else read).add(instruction.argval)
    for inner in code.co_consts:
        if type(inner) is CodeType:
            read |= _names_in(inner)[0]
            assigned |= _names_in(inner)[1]
    return frozenset(read), frozenset(assigned)


def _is_pythons_own(module: object) -> bool:
    """Its event loop, for one, leads to every task."""
    return type(module) is str and module.partition(".")[0] in sys.stdlib_module_names


def _attributes_of(holder: Any) -> Iterator[tuple[object, object]]:
    """It runs no code of the program's."""
    kind = type(holder)
    classes = holder.__mro__ if issubclass(kind, type) else kind.__mro__
    if kind is ModuleType:
        if not _is_pythons_own(vars(holder).get("__name__")):
            yield from list(vars(holder).items())
        return
    classes = [each for each in classes if not _is_pythons_own(vars(each).get("__module__", "builtins"))]
    for each in classes:
        for name, value in list(vars(each).items()):
            if type(value) is MemberDescriptorType:
                value = _or_none(value.__get__, holder)
            yield name, value
    if issubclass(kind, threading.local):
        yield from list(threading.local.__getattribute__(holder, "__dict__").items())
    elif (classes or kind is SimpleNamespace) and not issubclass(kind, type):
        own: Any = next((vars(each)["__dict__"] for each in kind.__mro__ if "__dict__" in vars(each)), None)
        if type(own) in (GetSetDescriptorType, MemberDescriptorType):
            yield from list(dict(_or_none(own.__get__, holder) or {}).items())


def _or_none(getter, holder):
    try:
        return getter(holder)
    except (AttributeError, TypeError):
        return None


class _Search:
    def __init__(self, txn: object, context: contextvars.Context) -> None:
        self.txn, self.context = txn, context
        self.read, self.assigned = {"__call__"}, set[str]()
        self.found_as: set[str | None] = set()  # None if the work simply holds it
        self.unread: dict[object, list[object]] = {}  # attributes whose names no code has used yet
        self.seen: dict[int, object] = {}
        self.queue = collections.deque[object]()

    def finds(self, work: Iterable[object]) -> bool:
        self.add(work)
        while self.queue:
            self.visit(self.queue.popleft())
        # Work that assigns the name first may have a transaction of its own.
        return bool(self.found_as - self.assigned)

    def add(self, objects: Iterable[object], name: str | None = None) -> None:
        for each in objects:
            if each is self.txn:
                self.found_as.add(name)
            elif type(each).__flags__ & _MAY_HOLD_OTHERS and id(each) not in self.seen:
                if len(self.seen) < _OBJECTS_MAX:
                    self.seen[id(each)] = each
                    self.queue.append(each)

    def visit(self, each) -> None:
        kind = type(each)
        if kind is FunctionType:
            self.add([each.__closure__, each.__defaults__, each.__kwdefaults__])
            self.visit_code(each.__code__, each.__globals__)
        elif kind is FrameType:
            if each.f_code.co_flags & inspect.CO_OPTIMIZED:  # a module's locals are its globals
                self.add(list(each.f_locals.values()))
            self.visit_code(each.f_code, each.f_globals)
        elif kind is CoroutineType:
            self.add([each.cr_frame, each.cr_await])
        elif kind is GeneratorType:
            self.add([each.gi_frame, each.gi_yieldfrom])
        elif kind is TracebackType:
            self.add([each.tb_frame, each.tb_next])
        elif kind is contextvars.ContextVar:
            self.add([self.context.get(each)])
        elif kind in _CONTAINERS or kind in _PLAIN_HOLDERS:
            held = gc.get_referents(each)
            self.add(held if len(held) <= _ITEMS_MAX else ())
        else:
            for name, value in _attributes_of(each):
                if type(name) is str and name in self.read:
                    self.add([value], name)
                else:
                    self.unread.setdefault(name, []).append(value)

    def visit_code(self, code: CodeType, its_globals: dict[str, object]) -> None:
        if _is_pythons_own(its_globals.get("__name__")):
            return
        read, assigned = _names_in(code)
        self.read |= read
        self.assigned |= assigned
        for name in read:
            self.add([its_globals.get(name), *self.unread.pop(name, ())], name)


def would_find(work: Iterable[object], txn: object, context: contextvars.Context) -> bool:
    """`work` has coroutines, generators, tracebacks, callables and arguments. It runs in that context."""
    return _Search(txn, context).finds(work)

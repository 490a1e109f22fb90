"""Says whether unfinished work would find a transaction, by following the names that its code uses."""

import collections
import contextvars
import dis
import functools
import gc
import inspect
import sys
import threading
from collections.abc import Iterable, Iterator, Sequence
from types import AsyncGeneratorType, CodeType, CoroutineType, FrameType, FunctionType, GeneratorType
from types import GetSetDescriptorType, MemberDescriptorType, MethodType, ModuleType, SimpleNamespace
from types import TracebackType
from typing import Any

_MAY_HOLD_OTHERS = 1 << 14  # Py_TPFLAGS_HAVE_GC
_VISITS_MAX = 5000
_ITEMS_MAX = 256  # of a larger container, only the last are entered, since a transaction is new
# What their objects hold is passed on by code that is not read, so all of it counts.
_MODULES_OF_HOLDERS = {
    "builtins", "collections", "contextlib", "functools", "itertools", "operator", "queue", "_queue",
    "asyncio.queues",
}
_NO_HOLDERS = (BaseException, type, ModuleType)  # an exception leads to the frame of the block
_GENERATOR_CLOSER = "async_generator_athrow"  # which asyncio queues after a `break` out of `async for`
# Python calls these without naming them. Others, such as `__repr__`, name what work does not use.
_UNNAMED_CALLS = {
    "__call__", "__getitem__", "__setitem__", "__delitem__", "__getattr__", "__iadd__",
    "__iter__", "__next__", "__aiter__", "__anext__", "__await__", "__setattr__", "__get__", "__set__",
}
_CONSTRUCTORS = {"__new__", "__init__", "__post_init__"}  # count only for a class
_WITH_OPERATIONS = {"SETUP_WITH", "BEFORE_WITH", "BEFORE_ASYNC_WITH", "LOAD_SPECIAL"}
_WAYS_TO_BEGIN = {"begin", "begin_exclusive", "update", "update_deferred", "update_many"}


@functools.lru_cache(maxsize=1024)
def _names_in(code: CodeType) -> tuple[frozenset[str], frozenset[str]]:
    """The globals and attributes that it or an inner function reads, and those that they assign."""
    read: set[str] = set()
    assigned: set[str] = set()
    for instruction in dis.get_instructions(code):
        if instruction.opcode in dis.hasname:
            (assigned if instruction.opname.startswith("STORE") else read).add(instruction.argval)
        if instruction.opname in _WITH_OPERATIONS:
            read |= {"__enter__", "__aenter__"}
    for inner in code.co_consts:
        if type(inner) is CodeType:
            read |= _names_in(inner)[0]
            assigned |= _names_in(inner)[1]
    # A special method may never run, or may assign to a new object.
    return frozenset(read), frozenset(() if code.co_name.startswith("__") else assigned)


def _is_pythons_own(module: object) -> bool:
    """Its event loop, for one, leads to every task."""
    return type(module) is str and module.partition(".")[0] in sys.stdlib_module_names


def _is_holder(kind: type) -> bool:
    """A container, an iterator, a cell, a method or the like, or a subclass of one."""
    return kind.__name__ != _GENERATOR_CLOSER and not issubclass(kind, _NO_HOLDERS) and any(
        each.__flags__ & _MAY_HOLD_OTHERS and each.__module__ in _MODULES_OF_HOLDERS for each in kind.__mro__
    )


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
        self.read, self.assigned = set(_UNNAMED_CALLS), set[str]()
        self.found_as: set[str | None] = set()  # None if the work simply holds it
        self.unread: dict[object, list[object]] = {}  # attributes whose names no code has used yet
        self.seen: dict[int, object] = {}
        self.queue = collections.deque[object]()
        self.data: list[object] = []  # entered last, so that it does not use up the visits

    def finds(self, work: Iterable[object]) -> bool:
        self.add(work)
        for _ in range(_VISITS_MAX):
            while not self.queue and self.data:
                self.add([self.data.pop()])
            if not self.queue or None in self.found_as:
                break
            self.visit(self.queue.popleft())
        # Work that begins a transaction of its own may keep it under the same name.
        return bool(self.found_as - (self.assigned if self.read & _WAYS_TO_BEGIN else set()))

    def add(self, objects: Iterable[object], name: str | None = None) -> None:
        for each in objects:
            if each is self.txn:
                self.found_as.add(name)
            elif type(each).__flags__ & _MAY_HOLD_OTHERS and id(each) not in self.seen:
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
        elif kind is AsyncGeneratorType:
            self.add([each.ag_frame, each.ag_await])
        elif kind is TracebackType:
            self.add([each.tb_frame, each.tb_next])
        elif kind is contextvars.ContextVar:
            self.add([self.context.get(each)])
        else:
            self.visit_object(each)

    def visit_object(self, each: object) -> None:
        if _is_holder(type(each)):
            held = gc.get_referents(each)
            if len(held) <= _ITEMS_MAX:
                self.add(held)
            else:  # a list gives its items backwards
                self.data += held[:_ITEMS_MAX] if isinstance(each, list) else held[-_ITEMS_MAX:]
        is_class = issubclass(type(each), type)
        for name, value in _attributes_of(each):
            if type(name) is str and (name in self.read or (is_class and name in _CONSTRUCTORS)):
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


class Searches:
    """The same for many calls. Those of one function share what has been searched in vain."""

    def __init__(self, txn: object) -> None:
        self.txn = txn
        self.by_function: dict[object, _Search] = {}

    def would_find(self, work: Sequence[Any], context: contextvars.Context) -> bool:
        function = work[0].__func__ if type(work[0]) is MethodType else work[0]
        function = function.__code__ if type(function) is FunctionType else object()
        search = self.by_function.pop(function, None) or _Search(self.txn, context)
        search.context = context
        search.finds(work)
        if search.found_as or search.queue or search.data:  # other calls' names may have led there
            return would_find(work, self.txn, context)
        self.by_function[function] = search
        return False

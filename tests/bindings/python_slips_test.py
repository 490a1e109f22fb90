"""Easy mistakes are refused, and do not pass for success."""

import asyncio
import collections
import contextlib
import contextvars
import cProfile
import dataclasses
import functools
import gc
import io
import itertools
import os
import pstats
import signal
import subprocess
import sys
import threading
import time
import types
import typing
import unittest
import warnings
import weakref
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import wharf
from python_fixture import DatabaseTest


class Bodies(DatabaseTest):
    def test_a_body_that_will_not_run_now_is_refused(self):
        def plain(txn):
            txn.put(self.table, b"k", b"v")

        async def coroutine(txn):
            plain(txn)

        def generator(txn):
            yield plain(txn)

        async def async_generator(txn):
            yield plain(txn)

        loop = asyncio.new_event_loop()
        self.addCleanup(loop.close)
        bodies = [
            coroutine,
            generator,
            async_generator,
            functools.partial(coroutine),
            contextlib.contextmanager(generator),
            contextlib.asynccontextmanager(async_generator),
            lambda txn: plain(txn) or coroutine(txn),
            lambda txn: plain(txn) or loop.create_future(),
            lambda txn: (plain(txn) for _ in range(1)),
            lambda txn: map(plain, [txn]),
        ]
        for update in "update", "update_deferred":
            for body in bodies:
                with self.subTest(body), self.assertRaisesRegex(TypeError, "plain function"):
                    getattr(self.db, update)(body)
        self.db.checkpoint()
        self.assertEqual(self.rows(), {})

    def test_a_body_that_leaves_its_transaction_with_unfinished_work_is_refused(self):
        table, kept = self.table, []
        loop = asyncio.new_event_loop()
        self.addCleanup(loop.close)

        async def write(txn):
            txn.put(table, b"first", b"half")
            await asyncio.sleep(0)
            txn.put(table, b"second", b"half")

        class Store:
            def __init__(self, txn):
                self.txn = txn

            async def save(self):
                await write(self.txn)

        def start(coroutine):
            kept.append(coroutine)
            coroutine.send(None)

        def start_in_a_busy_body(txn):
            start(write(txn))
            gc.collect()

        def start_a_method_in_a_busy_body(txn):
            start(Store(txn).save())
            gc.collect()

        loose_ends = [
            lambda txn: start(write(txn)),
            lambda txn: start(Store(txn).save()),
            start_in_a_busy_body,
            start_a_method_in_a_busy_body,
            lambda txn: kept.append(loop.create_task(write(txn))),
            lambda txn: [(txn.put(table, key, b"") for key in [b"second"])],
        ]
        for loose_end in loose_ends:
            with self.subTest(loose_end), self.assertRaisesRegex(TypeError, "has not finished"):
                self.db.update(lambda txn: txn.put(table, b"own", b"") or loose_end(txn))
        with self.assertRaisesRegex(wharf.InvalidArgumentError, "ends when that returns"):
            loop.run_until_complete(kept[-1])
        self.assertEqual(self.rows(), {})

        # Finished work may go on holding it.
        def finish(txn):
            kept.append(txn)
            loop.run_until_complete(write(txn))

        self.db.update(finish)
        self.assertEqual(self.rows(), {b"first": b"half", b"second": b"half"})

    def test_older_work_may_hold_an_object_in_which_a_body_keeps_its_transaction(self):
        db, table = self.db, self.table

        class Store:
            def __init__(self, collects):
                self.collects = collects

            def write(self, txn):
                self.txn = txn
                txn.put(table, b"key", b"value")
                if self.collects:
                    gc.collect()

            def save(self):
                db.update(lambda txn: self.write(txn))

        async def handle(store):
            store.save()
            await asyncio.to_thread(db.update, store.write)

        async def serve(store):
            await asyncio.gather(*[handle(store) for _ in range(3)])

        for collects in False, True:
            asyncio.run(serve(Store(collects)))
        self.assertEqual(self.rows(), {b"key": b"value"})

        store = Store(True)
        waiting = handle(store)
        self.addCleanup(waiting.close)
        db.update(eval("lambda txn: global_store.write(txn)", {"global_store": store}))

    def test_a_coroutine_that_a_body_leaves_is_refused_whatever_it_holds(self) -> None:
        table = self.table
        current: contextvars.ContextVar[wharf.Transaction] = contextvars.ContextVar("txn")
        tasks: list[asyncio.Task[None]] = []

        async def credit() -> None:
            await asyncio.sleep(0)
            current.get().put(table, b"credit", b"")

        def start_task() -> None:
            tasks.append(asyncio.create_task(credit()))

        def start_task_and_collect() -> None:
            start_task()
            gc.collect()

        def begin_and_drop() -> None:
            credit().send(None)

        def drop_in_a_cycle() -> None:
            cycle: list[object] = [credit()]
            cycle.append(cycle)

        def body(loose_end: Callable[[], object], txn: wharf.Transaction) -> None:
            token = current.set(txn)
            txn.put(table, b"debit", b"")
            loose_end()
            current.reset(token)

        async def try_each() -> None:
            for end in start_task, start_task_and_collect, credit, drop_in_a_cycle, begin_and_drop:
                with self.subTest(end), self.assertRaisesRegex(TypeError, "credit.* has not finished"):
                    self.db.update(functools.partial(body, end))
            # Their loose ends are no later body's.
            self.db.update(lambda txn: (txn.put(table, b"sound", b""), gc.collect()))
            await asyncio.gather(*tasks, return_exceptions=True)

        with warnings.catch_warnings():
            warnings.simplefilter("ignore", RuntimeWarning)
            asyncio.run(try_each())
        self.assertEqual(self.rows(), {b"sound": b""})
        self.assertEqual(sys.get_coroutine_origin_tracking_depth(), 0)

    def test_the_coroutines_of_another_thread_are_not_the_bodys(self) -> None:
        kept: list[Coroutine[None, None, None]] = []

        def make_and_drop() -> None:
            kept.append(asyncio.sleep(0))
            asyncio.sleep(0).send(None)

        def body(txn: wharf.Transaction) -> None:
            txn.put(self.table, b"k", b"v")
            thread = threading.Thread(target=make_and_drop)
            thread.start()
            thread.join()

        self.db.update(body)
        kept[0].close()
        self.assertEqual(self.rows(), {b"k": b"v"})

    def test_work_that_is_queued_or_dropped_with_a_transaction_is_refused(self) -> None:
        def credit(txn: wharf.Transaction) -> None:
            with contextlib.suppress(wharf.InvalidArgumentError):
                txn.put(self.table, b"credit", b"")

        async def credit_later(txn: wharf.Transaction) -> None:
            credit(txn)

        current: contextvars.ContextVar[wharf.Transaction] = contextvars.ContextVar("txn")

        async def credit_current() -> None:
            credit(current.get())

        async def wrapper(*arguments: wharf.Transaction, **keywords: wharf.Transaction) -> None:
            await credit_later(*arguments, **keywords)

        def in_a_closure(txn: wharf.Transaction) -> Coroutine[None, None, None]:
            async def inner() -> None:
                credit(txn)

            return inner()

        def in_a_block(body: Callable[[wharf.Transaction], object]) -> None:
            with self.db.begin() as txn:
                body(txn)

        async def try_each() -> None:
            loop = asyncio.get_running_loop()
            loose_ends: list[Callable[[wharf.Transaction], object]] = [
                credit_later,
                wrapper,
                in_a_closure,
                lambda txn: asyncio.to_thread(credit, txn),
                lambda txn: asyncio.to_thread(functools.partial(credit, txn=txn)),
                lambda txn: loop.create_task(asyncio.wait_for(credit_later(txn), 600)),
                lambda txn: loop.create_task(wrapper(txn=txn)),
                lambda txn: loop.create_task(asyncio.to_thread(lambda: credit(txn))),
                lambda txn: loop.create_task(credit_later(txn)),
                lambda txn: (current.set(txn), loop.create_task(credit_current())),
                lambda txn: loop.call_soon(credit, txn),
                lambda txn: loop.call_soon(lambda: credit(txn)),
                lambda txn: loop.call_soon(functools.partial(credit, txn)),
            ]
            for run, end in itertools.product([self.db.update, in_a_block], loose_ends):

                def body(txn: wharf.Transaction) -> None:
                    txn.put(self.table, b"debit", b"")
                    end(txn)

                with self.subTest(run=run, end=end), self.assertRaisesRegex(TypeError, "has not finished"):
                    run(body)
            with self.db.begin() as txn:
                await loop.create_task(credit_later(txn))

        with warnings.catch_warnings():
            warnings.simplefilter("ignore", RuntimeWarning)
            asyncio.run(try_each())
        self.assertEqual(self.rows(), {b"credit": b""})

    def test_work_that_would_find_the_transaction_by_a_name_is_refused(self) -> None:
        class Slotted:
            __slots__ = ("txn",)

        class Store:
            txn: wharf.Transaction

            @property
            def current(self) -> wharf.Transaction:
                return self.txn

        store, slotted, local = Store(), Slotted(), threading.local()
        variable: contextvars.ContextVar[wharf.Transaction] = contextvars.ContextVar("txn")
        space: dict[str, object] = {}
        finders: list[Callable[[], wharf.Transaction]] = [
            eval("lambda: txn", space),
            lambda: store.current,
            lambda: slotted.txn,  # type: ignore[attr-defined]
            lambda: local.txn,
            lambda: variable.get(),
        ]
        kept: list[asyncio.Task[None]] = []

        def loose_ends(find: Callable[[], wharf.Transaction]) -> list[Callable[[], object]]:
            loop = asyncio.get_running_loop()

            def credit() -> None:
                with contextlib.suppress(wharf.InvalidArgumentError):
                    find().put(self.table, b"credit", b"")

            def steps() -> Iterator[None]:
                credit()
                yield

            async def later(fails: bool = False) -> None:
                if fails:
                    raise LookupError("no such account")
                await asyncio.sleep(3600)
                credit()

            return [
                steps,
                later,
                lambda: loop.call_later(3600, credit),
                lambda: kept.append(loop.create_task(later())),
                lambda: loop.create_task(later(fails=True)),
                lambda: kept.append(loop.create_task(later(fails=True))),
            ]

        def body(end: Callable[[], object], txn: wharf.Transaction) -> None:
            space["txn"] = store.txn = slotted.txn = local.txn = txn  # type: ignore[attr-defined]
            variable.set(txn)
            txn.put(self.table, b"debit", b"")
            end()

        async def try_each() -> None:
            asyncio.get_running_loop().set_exception_handler(lambda *_: None)
            for at, find in enumerate(finders):
                for number, end in enumerate(loose_ends(find)):
                    with self.subTest(finder=at, end=number):
                        with self.assertRaisesRegex(TypeError, "has not finished"):
                            self.db.update(functools.partial(body, end))
                        with self.assertRaisesRegex(TypeError, "has not finished"), self.db.begin() as txn:
                            body(end, txn)
                            await asyncio.sleep(0)  # a task begins
            # All that is still pending was started elsewhere.
            with self.db.begin() as txn:
                space["txn"] = store.txn = txn
                kept.append(asyncio.create_task(asyncio.sleep(3600)))
                txn.put(self.table, b"sound", b"")

        with warnings.catch_warnings():
            warnings.simplefilter("ignore", RuntimeWarning)
            asyncio.run(try_each())
        self.assertEqual(self.rows(), {b"sound": b""})

    def test_work_is_refused_however_it_carries_the_transaction(self) -> None:
        class Request(typing.NamedTuple):
            txn: wharf.Transaction

        class Store:
            def __init__(self, txn: wharf.Transaction) -> None:
                self.txn = txn

            def __getitem__(self, key: object) -> wharf.Transaction:
                return self.txn

            def __enter__(self) -> wharf.Transaction:
                return self.txn

        variable: contextvars.ContextVar[wharf.Transaction] = contextvars.ContextVar("txn")

        class Accounts:
            def __init__(self, _: object) -> None:
                self.txn = variable.get()

        def enter(store: typing.Any) -> None:
            with store:
                pass

        async def by_constructor(txn: wharf.Transaction) -> None:
            variable.set(txn)
            del txn
            await later(Accounts, None)

        async def later(use: Callable[[typing.Any], object], given: object) -> None:
            await asyncio.sleep(3600)
            use(given)

        async def steps(txn: wharf.Transaction) -> AsyncIterator[object]:
            yield await asyncio.sleep(3600, txn)

        async def drain(rows: AsyncIterator[object]) -> None:
            async for _ in rows:
                pass

        async def fail(txn: wharf.Transaction) -> None:
            raise LookupError("no such account")

        def start(use: Callable[[typing.Any], object], given: object) -> object:
            return asyncio.create_task(later(use, given))

        ends: list[Callable[[wharf.Transaction], object]] = [
            lambda txn: start(id, Request(txn)),
            lambda txn: start(id, collections.OrderedDict(txn=txn)),
            lambda txn: start(id, collections.deque([txn])),
            lambda txn: start(id, zip([txn], "a")),
            lambda txn: start(id, [*([] for _ in range(9000)), (txn,)]),
            lambda txn: start(id, {**{n: [] for n in range(9000)}, -1: [txn]}),
            lambda txn: start(lambda store: store[0], Store(txn)),
            lambda txn: start(lambda store: Store.__init__(store, store.txn), Store(txn)),
            lambda txn: start(enter, Store(txn)),
            lambda txn: asyncio.create_task(by_constructor(txn)),
            lambda txn: asyncio.create_task(drain(steps(txn))),
            lambda txn: asyncio.create_task(asyncio.sleep(3600)).add_done_callback(lambda _: txn),
            lambda txn: asyncio.gather(fail(txn), fail(txn)),
            lambda txn: asyncio.gather(fail(txn), fail(txn)) is None,
        ]

        async def try_each() -> None:
            asyncio.get_running_loop().set_exception_handler(lambda *_: None)
            for number, end in enumerate(ends):
                with self.subTest(number), self.assertRaisesRegex(TypeError, "has not finished"):
                    with self.db.begin() as txn:
                        txn.put(self.table, b"debit", b"")
                        _kept = end(txn)  # noqa: F841
                        for _ in range(5):
                            await asyncio.sleep(0)

        asyncio.run(try_each())
        self.assertEqual(self.rows(), {})

    def test_work_that_is_meant_to_be_left_is_not_refused(self) -> None:
        db, table = self.db, self.table

        class Store:
            txn: wharf.Transaction

            def keys(self) -> Iterator[bytes]:
                yield from (bytes(key) for key, _ in self.txn.scan(table))

            async def fail(self) -> None:
                self.txn.get(table, b"k")
                raise LookupError("no such account")

            async def write_later(self) -> None:
                await asyncio.sleep(0)
                await asyncio.sleep(0)
                with db.begin() as self.txn:
                    self.txn.put(table, b"later", b"")

        async def main(store: Store) -> None:
            with db.begin() as store.txn:
                store.txn.put(table, b"k", b"")
                next(itertools.chain(store.keys(), store.keys()))
                for _ in itertools.chain(store.keys(), store.keys()):
                    break
                await asyncio.gather(store.fail(), return_exceptions=True)
                task = asyncio.create_task(store.write_later())
                await asyncio.sleep(0)
            await task

        asyncio.run(main(Store()))
        self.assertEqual(self.rows(), {b"k": b"", b"later": b""})

    def test_work_that_is_left_to_other_threads_is_refused(self) -> None:
        may_go_on, store = threading.Event(), types.SimpleNamespace()
        pool = ThreadPoolExecutor(1)
        variable: contextvars.ContextVar[wharf.Transaction] = contextvars.ContextVar("txn")
        self.addCleanup(pool.shutdown)
        self.addCleanup(may_go_on.set)

        def credit(txn: wharf.Transaction) -> None:
            may_go_on.wait()
            with contextlib.suppress(wharf.InvalidArgumentError):
                txn.put(self.table, b"credit", b"")

        class Worker(threading.Thread):
            def run(self) -> None:
                credit(store.txn)

        def joined(work: Callable[[], object]) -> None:
            thread = threading.Thread(target=work)
            thread.start()
            thread.join()

        def timer(txn: wharf.Transaction) -> None:
            later = threading.Timer(3600, credit, [txn])
            self.addCleanup(later.cancel)
            later.start()

        def by_context(txn: wharf.Transaction) -> None:
            before = variable.set(txn)
            run = contextvars.copy_context().run
            threading.Thread(target=run, args=[lambda: credit(variable.get())]).start()
            variable.reset(before)

        warm = ThreadPoolExecutor(1)
        self.addCleanup(warm.shutdown)
        warm.submit(int).result()
        ends: list[Callable[[wharf.Transaction], object]] = [
            by_context,
            lambda txn: warm.submit(lambda: pool.submit(credit, txn)).result(),
            lambda txn: threading.Thread(target=credit, args=[txn]).start(),
            lambda txn: Worker().start(),
            timer,
            lambda txn: joined(lambda: txn.put(self.table, b"credit", None)),  # type: ignore[arg-type]
            lambda txn: joined(lambda: txn and sys.exit("no such account")),
            lambda txn: joined(lambda: Worker().start()),
            lambda txn: pool.submit(credit, txn),
            lambda txn: pool.submit(credit, txn=txn),  # it stays in the queue
            lambda txn: pool.map(credit, [txn]),
        ]

        def body(end: Callable[[wharf.Transaction], object], txn: wharf.Transaction) -> None:
            store.txn = txn
            txn.put(self.table, b"debit", b"")
            end(txn)

        with mock.patch("wharf._threads._PATIENCE_SECONDS", 0), mock.patch("threading.excepthook"):
            for number, end in enumerate(ends):
                with self.subTest(number):
                    with self.assertRaisesRegex(TypeError, "has not finished"):
                        self.db.update(functools.partial(body, end))
                    with self.assertRaisesRegex(TypeError, "has not finished"), self.db.begin() as txn:
                        body(end, txn)
        self.assertEqual(self.rows(), {})

    def test_a_block_is_checked_though_only_its_own_variable_holds_the_transaction(self) -> None:
        def fail() -> None:
            raise LookupError(txn.get(self.table, b"credit"))

        with mock.patch("threading.excepthook", lambda _: None):
            with self.assertRaisesRegex(TypeError, "has not finished"), self.db.begin() as txn:
                txn.put(self.table, b"debit", b"")
                thread = threading.Thread(target=fail)
                thread.start()
                thread.join()
        self.assertEqual(self.rows(), {})

    def test_other_threads_may_do_part_of_the_work_or_other_work(self) -> None:
        may_go_on = threading.Event()
        self.addCleanup(may_go_on.set)

        def write_and_linger(txn: wharf.Transaction, has_written: threading.Event) -> None:
            txn.put(self.table, b"thread", b"")
            has_written.set()
            time.sleep(0.05)

        def body(txn: wharf.Transaction) -> None:
            has_written = threading.Event()
            threading.Thread(target=may_go_on.wait).start()
            leaver = threading.Thread(target=lambda: txn and sys.exit())
            leaver.start()
            leaver.join()
            with ThreadPoolExecutor(1) as pool:
                pool.submit(txn.put, self.table, b"pool", b"").result()
                self.assertIsInstance(pool.submit(txn.put).exception(), TypeError)
            threading.Thread(target=write_and_linger, args=[txn, has_written]).start()
            has_written.wait()

        with mock.patch("wharf._threads._PATIENCE_SECONDS", 3600):
            self.db.update(body)
        self.assertEqual(self.rows(), {b"pool": b"", b"thread": b""})

    def test_a_pools_failed_job_gives_up_its_variables_without_a_collection(self) -> None:
        self.db.update(lambda txn: None)
        gc.disable()
        self.addCleanup(gc.enable)
        argument = threading.Event()
        left = weakref.ref(argument)
        with ThreadPoolExecutor(1) as pool:
            self.assertIsNotNone(pool.submit(lambda given: 1 / 0, argument).exception())
        del argument
        self.assertIsNone(left())

    def test_threads_and_pools_that_were_wrapped_or_bound_earlier_are_watched_too(self) -> None:
        program = """if True:
            import concurrent.futures, sys, threading
            submit, start = concurrent.futures.ThreadPoolExecutor().submit, threading.Thread.start
            def start_traced(thread):
                run = getattr(thread.run, "__func__", thread.run)
                thread.run = lambda: run(thread)
                start(thread)
            threading.Thread.start = start_traced
            import wharf
            db, may_end = wharf.open(sys.argv[1]), threading.Event()
            db.update(lambda txn: submit(int).result(60))
            try:
                db.update(lambda txn: submit(lambda _: may_end.wait(), txn) and None)
                sys.exit("it was not refused")
            except TypeError:
                pass
            finally:
                may_end.set()"""
        subprocess.run([sys.executable, "-c", program, self.path], check=True)

    def test_methods_that_the_work_never_calls_neither_excuse_nor_accuse_it(self) -> None:
        db, table = self.db, self.table

        @dataclasses.dataclass
        class Unit:
            txn: typing.Any = None

            def __enter__(self) -> "Unit":
                self.txn = db.begin().__enter__()
                return self

            def __exit__(self, *failure: object) -> None:
                self.txn.__exit__(*failure)

            async def credit(self) -> None:
                self.txn.put(table, b"credit", b"")

            async def mail(self) -> None:
                pass

        async def main() -> None:
            with self.assertRaisesRegex(TypeError, "has not finished"), Unit() as unit:
                unit.txn.put(table, b"debit", b"")
                credit = asyncio.create_task(unit.credit())
            credit.cancel()
            with Unit() as unit:
                unit.txn.put(table, b"sound", b"")
                mail = asyncio.create_task(unit.mail())
            await mail

        asyncio.run(main())
        self.assertEqual(self.rows(), {b"sound": b""})

    def test_a_block_may_start_work_that_only_shares_its_globals_or_an_object(self) -> None:
        program = """if True:
            import asyncio, sys, types, wharf
            db, store, cycle = wharf.open(sys.argv[1]), types.SimpleNamespace(), []
            cycle.append(cycle)
            async def mail(*_): pass
            async def main():
                global txn
                with db.begin() as txn:
                    store.txn = txn
                    mail(store, cycle)
                    task = asyncio.create_task(mail(store, cycle, mail))
                await task
            asyncio.run(main())"""
        subprocess.run([sys.executable, "-Wignore", "-c", program, self.path], check=True)

    def test_the_coroutines_of_a_finalizer_or_a_signal_handler_are_not_the_bodys(self) -> None:
        kept: list[Coroutine[None, None, None]] = []

        def make_and_drop(*_: object) -> None:
            kept.append(asyncio.sleep(0))
            asyncio.sleep(0).send(None)

        class Client:
            def __del__(self) -> None:
                make_and_drop()

        def collect() -> None:
            cycle: list[object] = [type("Garbage", (), {"__del__": make_and_drop})()]
            cycle.append(cycle)
            del cycle
            gc.collect()

        def handle_signal(*_: object) -> None:
            make_and_drop()

        def body(interrupt: Callable[[], object], slips: bool, txn: wharf.Transaction) -> None:
            txn.put(self.table, b"half" if slips else b"%d" % len(kept), b"")
            interrupt()
            if slips:
                asyncio.sleep(0).send(None)

        before = signal.signal(signal.SIGUSR1, functools.partial(handle_signal))
        self.addCleanup(signal.signal, signal.SIGUSR1, before)
        for interrupt in collect, Client, functools.partial(signal.raise_signal, signal.SIGUSR1):
            with self.subTest(interrupt):
                self.db.update(functools.partial(body, interrupt, False))
                with self.assertRaisesRegex(TypeError, "has not finished"):
                    self.db.update(functools.partial(body, interrupt, True))
        for coroutine in kept:
            coroutine.close()
        self.assertEqual(list(self.rows()), [b"0", b"2", b"4"])
        self.assertEqual(sys.get_coroutine_origin_tracking_depth(), 0)

    def test_a_profile_of_a_body_can_be_saved(self) -> None:
        profile, path = cProfile.Profile(), f"{self.path}.profile"
        profile.runcall(self.db.update, lambda txn: txn.put(self.table, b"k", b"v"))
        profile.dump_stats(path)
        self.assertIn("<lambda>", pstats.Stats(path).get_stats_profile().func_profiles)

    def test_a_body_that_keeps_its_transaction_imports_nothing(self) -> None:
        program = (
            "import sys, wharf; db, kept = wharf.open(sys.argv[1]), []; "
            "sys.meta_path.clear(); db.update(kept.append)"
        )
        subprocess.run([sys.executable, "-c", program, self.path], check=True)

    def test_other_results_are_returned(self):
        for result in [1], iter([1]), range(1), int, self.db:
            self.assertIs(self.db.update(lambda txn: result), result)

    def test_no_commit_is_made_from_inside_an_update(self):
        def commits(db):
            yield lambda: db.update(lambda txn: txn.put(self.table, b"inner", b""))
            yield lambda: db.update_deferred(lambda txn: txn.put(self.table, b"inner", b""))
            yield lambda: db.bulk_load(self.table, [(b"inner", b"")])
            yield lambda: db.table("new")
            yield lambda: self.put(b"inner")
            yield db.compact

        def body(txn):
            for commit in commits(self.db):
                self.assertRaisesRegex(wharf.InvalidArgumentError, "body of an update", commit)
            txn.put(self.table, b"outer", b"")

        self.db.update(body)
        self.assertEqual(self.rows(), {b"outer": b""})

    def test_a_commit_through_another_handle_is_not_repeated_by_a_rerun(self):
        def count(txn):
            txn.put(self.table, b"count", txn.get(self.table, b"count", b"") + b"|")

        def body(txn):
            count(txn)
            other.update(count)

        with wharf.open(self.path) as other:
            self.assertRaisesRegex(wharf.InvalidArgumentError, "body of an update", self.db.update, body)
        self.assertEqual(self.rows(), {b"count": b"|"})


class Files(DatabaseTest):
    def setUp(self):
        super().setUp()
        self.db.bulk_load(self.table, ((b"%04d" % i, bytes(1000)) for i in range(2000)))

    @staticmethod
    def writing(write):
        return type("File", (), {"write": staticmethod(write)})()

    def pipe(self):
        ends = [open(end, mode, buffering=0) for end, mode in zip(os.pipe(), ["rb", "wb"])]
        for end in ends:
            self.addCleanup(end.close)
            os.set_blocking(end.fileno(), False)
        return ends

    def test_a_file_that_would_block_is_an_error(self):
        source, sink = self.pipe()
        wrapper = self.writing(sink.write)
        wrapper.fileno = sink.fileno
        self.assertRaises(BlockingIOError, wharf.verify_backup, source)
        for file in sink, wrapper, self.writing(lambda _: 0):
            self.assertRaises(BlockingIOError, self.db.backup, file)

    def test_a_backup_is_whole_however_the_file_counts(self):
        copy = io.BytesIO()
        for write in (
            lambda data: copy.write(data[:1000]),
            lambda data: copy.write(data) and None,
            lambda data: copy.write(data) > 0,
        ):
            copy.truncate(copy.seek(0))
            size = self.db.backup(self.writing(write))["bytes"]
            self.assertEqual(copy.tell(), size)
            wharf.verify_backup(io.BytesIO(copy.getvalue()))

    def test_callbacks_that_will_not_run_now_are_refused(self):
        async def later(*_):
            pass

        self.assertRaisesRegex(TypeError, "plain function", self.db.backup, self.writing(later))
        self.assertRaisesRegex(TypeError, "plain function", self.db.check, progress=later)


class Objects(DatabaseTest):
    def test_rows_hash_as_their_contents_do(self):
        self.put(b"a", b"b", b"c")
        hashes = list(map(hash, self.db.snapshot().scan(self.table)))
        self.assertEqual(hashes, list(map(hash, self.rows().items())))

    def test_a_row_must_be_an_ordered_pair(self):
        for row in {b"k", b"v"}, {b"key": b"k", b"value": b"v"}:
            self.assertRaisesRegex(TypeError, "pair", self.db.bulk_load, self.table, [row])

    def test_a_timeout_must_be_a_time(self):
        self.assertRaisesRegex(ValueError, "timeout", wharf.open, self.path, timeout=-1)
        self.assertRaises(wharf.InvalidArgumentError, self.db.wait_for_commit, 0, timeout=float("nan"))

    def test_no_class_can_be_subclassed(self):
        for base in wharf.Database, wharf.Snapshot, wharf.Transaction, wharf.Cursor:
            self.assertRaises(TypeError, type, "Derived", (base,), {})


class Import(unittest.TestCase):
    def test_an_interpreter_that_keeps_its_gil_off_is_refused(self):
        # What a free-threaded Python answers under PYTHON_GIL=0.
        program = "import sys; sys._is_gil_enabled = lambda: False; import wharf"
        ended = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
        self.assertIn("ImportError: wharf needs the GIL", ended.stderr)


if __name__ == "__main__":
    unittest.main()

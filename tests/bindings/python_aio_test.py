"""wharf.aio."""
import asyncio
import itertools
import os
import subprocess
import tempfile
import threading
import unittest
import weakref
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import wharf
import wharf.aio


class Aio(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.path = Path(folder.name) / "test.db"
        self.db = await wharf.aio.open(self.path, timeout=120)
        self.addAsyncCleanup(self.db.close)
        self.table = await self.db.table("t")

    def put(self, key, value=b"v"):
        return self.db.update(lambda txn: txn.put(self.table, key, value))

    def rows(self):
        return dict(self.db.snapshot().scan(self.table))

    async def test_a_commit_beside_a_task_that_has_yet_to_write_is_refused(self):
        async def credit(txn):
            await asyncio.sleep(3600)
            txn.put(self.table, b"credit", b"")

        async def commit_plainly(txn):
            txn.commit()

        for begin in self.db.begin, lambda: self.db.blocking.begin().__enter__():
            for commit in self.db.commit, commit_plainly, lambda txn: asyncio.shield(self.db.commit(txn)):
                txn = begin()
                txn.put(self.table, b"debit", b"")
                task = await self.start(credit(txn))
                with self.assertRaisesRegex(TypeError, "has not finished"):
                    await commit(txn)
                task.cancel()
        self.assertEqual(self.rows(), {})

    async def test_work_that_was_cancelled_or_a_generator_that_was_left_stops_no_commit(self):
        async def watchdog(txn):
            await asyncio.sleep(3600)
            txn.rollback()

        async def rows(txn):
            yield txn
            await asyncio.sleep(3600)

        txn = self.db.begin()
        txn.put(self.table, b"k", b"v")
        begun = await self.start(watchdog(txn))
        for task in begun, asyncio.create_task(watchdog(txn)):
            task.cancel()
        async for _ in rows(txn):
            break
        await self.db.commit(txn)
        self.assertEqual(self.rows(), {b"k": b"v"})

    async def test_another_task_or_thread_may_commit_for_the_one_that_began(self):
        for commit in self.db.commit, lambda txn: asyncio.to_thread(txn.commit):
            with self.db.begin() as txn:
                txn.add(self.table, b"count", 1)
                await asyncio.create_task(commit(txn))
        self.assertEqual(int.from_bytes(self.rows()[b"count"], "little"), 2)

    async def start(self, call):
        task = asyncio.create_task(call)
        await asyncio.sleep(0)
        return task

    async def test_a_cancelled_update_commits_nothing_though_the_loop_is_busy(self):
        go_on, has_passed = threading.Event(), threading.Event()
        first = await self.start(self.db.update(lambda txn: go_on.wait(120)))
        cancelled = await self.start(self.put(b"cancelled"))
        last = await self.start(self.db.update(lambda txn: has_passed.set()))
        self.assertTrue(cancelled.cancel())
        go_on.set()
        self.assertTrue(has_passed.wait(120))
        await asyncio.gather(first, last, self.put(b"later"))
        self.assertEqual(self.rows(), {b"later": b"v"})

    async def test_a_cancellation_that_is_on_its_way_through_other_tasks_commits_nothing(self):
        has_begun, go_on, has_passed = threading.Event(), threading.Event(), threading.Event()

        def body(txn):
            has_begun.set()
            go_on.wait(120)
            txn.put(self.table, b"cancelled", b"v")

        async def handler():
            await asyncio.wait_for(self.db.update(body), 120)

        cancelled = await self.start(asyncio.wait_for(handler(), 120))
        await asyncio.to_thread(has_begun.wait, 120)
        last = await self.start(self.db.update(lambda txn: has_passed.set()))
        self.assertTrue(cancelled.cancel())
        go_on.set()
        has_passed.wait(0.3)  # keeps the loop busy
        await asyncio.gather(last, self.put(b"later"))
        self.assertEqual(self.rows(), {b"later": b"v"})

    async def test_updates_do_not_each_look_at_a_crowd_of_idle_tasks(self) -> None:
        done = asyncio.Event()
        idle = asyncio.gather(*(done.wait() for _ in range(1000)))
        slow_looks = mock.patch("time.thread_time", side_effect=itertools.count(step=3600))
        with slow_looks, mock.patch("wharf.aio._tasks_of", wraps=wharf.aio._tasks_of) as looks:
            for _ in range(20):
                await self.put(b"k")
        done.set()
        await idle
        self.assertLessEqual(looks.call_count, 1)

    @unittest.skipUnless(hasattr(asyncio.Task, "cancelling"), "every update waits for the loop")
    async def test_a_backlog_and_an_old_cancellation_do_not_tie_updates_to_the_loop(self) -> None:
        done, has_passed = asyncio.Event(), threading.Event()

        async def swallow() -> None:
            try:
                await done.wait()
            except asyncio.CancelledError:
                await done.wait()

        tasks = [await self.start(swallow()) for _ in range(300)]
        tasks[0].cancel()
        await asyncio.sleep(0)
        go_on = threading.Event()
        tasks.append(await self.start(self.db.update(lambda txn: go_on.wait(120))))
        tasks.append(await self.start(self.db.update(lambda txn: has_passed.set())))
        go_on.set()
        passed = has_passed.wait(20)
        done.set()
        await asyncio.gather(*tasks)
        self.assertTrue(passed)

    async def test_an_update_commits_though_tasks_are_made_during_each_look_at_them(self) -> None:
        made: list[asyncio.Task[None]] = []
        walk = weakref.WeakSet.__iter__

        async def make_task() -> None:
            made.append(asyncio.create_task(asyncio.sleep(0)))

        def disturbed_walk(members: Any) -> Iterator[Any]:
            for member in walk(members):
                yield member
                asyncio.run_coroutine_threadsafe(make_task(), loop).result()

        loop = asyncio.get_running_loop()
        with mock.patch.object(weakref.WeakSet, "__iter__", disturbed_walk):
            await self.put(b"k")
        self.assertEqual(self.rows(), {b"k": b"v"})

    async def cancel_an_update_after_its_body(self) -> asyncio.Task[None]:
        has_run = threading.Event()
        blocking = self.db.blocking

        def after_run(result: object) -> object:
            has_run.set()
            return result

        with mock.patch.object(self.db, "blocking") as spy:
            spy.update_deferred = lambda run: blocking.update_deferred(lambda txn: after_run(run(txn)))
            task = await self.start(self.put(b"cancelled"))
            await asyncio.to_thread(has_run.wait, 120)
        task.cancel()
        return task

    async def test_a_read_is_final_before_the_task_has_heard_of_its_cancellation(self) -> None:
        holder = self.db.blocking.begin_exclusive()
        task = await self.cancel_an_update_after_its_body()
        seen = self.rows()
        holder.rollback()
        await self.db.update(lambda txn: None)
        self.assertTrue(task.cancelled())
        self.assertEqual(self.rows(), seen)

    async def test_a_read_after_a_cancelled_update_is_final(self) -> None:
        holder = self.db.blocking.begin_exclusive()
        await asyncio.wait([await self.cancel_an_update_after_its_body()])
        seen = self.rows()
        holder.rollback()
        await self.db.update(lambda txn: None)
        self.assertEqual(self.rows(), seen)

    async def test_a_read_after_a_cancelled_update_fails_while_its_fate_is_open(self) -> None:
        async with await wharf.aio.open(self.path, timeout=1) as db:
            subprocess.run([os.environ["SET_ROLE"], self.path, "unheard"], check=True)
            is_ordered = threading.Event()
            bodies = (lambda txn: txn.put(self.table, b"k", b"v")), (lambda txn: is_ordered.set())
            tasks = [await self.start(db.update(body)) for body in bodies]
            is_ordered.wait(120)
            tasks[0].cancel()
            await asyncio.wait(tasks[:1])
            self.assertRaises(wharf.BusyError, db.snapshot)
            await asyncio.gather(*tasks, return_exceptions=True)
            subprocess.run([os.environ["SET_ROLE"], self.path, "back"], check=True)
            await db.update(bodies[0])

    async def test_reads_do_not_wait_for_the_timeout_after_a_cancelled_update(self) -> None:
        subprocess.run([os.environ["SET_ROLE"], self.path, "unheard"], check=True)
        is_ordered = threading.Event()
        calls = self.put(b"k"), self.db.update(lambda txn: is_ordered.set())
        tasks = [await self.start(call) for call in calls]
        is_ordered.wait(120)
        tasks[0].cancel()
        await asyncio.wait(tasks[:1])
        self.assertRaisesRegex(wharf.BusyError, "cancelled commit", self.db.snapshot)
        with mock.patch("time.sleep", side_effect=AssertionError("a second read waited")):
            self.assertRaisesRegex(wharf.BusyError, "cancelled commit", self.db.begin)
        subprocess.run([os.environ["SET_ROLE"], self.path, "back"], check=True)
        await asyncio.gather(*tasks, return_exceptions=True)
        await self.put(b"later")
        self.assertIn(b"later", self.rows())

    async def test_begin_shows_no_commit_that_may_yet_be_lost(self):
        subprocess.run([os.environ["SET_ROLE"], self.path, "unheard"], check=True)
        is_ordered = threading.Event()
        calls = self.put(b"lost"), self.db.update(lambda txn: is_ordered.set())
        ended = asyncio.gather(*calls, return_exceptions=True)
        await asyncio.to_thread(is_ordered.wait, 120)
        txn = self.db.begin()
        found = txn.get(self.table, b"lost")
        txn.rollback()
        subprocess.run([os.environ["SET_ROLE"], self.path, "back"], check=True)
        await ended
        await self.put(b"later")
        self.assertIsNone(found)

    async def test_without_a_majority_queued_commits_do_not_time_out_one_by_one(self):
        subprocess.run([os.environ["SET_ROLE"], self.path, "replaced"], check=True)
        runs: list[wharf.Transaction] = []
        async with await wharf.aio.open(self.path, timeout=0.5, local_reads=True) as db:
            told = await asyncio.gather(*(db.update(runs.append) for _ in range(10)), return_exceptions=True)
        self.assertEqual({type(error) for error in told}, {wharf.BusyError})
        self.assertLess(len(runs), 10)

    async def test_a_failure_after_a_commit_is_ordered_leaves_its_outcome_unknown(self):
        with mock.patch.object(self.db, "_notifier") as notifier:
            notifier.expect_durable.side_effect = wharf.StorageError("cannot start a thread")
            with self.assertRaisesRegex(wharf.OutcomeUnknownError, "cannot start a thread"):
                await self.put(b"ordered")
        await self.put(b"later")
        self.assertIn(b"ordered", self.rows())

    async def test_a_commit_needs_no_new_thread_of_pythons(self):
        with mock.patch.object(threading.Thread, "start", side_effect=RuntimeError("can't start new thread")):
            await self.put(b"k")
        self.assertEqual(self.rows(), {b"k": b"v"})

    async def test_many_updates_of_one_key_each_count_once_and_are_seen_when_they_return(self):
        def count(txn):
            number = int(txn.get(self.table, b"n", b"0")) + 1
            txn.put(self.table, b"n", b"%d" % number)
            return number

        async def count_and_look():
            number = await self.db.update(count)
            self.assertGreaterEqual(int(self.rows()[b"n"]), number)
            return number

        self.assertEqual(await asyncio.gather(*(count_and_look() for _ in range(500))), [*range(1, 501)])

    async def test_a_body_that_raises_or_is_a_coroutine_commits_nothing(self):
        def fail(txn):
            txn.put(self.table, b"k", b"v")
            raise KeyError("mine")

        async def later(txn):
            txn.put(self.table, b"k", b"v")

        with self.assertRaisesRegex(KeyError, "mine"):
            await self.db.update(fail)
        with self.assertRaises(TypeError):
            await self.db.update(later)
        self.assertEqual(self.rows(), {})

    async def test_a_transaction_may_span_awaits(self):
        winner, loser = self.db.begin(), self.db.begin()
        for txn in winner, loser:
            txn.put(self.table, b"k", txn.get(self.table, b"k", b"first"))
        await self.db.commit(winner)
        with self.assertRaises(wharf.ConflictError):
            await self.db.commit(loser)
        self.assertEqual(self.rows(), {b"k": b"first"})

    async def test_the_loop_runs_while_a_commit_is_held_up(self):
        with wharf.open(self.path) as other, other.begin_exclusive():
            held = await self.start(self.put(b"k"))
            await asyncio.sleep(0.05)
            self.assertFalse(held.done())
        await held
        self.assertEqual(self.rows(), {b"k": b"v"})

    async def test_an_update_that_is_cancelled_before_its_body_ends_commits_nothing(self):
        began, go_on = threading.Event(), threading.Event()

        def slow(txn):
            txn.put(self.table, b"running", b"v")
            began.set()
            go_on.wait()

        tasks = [await self.start(self.db.update(slow)), await self.start(self.put(b"queued"))]
        await asyncio.to_thread(began.wait)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        go_on.set()
        await self.put(b"later")
        self.assertEqual(list(self.rows()), [b"later"])

    async def test_more_waiters_than_a_database_has_slots_need_no_threads_and_wake_singly(self):
        keys = [b"%05d" % number for number in range(5000)]
        await self.db.update(lambda txn: [txn.put(self.table, key, b"old") for key in keys])
        after = self.db.snapshot().position()
        threads = len(os.listdir("/proc/self/task"))
        tasks = [asyncio.create_task(self.db.wait_for_change(self.table, after, key=key)) for key in keys]
        await asyncio.sleep(0)
        self.assertLess(len(os.listdir("/proc/self/task")), threads + 4)
        await self.put(keys[7])
        self.assertEqual((await tasks[7])[0], "certain")
        await self.put(keys[4000])
        await tasks[4000]
        self.assertEqual(sum(task.done() for task in tasks), 2)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    async def test_a_wait_that_times_out_leaves_the_next_one_working(self):
        after = self.db.snapshot().position()
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.wait_for(self.db.wait_for_commit(after), 0.01)
        waiter = await self.start(self.db.wait_for_commit(after))
        with wharf.open(self.path) as other:
            _, ticket = other.update_deferred(lambda txn: txn.put(self.table, b"k", b"v"))
            await self.db.wait(ticket)
        self.assertEqual(self.rows(), {b"k": b"v"})
        self.assertEqual((await waiter)[0], "certain")

    async def test_a_feed_gives_its_backlog_and_then_each_new_commit_until_it_ends(self):
        feed = self.db.feed(self.db.blocking.enable_feed("t"))
        await self.put(b"old")
        self.assertEqual([change.key for change in await anext(feed)], [b"old"])
        waiter = await self.start(anext(feed))
        await self.db.table("another")
        await self.put(b"new")
        self.assertEqual([change.key for change in await waiter], [b"new"])
        waiter = await self.start(anext(feed))
        await asyncio.to_thread(self.db.blocking.disable_feed)
        with self.assertRaisesRegex(wharf.Error, "feed"):
            await waiter

    async def test_a_feed_leaves_the_loop_free_while_a_standby_installs_a_copy(self):
        async with await wharf.aio.open(self.path, timeout=5) as db:
            feed = db.feed(db.blocking.enable_feed("t"))
            await self.put(b"k")
            await anext(feed)
            subprocess.run([os.environ["SET_ROLE"], self.path, "copying"], check=True)
            waiter = asyncio.ensure_future(anext(feed))
            for _ in range(10):
                await asyncio.sleep(0)
            self.assertFalse(waiter.done())
        with self.assertRaises(wharf.WaitInterruptedError):
            await waiter

    async def test_a_cancelled_open_stops_waiting_for_the_cluster(self):
        subprocess.run([os.environ["SET_ROLE"], self.path, "cut-off"], check=True)
        has_begun, real_open = threading.Event(), wharf.open

        def announce_and_open(*arguments: Any, **options: Any) -> wharf.Database:
            has_begun.set()
            return real_open(*arguments, **options)

        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        with mock.patch("wharf.open", announce_and_open):
            opening = await self.start(wharf.aio.open(self.path, timeout=60))
            self.assertTrue(has_begun.wait(120))
        opening.cancel()
        await asyncio.wait_for(asyncio.to_thread(lambda: None), 30)

    async def test_a_wait_keeps_the_key_that_it_was_called_with(self):
        key = bytearray(b"a")
        wait = self.db.wait_for_change(self.table, self.db.snapshot().position(), key=key)
        key[:] = b"b"
        await self.put(b"a")
        await asyncio.wait_for(wait, 60)

    async def test_a_feed_keeps_the_point_that_it_was_called_with(self):
        after: Any = list(self.db.blocking.enable_feed("t"))
        feed = self.db.feed(after)
        await self.put(b"first")
        after[:] = self.db.snapshot().point()
        await self.put(b"second")
        self.assertEqual([change.key for change in await anext(feed)], [b"first"])

    async def test_a_bad_wait_raises_its_cause(self):
        with self.assertRaisesRegex(wharf.NotFoundError, "no table"):
            await self.db.wait_for_change(wharf.Table(12345), self.db.snapshot().position())
        with self.assertRaisesRegex(wharf.InvalidArgumentError, "no commit has position"):
            await self.db.wait_for_commit(1 << 61)

    async def test_closing_interrupts_a_feed_between_its_waits(self):
        feed = self.db.feed(self.db.blocking.enable_feed("t"))
        await asyncio.gather(anext(feed), self.put(b"k"))
        await self.db.close()
        with self.assertRaises(wharf.WaitInterruptedError):
            await anext(feed)

    async def test_closing_finishes_commits_and_ends_waits(self):
        after = self.db.snapshot().position()
        waiter = await self.start(self.db.wait_for_change(self.table, after, key=b"no"))
        commit = await self.start(self.put(b"k"))
        await self.db.close()
        await commit
        with self.assertRaises(wharf.WaitInterruptedError):
            await waiter
        with self.assertRaisesRegex(wharf.InvalidArgumentError, "closed"):
            await self.put(b"late")
        self.assertEqual(os.listdir(self.path.parent), ["test.db"])
        with wharf.open(self.path) as again:
            self.assertEqual(dict(again.snapshot().scan(self.table)), {b"k": b"v"})


if __name__ == "__main__":
    unittest.main()

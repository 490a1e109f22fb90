"""What the Python trials of growth/ and progress/ share. They run in an empty scratch folder."""

import ctypes
import mmap
import multiprocessing
import os
import random  # noqa: F401 (the trials take their names from here)
import signal
import subprocess  # noqa: F401 (the trials take their names from here)
from pathlib import Path
from time import monotonic, sleep

import wharf

_libc = ctypes.CDLL(None)
_processes = multiprocessing.get_context("fork")
_PR_SET_PDEATHSIG = 1


def _end(word, saw):
    for child in _processes.active_children():
        child.kill()
        child.join()
    print(f"{word}: {saw}", flush=True)
    os._exit(0)


def verdict(is_right, saw):
    _end("right" if is_right else "wrong", saw)


def cannot(why):
    _end("cannot", why)


def control(holds, what):
    """Ends the trial as wrong unless the set-up did what the verdict relies on."""
    if not holds:
        _end("wrong", f"a control step failed: {what}")


def key(number):
    return b"%010d" % number


def counter(value):
    return int.from_bytes(value or b"", "little")


def open_db(folder="db", **options):
    """A database has a folder to itself, so that files_mb need not know its files' names."""
    os.makedirs(folder, exist_ok=True)
    return wharf.open(f"{folder}/data", **options)


def fill(db, name, rows, value=b"v" * 8, key=key):
    table = db.table(name)
    db.bulk_load(table, ((key(n), value) for n in range(rows)))
    return table


def put(db, table, key, value=b"x"):
    db.update(lambda txn: txn.put(table, key, value))


def get(db, table, key):
    with db.snapshot() as snapshot:
        return snapshot.get(table, key)


def timed(work, *arguments):
    start = monotonic()
    work(*arguments)
    return monotonic() - start


def soon(holds, seconds=5):
    """Whether it comes true within that time. Tidying in the background is as good as tidying at once."""
    end = monotonic() + seconds
    while not holds():
        if monotonic() > end:
            return False
        sleep(0.05)
    return True


def files_mb(folder="db"):
    """The space taken by all of a database's files together."""
    return sum(path.stat().st_blocks for path in Path(folder).rglob("*")) * 512 / 1e6


def heap_mb():
    """This process's private memory, less what it has freed."""
    _libc.malloc_trim(0)
    return int(Path("/proc/self/status").read_text().split("RssAnon:")[1].split()[0]) * 1024 / 1e6


def use_cores(count):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-count:])


def shared_numbers(count):
    """Zeros that this process shares with the children that it starts from now on."""
    return memoryview(mmap.mmap(-1, 8 * count)).cast("d")


class Child:
    """Runs work(*arguments) in a process of its own, which dies with this one."""

    def __init__(self, work, *arguments):
        self._answer, writer = _processes.Pipe(duplex=False)

        def run():
            _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            try:
                writer.send(work(*arguments))
            except wharf.Error as error:
                writer.send(RuntimeError(f"{type(error).__name__}: {error}"))

        self._process = _processes.Process(target=run, daemon=True)
        self._process.start()
        writer.close()

    def done(self, seconds=0):
        return self._answer.poll(seconds)

    def result(self, seconds=60):
        """What the work returned, or None if it is still running. If it failed, the trial is wrong."""
        answer = self._answer.recv() if self.done(seconds) else None
        self.kill()
        if isinstance(answer, Exception):
            verdict(False, f"a call failed with {answer}")
        return answer

    def kill(self):
        self._process.kill()
        self._process.join()


class Crowd:
    """Processes that each call step(their number) over and over, until stopped."""

    def __init__(self, size, step):
        self._steps, self._worst = shared_numbers(size), shared_numbers(size)
        self._stopping = shared_numbers(1)
        self._children = [Child(self._repeat, step, me) for me in range(size)]
        control(soon(lambda: all(self._steps), 20), "every process of the crowd made a step")

    def _repeat(self, step, me):
        while not self._stopping[0]:
            seconds = timed(step, me)
            self._worst[me] = max(self._worst[me], seconds)
            self._steps[me] += 1
        return True

    def steps(self):
        return int(sum(self._steps))

    def rate(self, seconds):
        start, before = monotonic(), self.steps()
        sleep(seconds)
        return (self.steps() - before) / (monotonic() - start)

    def worst(self):
        """The longest step since this was last asked, in seconds."""
        seconds = max(self._worst)
        for me in range(len(self._worst)):
            self._worst[me] = 0
        return seconds

    def stop(self):
        """Returns how many steps were made."""
        self._stopping[0] = 1
        control(all(child.result(15) for child in self._children), "the crowd stopped when asked")
        return self.steps()

"""A job queue shared by processes, in which a worker may die at any moment and no job is lost.

A worker takes a job by moving it to a later time, so an abandoned job comes due again by itself.
Usage: job_queue.py NEW_DATABASE
"""

import multiprocessing
import os
import signal
import sys
import time

import wharf

JOB_COUNT = 200
WORKER_COUNT = 4
LEASE_SECONDS = 0.5


def time_key(seconds_from_now: float) -> bytes:
    return (time.time_ns() + int(seconds_from_now * 1e9)).to_bytes(8, "big")


class Queue:
    def __init__(self, path: str):
        self.db = wharf.open(path)
        self.due = self.db.table("due")
        self.results = self.db.table("results")

    def add(self, txn: wharf.Transaction, job: bytes, delay: float = 0) -> bytes:
        key = time_key(delay) + job
        txn.put(self.due, key, job)
        return key

    def take(self, txn: wharf.Transaction) -> tuple[bytes, bytes] | None:
        """If two workers take the same job, one of them conflicts, and update runs it again."""
        for key, job in txn.scan(self.due, end=time_key(0)):
            txn.erase(self.due, key)
            return self.add(txn, job, LEASE_SECONDS), job
        return None

    def finish(self, txn: wharf.Transaction, key: bytes, result: bytes) -> None:
        """Does nothing if the lease ran out and another worker has the job now."""
        if job := txn.get(self.due, key):
            txn.erase(self.due, key)
            txn.put(self.results, job, result)


def square(job: bytes) -> bytes:
    return b"%d" % (int(job) ** 2)


def work(queue: Queue, dies: bool) -> None:
    while queue.db.snapshot().scan(queue.due).first():
        if taken := queue.db.update(queue.take):
            if dies:
                os.kill(os.getpid(), signal.SIGKILL)
            key, result = taken[0], square(taken[1])
            queue.db.update(lambda txn: queue.finish(txn, key, result))
        else:
            time.sleep(0.01)


def main(path: str) -> int:
    queue = Queue(path)
    with queue.db.begin() as txn:
        for number in range(JOB_COUNT):
            queue.add(txn, b"%d" % number)

    workers = [multiprocessing.Process(target=work, args=(queue, i == 0)) for i in range(WORKER_COUNT)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()

    with queue.db.snapshot() as snap:
        right = sum(result == square(job) for job, result in snap.scan(queue.results))
    print(f"{right} of {JOB_COUNT} jobs are done")
    return 0 if right == JOB_COUNT else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))

"""What the gateways in Python share."""

import argparse
import bisect
import itertools
import random
from collections.abc import Iterable

CONTAINERS_PER_GB = 4_000_000
ACCOUNT_COUNT = 100_000
HOLDS_MAX = 3
REPORT_ROWS_PER_SECOND = 200_000
SCRAMBLE = 2_654_435_761  # a prime above any count of rows, so multiplying by it permutes them


def expect(holds: bool, what: str) -> None:
    if not holds:
        raise AssertionError(what)


def container_key(number: int) -> bytes:
    return b"CNTR%012d" % number


class Zipf:
    """Scrambled, with exponent 0.99. Exact for the hottest ranks; beyond them the sum is an integral."""

    EXACT_RANKS = 1000

    def __init__(self, count: int) -> None:
        self.count = count
        self.head = list(itertools.accumulate(rank**-0.99 for rank in range(1, self.EXACT_RANKS + 1)))
        self.edge = (self.EXACT_RANKS + 0.5) ** 0.01
        self.total = self.head[-1] + 100 * ((count + 0.5) ** 0.01 - self.edge)

    def draw(self) -> int:
        mass = random.random() * self.total
        if mass < self.head[-1]:
            rank = bisect.bisect(self.head, mass)
        else:
            rank = int(((mass - self.head[-1]) / 100 + self.edge) ** 100 - 0.5)
        return rank * SCRAMBLE % self.count


def parser_for(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--dir", help="where the database goes; by default the temporary folder")
    parser.add_argument("--gb", type=float, default=1, help="of containers")
    parser.add_argument("--processes", type=int, default=48)
    parser.add_argument("--seconds", type=float, default=30)
    return parser


def roles_of(writers: int) -> list[str]:
    shares = ["scanner"] * 29 + ["billing"] * 11 + ["customs"] * 7
    return [shares[(worker + 1) * len(shares) // writers - 1] for worker in range(writers)]


def figures_of(waits_of: Iterable[Iterable[int]], seconds: float) -> dict[str, float]:
    """From each worker's waits, in nanoseconds."""
    waits = sorted(itertools.chain(*waits_of))
    p50, p99 = (waits[int(len(waits) * share)] / 1e6 for share in (0.5, 0.99))
    return {"commits_per_s": len(waits) / seconds, "p50_ms": p50, "p99_ms": p99}

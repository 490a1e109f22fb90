"""The series: for each question, the workloads that answer it. Each takes the command line's options."""

from argparse import Namespace
from collections.abc import Callable
from dataclasses import dataclass
from typing import Optional

WHARF_ONLY = ("wharf",)
# Threads cannot be killed singly, and a killed Berkeley DB worker leaves the others stuck until recovery.
SURVIVE_FAULTS = ("wharf", "wharf-c", "sqlite", "lmdb")
SHAPES = "read-mostly", "delete-heavy", "long-keys", "mixed-sizes", "many-tables", "bursts"


@dataclass(frozen=True)
class Workload:
    name: str
    arguments: list[str]  # of wharf-bench, or a program of ../python and its own
    engines: Optional[tuple[str, ...]] = None  # those that can run it; None for all
    spoils_data: bool = False  # so it gets its own, which is loaded for each run


def bench(line: str, engines: Optional[tuple[str, ...]] = None) -> Workload:
    return Workload(line, line.split(), engines)


def gateway(options: Namespace, rate: int, extra: str = "", processes: int = 0,
            engines: Optional[tuple[str, ...]] = None) -> Workload:
    processes = processes or options.processes
    line = f"gateway --processes {processes} --rate {rate} {extra}".strip()
    times = f"--seconds {options.seconds} --report-seconds {options.report_seconds}"
    return Workload(line, f"{line} {times}".split(), engines)


def play(options: Namespace, name: str, situations: list[str], extra: str = "",
         spoils_data: bool = False) -> Workload:
    line = (f"gateway --processes {options.processes} --rate {options.rate} "
            f"--report-seconds {options.report_seconds} --pause {options.pause_seconds} {extra}")
    cues = [f"--situation={situation}" for situation in situations]
    return Workload(name, line.split() + cues, WHARF_ONLY, spoils_data=spoils_data)


def crowds(options: Namespace) -> list[Workload]:
    return [gateway(options, 0, processes=200), gateway(options, 0, "--deferred 8", engines=WHARF_ONLY),
            gateway(options, 0, "--deferred 512 --batch 32", engines=WHARF_ONLY),
            gateway(options, 0, processes=1000), gateway(options, options.rate, processes=1000)]


def held_up(options: Namespace) -> list[Workload]:
    # A reset comes round only now and then, and the writes of the next checkpoint follow it.
    steps = ("checkpoint.before_reset,commit.before_order,commit.after_order,flush.before_sync,"
             "read.mid_copy,checkpoint.before_write")
    # The throttled workers' queues take a while to drain, so they go last.
    groups = [f"{group}@{options.seconds}" for group in ("half-stopped", "frozen", "throttled")]
    holders = [f"exclusive-killed{kind}@2" for kind in ("", "-with-child", "-in-namespace")]
    at_steps = [f"stopped-at-step@{options.seconds}:{steps}", f"killed-at-step@0:{steps}"]
    return [play(options, "steps", at_steps), play(options, "groups", groups),
            play(options, "dead holders", holders),
            play(options, "a stopped holder", ["exclusive-stopped@2.5"], "--timeout 1")]


def guests(options: Namespace) -> list[Workload]:
    seconds = options.brief_seconds
    writers = [f"{name}@{seconds}" for name in ("slow-code", "many-keys", "many-bytes", "open-commit-close")]
    readers = [f"reads@{seconds}:{count}{keys}" for count in (1, 32) for keys in ("", ",uniform")]
    return [play(options, "writers", writers), play(options, "readers", readers),
            play(options, "watchers", [f"watchers@{seconds}:{idle}" for idle in (0, 100)]),
            play(options, "one hot key", [f"hot-key@{seconds}"], "--rate 0 --pause 0")]


def snapshot(options: Namespace) -> list[Workload]:
    # The pauses outlast the usual report, so that they show the writers and the space without the snapshot.
    return [play(options, name, [f"{name}@{options.seconds}"], f"--pause {2 * options.report_seconds}")
            for name in ("held-snapshot", "held-snapshot-killed")]


def operations(options: Namespace) -> list[Workload]:
    """The commands run in the data's folder, and find the build's own `wharf`."""
    def rows(table: str, count: int) -> str:
        row = f'{{\\"table\\":\\"{table}\\",\\"key\\":\\"&\\",\\"value\\":\\"$(printf %0300d 0)\\"}}'
        return f'seq -f %08.0f {count} | sed "s/.*/{row}/"'

    count = int(options.gb * 500_000)
    once = ["wharf backup gateway.db - | wharf verify -", "wharf backup gateway.db full",
            "wharf backup gateway.db increment --since full", "wharf verify full increment",
            "wharf restore restored full increment", "wharf check gateway.db",
            "wharf salvage gateway.db salvaged", "wharf dump gateway.db | wc -c",
            f"{rows('junk', count)} | wharf load gateway.db --bulk",
            f"{rows('kept', count // 10)} | wharf load gateway.db", "wharf drop gateway.db junk",
            "wharf compact gateway.db", "wharf checkpoint gateway.db", "wharf top gateway.db --limit 2",
            "wharf watch gateway.db events --limit 1000"]
    repeated = ["wharf stat gateway.db", "wharf tables gateway.db", "wharf put gateway.db kept key value",
                "wharf get gateway.db kept key", "wharf scan gateway.db containers --limit 1000"]
    commands = [f"command@0:{line}" for line in once] + [f"command@2:{line}" for line in repeated]
    return [play(options, "commands", commands, spoils_data=True)]


def reads(options: Namespace) -> list[Workload]:
    lines = [f"reads --readers {count}{keys}" for count in (1, 32) for keys in ("", " --uniform")]
    return [bench(f"{line} --seconds {options.brief_seconds}") for line in lines] + [bench("scans")]


def alone(options: Namespace) -> list[Workload]:
    return [bench(f"{name} --seconds {options.brief_seconds}")
            for name in ("single-writer", "open-commit-close", "idle")]


def python(options: Namespace) -> list[Workload]:
    """These keep their rows in memory too, so they get a small share of the scale."""
    calls = [bench(f"calls.py --value-bytes {size} --gb {options.gb / 500:g}", ("wharf", "lmdb"))
             for size in (100, 100_000)]
    line = f"gateway.py --gb {options.gb / 10:g}"
    line += f" --processes {options.processes} --seconds {options.brief_seconds}"
    return [*calls, bench(line, WHARF_ONLY)]


SERIES: dict[str, Callable[[Namespace], list[Workload]]] = {
    "steady": lambda options: [gateway(options, options.rate)],
    "faults": lambda options: [gateway(options, options.rate, "--faults", engines=SURVIVE_FAULTS)],
    "saturated": lambda options: [gateway(options, 0)],
    "rates": lambda options: [gateway(options, options.rate * fifths // 5) for fifths in (6, 8, 10, 12)],
    "crowds": crowds,
    "held-up": held_up,
    "guests": guests,
    "snapshot": snapshot,
    "operations": operations,
    "reads": reads,
    "alone": alone,
    "loads": lambda options: [bench(line) for line in (
        "load", "load --random", "load --value-bytes 1000000", "load --random --value-bytes 100000",
        "turnover")],
    "shapes": lambda options: [
        bench(f"shape --shape {shape} --processes {options.processes} --seconds {options.brief_seconds}")
        for shape in SHAPES],
    "python": python,
}

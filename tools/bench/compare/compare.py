"""Runs the gateway on Wharf, its peers and the ceiling, and writes a table and plots.

Each result is appended to results.jsonl in --out as it arrives. Running again with the same --out runs
only what is missing, so a comparison can be stopped, resumed, or made one engine at a time.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

import operations
import plots
from results import Figures, Results, lead, markdown, run_bench, summary

CEILING_PAGES_PER_100_COMMITS = 35
CEILING_PAGES_PER_COMMIT_MIN = 0.34
CEILING_LOG_BYTES = 256 << 20


@dataclass(frozen=True)
class Contender:
    name: str
    engine: str
    tuning: tuple[str, ...] = ()


@dataclass(frozen=True)
class Load:
    name: str
    rate: int
    faults: bool = False


CONTENDERS = [
    Contender("Wharf", "wharf"),
    Contender("the ceiling", "ceiling"),
    Contender("SQLite", "sqlite"),
    Contender("SQLite, mmap", "sqlite", ("mmap",)),
    Contender("SQLite, mutex", "sqlite", ("mutex",)),
    Contender("SQLite, mutex and mmap", "sqlite", ("mutex", "mmap")),
    Contender("LMDB", "lmdb"),
    Contender("Berkeley DB", "bdb"),
    Contender("Berkeley DB, late sync", "bdb", ("late-sync",)),
    Contender("RocksDB (threads)", "rocksdb"),
]
ENGINES = list(dict.fromkeys(contender.engine for contender in CONTENDERS))
LOADS = {
    "saturated": Load("saturated", 0),
    "peak": Load("25,000/s", 25_000),
    "light": Load("2,000/s", 2_000),
    "faults": Load("2,000/s with faults", 2_000, faults=True),
}
# Threads cannot be killed singly, and a killed Berkeley DB worker leaves the others stuck until recovery.
SURVIVE_FAULTS = {"wharf", "sqlite", "lmdb"}


def write_zeros(path: Path, size_bytes: int) -> None:
    if not path.exists() or path.stat().st_size != size_bytes:
        subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=4k", f"count={size_bytes // 4096}",
                        "conv=fsync", "status=none"], check=True)


def run_ceiling(options: argparse.Namespace, load: Load) -> Figures:
    directory = options.dir / "ceiling"
    directory.mkdir(parents=True, exist_ok=True)
    write_zeros(directory / "log", CEILING_LOG_BYTES)
    write_zeros(directory / "main", options.ceiling_gb << 30)
    output = subprocess.check_output(
        [options.programs / "wharf-ceiling", directory, f"procs={options.processes}", f"rate={load.rate}",
         f"secs={options.seconds}", f"main_gb={options.ceiling_gb}",
         f"pages_per_100={CEILING_PAGES_PER_100_COMMITS}"], text=True)
    found = re.search(r"=> (\d+) commits/s .* p99=(\d+) .* max=(\d+) us, .* (\d+) pages/s, (\d+) us", output)
    if not found:
        sys.exit(f"cannot read the ceiling's output: {output}")
    commits, p99_us, max_us, pages, cpu_us = map(int, found.groups())
    figures: Figures = {"commits_per_s": commits, "p99_ms": p99_us / 1000, "max_ms": max_us / 1000,
                        "cpu_us_per_commit": cpu_us}
    if pages < CEILING_PAGES_PER_COMMIT_MIN * commits:
        figures["failure"] = f"its page writes fell behind, at {pages} a second"
    return figures


def run_gateway(options: argparse.Namespace, contender: Contender, load: Load) -> Figures:
    if contender.engine == "rocksdb":  # it may replay stale records from recycled logs
        shutil.rmtree(options.dir / contender.engine, ignore_errors=True)
    arguments = ["gateway", "--processes", options.processes, "--seconds", options.seconds,
                 "--report-seconds", options.report_seconds, "--rate", load.rate]
    arguments += [f"--tune={tuning}" for tuning in contender.tuning] + ["--faults"] * load.faults
    return run_bench(options, contender.engine, arguments)


def run_missing(options: argparse.Namespace, results: Results, contenders: list[Contender]) -> None:
    """Contenders take turns, so that a slow spell of the machine does not fall on one of them."""
    for repeat in range(options.repeats):
        for load in (LOADS[name] for name in options.loads):
            for contender in contenders:
                if load.faults and contender.engine not in SURVIVE_FAULTS:
                    continue
                if len(results.runs(contender.name, load.name)) > repeat:
                    continue
                figures = (run_ceiling(options, load) if contender.engine == "ceiling"
                           else run_gateway(options, contender, load))
                results.add(contender.name, load.name, figures)
                outcome = figures.get("failure") or "{commits_per_s}/s, p99 {p99_ms} ms".format(**figures)
                print(f"run {repeat + 1}, {load.name}, {contender.name}: {outcome}", flush=True)


def remarks(runs: list[Figures]) -> str:
    notes = [f"a run is left out: {run['failure']}" for run in runs if "failure" in run]
    notes += ["the rate did not hold" for run in runs if run.get("rate_holds") is False]
    notes += [f"burst: {reason}" for run in runs for reason in run.get("burst_because", [])]
    return "; ".join(dict.fromkeys(notes))


def table(results: Results, load: Load) -> Optional[str]:
    columns = {"commits_per_s": "commits/s", "p99_ms": "p99, ms", "max_ms": "longest wait, ms",
               "fewest_commits": "fewest commits by a worker", "cpu_us_per_commit": "CPU µs a commit",
               "device_bytes_per_commit": "device bytes a commit"}
    wharf_rates = results.values("Wharf", load.name, "commits_per_s") if load.rate == 0 else []
    rows = []
    for name in (contender.name for contender in CONTENDERS if results.runs(contender.name, load.name)):
        row = [name] + [summary(results.values(name, load.name, figure)) for figure in columns]
        if wharf_rates:
            row.append(lead(wharf_rates, results.values(name, load.name, "commits_per_s")))
        rows.append(row + [remarks(results.runs(name, load.name))])
    if not rows:
        return None
    header = [load.name, *columns.values()] + ["Wharf's lead"] * bool(wharf_rates) + ["remarks"]
    return markdown(header, rows)


def write_report(options: argparse.Namespace, results: Results, versions: dict[str, str]) -> None:
    parts = [f"The data is {options.gb:g} GB. The gateway has {options.processes} processes and runs for "
             f"{options.seconds} s. Each cell is the median, with the range in brackets.",
             "Versions: " + ", ".join(f"{engine} {version}" for engine, version in versions.items()) + "."]
    parts += filter(None, [*(table(results, load) for load in LOADS.values()), operations.table(results)])
    (options.out / "comparison.md").write_text("\n\n".join(parts) + "\n")
    for name, load in LOADS.items():
        figure, title = ("p99_ms", "p99 wait in ms") if load.rate else ("commits_per_s", "Durable commits/s")
        runs = {contender.name: values for contender in CONTENDERS
                if (values := results.values(contender.name, load.name, figure))}
        if runs:
            plots.plot_bars(options.out / f"{name}.svg", f"{title}, {load.name}", runs, load.rate > 0)
    print(f"Wrote comparison.md and the plots into {options.out}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/compare", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--programs", type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("--dir", type=Path, required=True, help="for the data, in a folder for each engine")
    parser.add_argument("--out", type=Path, default=Path("build/compare"), help="for the results")
    parser.add_argument("--gb", type=float, default=10, help="scale of the data")
    parser.add_argument("--ceiling-gb", type=int, default=16, help="size of the ceiling's main file")
    parser.add_argument("--processes", type=int, default=48, help="worker processes")
    parser.add_argument("--seconds", type=int, default=65, help="length of a run")
    parser.add_argument("--report-seconds", type=float, default=60, help="life of a report's snapshot")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each")
    parser.add_argument("--engines", nargs="+", choices=ENGINES, default=ENGINES, help="what to run")
    parser.add_argument("--loads", nargs="*", choices=LOADS, default=list(LOADS), help="under which loads")
    parser.add_argument("--operations", nargs="*", choices=operations.OPERATIONS,
                        help="also set Wharf beside LMDB on these; all of them if none is named")
    return parser.parse_args()


def pin_settings(options: argparse.Namespace) -> None:
    """Refuses to mix runs of different sizes in one table."""
    settings = {name: getattr(options, name)
                for name in ("gb", "ceiling_gb", "processes", "seconds", "report_seconds")}
    path = options.out / "settings.json"
    if path.exists() and json.loads(path.read_text()) != settings:
        sys.exit(f"{options.out} holds results for {path.read_text()}; name another --out")
    path.write_text(json.dumps(settings))


def main() -> None:
    options = parse_options()
    options.out.mkdir(parents=True, exist_ok=True)
    pin_settings(options)
    listing = subprocess.check_output([options.programs / "wharf-bench", "engines"], text=True)
    versions = dict(line.split() for line in listing.splitlines())
    absent = set(options.engines) - set(versions) - {"ceiling"}
    if absent:
        print(f"Not in this build, and left out: {', '.join(sorted(absent))}")
    results = Results(options.out / "results.jsonl")
    present = set(options.engines) - absent
    run_missing(options, results, [contender for contender in CONTENDERS if contender.engine in present])
    if options.operations is not None:
        operations.run_missing(options, results, present)
    write_report(options, results, versions)
    if any(run.get("correct") is False for run in results.all):
        sys.exit("Some runs failed or gave a wrong answer; results.jsonl has the reasons.")


if __name__ == "__main__":
    main()

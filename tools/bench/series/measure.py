"""Runs each workload of the named series on Wharf and on other contenders, in turn, and tabulates it.

Options after -- go to every run of wharf-bench's gateway. docs/reference/benchmarks.md has the rest.
"""

import argparse
import json
import random
import re
import sys
from pathlib import Path

import tables
from catalogue import SERIES, Workload
from contenders import ENGINES, Contender, Figures


def count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("must be at least 1")
    return int(text)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/measure", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("dir", type=Path, help="for the data, which is kept for later runs, and the results")
    add("series", nargs="+", choices=SERIES, metavar="SERIES", help=", ".join(SERIES))
    add("--with", dest="others", nargs="+", default=[], metavar="CONTENDER",
        help=f"{', '.join(list(ENGINES)[1:])}, or NAME=BUILD for another build of Wharf")
    add("--build", type=Path, default=Path(__file__).resolve().parents[3] / "build", help="Wharf's build")
    add("--gb", type=float, default=10, help="scale of the data")
    add("--processes", type=count, default=48, help="worker processes")
    add("--rate", type=count, default=25_000, help="arrivals a second, unless the workload saturates")
    add("--repeats", type=count, default=3, help="runs of each workload by each contender")
    add("--seconds", type=count, default=65, help="of a plain gateway run, a stop or a held snapshot")
    add("--brief-seconds", type=float, default=10, help="of other situations and benchmarks")
    add("--report-seconds", type=float, default=60, help="life of a report's snapshot")
    add("--pause-seconds", type=float, default=5, help="before and after each situation")
    add("--plots", action="store_true", help="also draw each workload's main figure")
    words = sys.argv[1:]
    own = words.index("--") if "--" in words else len(words)
    options = parser.parse_args(words[:own])
    options.gateway_options = words[own + 1:]
    options.dir = options.dir.resolve()
    return options


def run_in_turn(options: argparse.Namespace, workload: Workload, contenders: list[Contender],
                stem: Path) -> tables.Runs:
    """Each repeat starts one contender further on, so that a slow spell of the disk favours none."""
    able = [each for each in contenders if workload.engines is None or each.engine in workload.engines]
    runs: tables.Runs = {contender.name: [] for contender in able}

    def keep(name: str, figures: Figures) -> None:
        runs[name].append(figures)
        with (stem.parent / "results.jsonl").open("a") as file:
            print(json.dumps({"workload": workload.name, "contender": name, **figures}), file=file)
        print(f"{workload.name}: {name}", *tables.remarks(figures), sep="; ", file=sys.stderr, flush=True)

    for repeat in range(options.repeats):
        seed = random.getrandbits(32)
        for turn in range(len(able)):
            contender = able[(repeat + turn) % len(able)]
            figures = contender.run(options, workload, seed, Path(f"{stem}-{contender.name}-{repeat + 1}"))
            keep(contender.name, {"seed": seed, **figures})
    return runs


def plot(stem: Path, title: str, runs: tables.Runs) -> None:
    import plots  # only this needs matplotlib

    values = tables.values_by_figure(runs)
    is_open_loop = any(run.get("rate") for run in runs["wharf"])
    if figure := next((name for name in values if name == "p99_ms" or not is_open_loop), None):
        plots.plot_bars(Path(f"{stem}.svg"), f"{figure}: {title}", values[figure], logarithmic=is_open_loop)


def main() -> None:
    options = parse_options()
    names = dict.fromkeys(["wharf", *options.others])
    contenders = [Contender.parse(name, options.build) for name in names]
    versions = ", ".join(f"{contender.name} {contender.version()}" for contender in contenders)
    options.dir.mkdir(parents=True, exist_ok=True)
    out = next(path for index in range(1, 10**6) if not (path := options.dir / f"results-{index}").exists())
    out.mkdir()

    def publish(text: str) -> None:
        print(text, flush=True)
        with (out / "tables.md").open("a") as file:
            print(text, file=file)

    publish(f"`scripts/measure {' '.join(sys.argv[1:])}`: {versions}\n")
    failures = 0
    for series in dict.fromkeys(options.series):
        for workload in SERIES[series](options):
            stem = out / re.sub(r"\W+", "-", f"{series} {workload.name}")
            runs = run_in_turn(options, workload, contenders, stem)
            publish(tables.table(workload.name, runs))
            if options.plots:
                plot(stem, workload.name, runs)
            failures += sum("failure" in run for own_runs in runs.values() for run in own_runs)
    print(f"The results are in {out}", file=sys.stderr)
    if failures:
        sys.exit(f"FAILED: {failures} runs")


if __name__ == "__main__":
    main()

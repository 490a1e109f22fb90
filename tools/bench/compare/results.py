"""Running wharf-bench, keeping its figures, and putting them into tables."""

import argparse
import json
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any

from plots import number

Figures = dict[str, Any]


def run_bench(options: argparse.Namespace, engine: str, arguments: list[Any]) -> Figures:
    command = [options.programs / "wharf-bench", *arguments, "--json", "--dir", options.dir / engine,
               "--engine", engine, "--gb", options.gb]
    with (options.out / "progress.log").open("a") as progress:
        done = subprocess.run([str(word) for word in command], stdout=subprocess.PIPE, stderr=progress)
    if not done.stdout:
        sys.exit(f"wharf-bench gave no figures; see {progress.name}")
    return json.loads(done.stdout.splitlines()[-1])


class Results:
    """Every run so far, in a file with one line of JSON for each."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.all = [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []

    def add(self, contender: str, load: str, figures: Figures) -> None:
        self.all.append({"contender": contender, "load": load, **figures})
        with self.path.open("a") as file:
            print(json.dumps(self.all[-1]), file=file)

    def runs(self, contender: str, load: str) -> list[Figures]:
        return [run for run in self.all if (run["contender"], run["load"]) == (contender, load)]

    def values(self, contender: str, load: str, figure: str) -> list[float]:
        return [run[figure] for run in self.runs(contender, load)
                if "failure" not in run and run.get(figure) is not None]


def summary(values: list[float]) -> str:
    if len(values) < 2:
        return number(values[0]) if values else ""
    return f"{number(statistics.median(values))} ({number(min(values))} to {number(max(values))})"


def lead(above: list[float], below: list[float]) -> str:
    """The ratio of the medians."""
    if not above or not below or statistics.median(below) == 0:
        return ""
    return f"{statistics.median(above) / statistics.median(below):.2f}x"


def markdown(header: list[str], rows: list[list[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows])

"""Sets the contenders' runs of one workload side by side."""

import re
import statistics
from collections.abc import Iterator
from typing import Any

from contenders import Figures

Runs = dict[str, list[Figures]]  # by contender, Wharf first

# The figures that a table has, by their paths. results.jsonl has all the others.
SHOWN = re.compile(r"""
    \w+_per_s | \w+_ratio | \w+_ns | (commits\.|gets\.|floor_)?p99_ms | (p50|p999|max|reopen)_ms
  | \w+_per_commit
  | longest_unpaused_sync_ms | offered | dropped | left_out | fewest_commits | (main|side_peak)_mb
  | most_cpu_percent
  | .*:\ ( gets_per_s | (p50|p99|max|\w+_after)_ms | (held|fresh)\.scan_ns_per_row | (before|after)\.p99_ms
         | during\.(commits_per_s|p99_ms|max_ms|longest_sync_ms|side_peak_mb) | .*\.at_fault\.gap_ms )
""", re.VERBOSE)


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def flatten(figures: Figures, prefix: str = "") -> Iterator[tuple[str, Any]]:
    for name, value in figures.items():
        if name == "situations":
            for situation in value:
                label = f"{situation['name']} {'' if 'steps' in situation else situation['argument']}"
                yield from flatten(situation, f"{label.strip()}: ")
        elif name == "steps":
            yield from flatten({step["step"]: step for step in value}, prefix)
        elif isinstance(value, dict):
            yield from flatten(value, f"{prefix}{name}.")
        else:
            yield prefix + name, value


def values_by_figure(runs: Runs) -> dict[str, dict[str, list[float]]]:
    """For each figure that is shown, each contender's values. Failed runs are left out."""
    found: dict[str, dict[str, list[float]]] = {}
    for contender, own_runs in runs.items():
        for path, value in (pair for run in own_runs if "failure" not in run for pair in flatten(run)):
            if value is not None and SHOWN.fullmatch(path):
                found.setdefault(path, {}).setdefault(contender, []).append(value)
    return found


def remarks(run: Figures) -> list[str]:
    notes = [f"FAILED, and left out: {run['failure']}"] if "failure" in run else []
    notes += ["the rate did not hold"] if run.get("rate_holds") is False else []
    return notes + [f"a burst: {reason}" for reason in run.get("burst_because", [])]


def cell(values: list[float], wharf_values: list[float]) -> str:
    """The median, the range, and how many times that median Wharf's is."""
    if not values:
        return ""
    median = statistics.median(values)
    text = number(median) + (f" ({number(min(values))} to {number(max(values))})" if len(values) > 1 else "")
    if wharf_values and wharf_values is not values and median != 0:
        text += f"; Wharf {number(statistics.median(wharf_values) / median)}x"
    return text


def table(title: str, runs: Runs) -> str:
    rows = [[f"`{title}`", *runs], ["---"] + ["--:"] * len(runs)]
    for path, values in values_by_figure(runs).items():
        cells = (cell(values.get(contender, []), values.get("wharf", [])) for contender in runs)
        rows.append([path.replace("|", r"\|"), *cells])
    notes = [f"- {contender}, run {count}: {'; '.join(remarks(run))}"
             for contender, own_runs in runs.items() for count, run in enumerate(own_runs, 1) if remarks(run)]
    return "\n".join([*(f"| {' | '.join(row)} |" for row in rows), "", *notes]).rstrip() + "\n"

"""SVG plots of benchmark results. As a program, it plots one gateway timeline."""

import argparse
import csv
import statistics
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter

from tables import number

WHARF_COLOR = "#1f6feb"
OTHER_COLOR = "#8c959f"
MARK_STYLES = {"kill": ("x", "#cf222e"), "stop": ("|", OTHER_COLOR), "long-stop": ("s", "#bf8700")}

# Text stays text, and the same data gives the same file.
matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "wharf", "font.size": 10,
                            "axes.spines.top": False, "axes.spines.right": False})


def save(figure: Figure, path: Path) -> None:
    figure.savefig(path, metadata={"Date": None} if path.suffix == ".svg" else None)


def plot_bars(path: Path, title: str, runs_by_name: dict[str, list[float]], logarithmic: bool) -> None:
    """One bar for each name's median, with a line over the range of its runs."""
    figure = Figure(figsize=(8, 1.2 + 0.4 * len(runs_by_name)), layout="constrained")
    axes: Any = figure.subplots()
    for name, runs in runs_by_name.items():
        median = statistics.median(runs)
        axes.barh(name, median, xerr=[[median - min(runs)], [max(runs) - median]], log=logarithmic,
                  color=WHARF_COLOR if name == "wharf" else OTHER_COLOR)
        axes.annotate(number(median), (max(runs), name), (5, 0), textcoords="offset points", va="center")
    axes.invert_yaxis()
    axes.margins(x=0.12)
    axes.xaxis.set_major_formatter(FuncFormatter(lambda value, _: number(value)))
    axes.set_title(title, loc="left")
    save(figure, path)


def plot_marks(axes: Any, rows: list[dict[str, str]]) -> None:
    seconds_by_mark: dict[str, list[int]] = {}
    for row in rows:
        for mark in row["faults"].split():
            seconds_by_mark.setdefault(mark.partition("=")[0], []).append(int(row["second"]))
    for mark, seconds in sorted(seconds_by_mark.items()):
        marker, color = MARK_STYLES.get(mark, ("o", WHARF_COLOR))
        axes.scatter(seconds, [mark] * len(seconds), marker=marker, color=color, s=14)
    axes.margins(y=0.3)
    if not seconds_by_mark:
        axes.set_yticks([])


def plot_timeline(timeline: Path, path: Path) -> None:
    with timeline.open() as file:
        rows = list(csv.DictReader(file))
    seconds = [int(row["second"]) for row in rows]
    figure = Figure(figsize=(9, 6), layout="constrained")
    panels: Any = figure.subplots(3, sharex=True, height_ratios=[3, 3, 1.2])
    waits, sizes, marks = panels
    for axes, column, label, color in [(waits, "max_ms", "longest", OTHER_COLOR),
                                       (waits, "p99_ms", "p99", WHARF_COLOR),
                                       (sizes, "backlog_mb", "not yet checkpointed", OTHER_COLOR),
                                       (sizes, "log_mb", "log file", WHARF_COLOR)]:
        axes.plot(seconds, [float(row[column]) for row in rows], label=label, color=color, linewidth=1)
    waits.set(yscale="log", ylabel="wait in each second, ms")
    waits.yaxis.set_major_formatter(FuncFormatter(lambda value, _: number(value)))
    sizes.set(ylim=0, ylabel="MB")
    for axes in (waits, sizes):
        axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=2, frameon=False)
        axes.grid(axis="y", alpha=0.3)
    plot_marks(marks, rows)
    marks.set_xlabel("seconds")
    save(figure, path)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Plots the --timeline file of a gateway run.")
    parser.add_argument("timeline", type=Path)
    parser.add_argument("plot", type=Path)
    arguments = parser.parse_args()
    plot_timeline(arguments.timeline, arguments.plot)

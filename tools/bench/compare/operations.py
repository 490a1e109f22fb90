"""Wharf beside LMDB, the fastest reader among the peers, on everything but the gateway."""

import argparse
from typing import Optional

from results import Results, lead, markdown, run_bench, summary

CONTENDERS = {"Wharf": "wharf", "LMDB": "lmdb"}
SHAPES = ["read-mostly", "delete-heavy", "long-keys", "mixed-sizes", "many-tables", "bursts"]

# For each: wharf-bench's arguments, and the figures to show. More is better for those that end in "per_s".
OPERATIONS = {
    "scans": ("scans", ["forward_rows_per_s", "backward_rows_per_s"]),
    "zipf-1": ("reads --readers 1", ["gets_per_s", "p99_ms"]),
    "zipf-32": ("reads --readers 32", ["gets_per_s", "p99_ms"]),
    "uniform-1": ("reads --readers 1 --uniform", ["gets_per_s", "p99_ms"]),
    "uniform-32": ("reads --readers 32 --uniform", ["gets_per_s", "p99_ms"]),
    "single-writer": ("single-writer", ["commits_per_s", "commit_to_sync_ratio"]),
    "open-commit-close": ("open-commit-close", ["p50_ms", "p99_ms"]),
    "sorted-load": ("load", ["load_mb_per_s"]),
    "random-load": ("load --random", ["load_mb_per_s"]),
    "large-values": ("load --random --value-bytes 1000000", ["load_mb_per_s", "get_mb_per_s"]),
    "turnover": ("turnover", ["main_to_live_ratio"]),
    **{shape: (f"shape --shape {shape}", ["commits_per_s"]) for shape in SHAPES},
}


def run_missing(options: argparse.Namespace, results: Results, engines: set[str]) -> None:
    for repeat in range(options.repeats):
        for name in options.operations or OPERATIONS:
            arguments, shown = OPERATIONS[name]
            for contender, engine in CONTENDERS.items():
                if engine not in engines or len(results.runs(contender, name)) > repeat:
                    continue
                figures = run_bench(options, engine, arguments.split())
                results.add(contender, name, figures)
                outcome = figures.get("failure") or f"{shown[0]} {figures[shown[0]]}"
                print(f"run {repeat + 1}, {name}, {contender}: {outcome}", flush=True)


def table(results: Results) -> Optional[str]:
    rows = []
    for name, (arguments, shown) in OPERATIONS.items():
        for figure in shown:
            wharf, lmdb = (results.values(contender, name, figure) for contender in CONTENDERS)
            if wharf or lmdb:
                ratio = lead(wharf, lmdb) if figure.endswith("per_s") else lead(lmdb, wharf)
                rows.append([f"`{arguments}`", figure, summary(wharf), summary(lmdb), ratio])
    return markdown(["wharf-bench", "figure", *CONTENDERS, "Wharf's lead"], rows) if rows else None

#!/usr/bin/env python3
"""Checks each model with all its guards, and then that it fails as expected without each one."""
import argparse
import sys

from explorer import Model, explore
from links import Links
from marks import Marks
from mixture import Mixture
from pieces import Pieces
from versions import Versions

MODELS: dict[str, type[Model]] = {
    model.__name__.lower(): model for model in (Pieces, Versions, Links, Marks, Mixture)
}


def check(name: str, deep: bool, removed: str | None, traces: bool) -> bool:
    model = MODELS[name]
    outcome = explore(model(deep, removed))
    is_right = outcome.failure == (removed and model.guards[removed])
    subject = f'without "{removed}"' if removed else "with every guard"
    print(f"{'ok   ' if is_right else 'WRONG'} {name} {subject}: {outcome.failure or 'holds'}, "
          f"{outcome.states:,} states", flush=True)
    if outcome.trace and (traces or not is_right):
        print("\n".join(f"        {step}" for step in outcome.trace))
    return is_right


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=MODELS, help="check one model")
    parser.add_argument("--deep", action="store_true", help="use larger bounds with every guard in place")
    parser.add_argument("--traces", action="store_true", help="print how each removal fails")
    arguments = parser.parse_args()
    results = [
        check(name, arguments.deep and removed is None, removed, arguments.traces)
        for name in ([arguments.only] if arguments.only else MODELS)
        for removed in (None, *MODELS[name].guards)
    ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

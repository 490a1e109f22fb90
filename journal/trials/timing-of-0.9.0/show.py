"""Prints each line of JSON from measure-limits or wharf-bench as a dense row."""
import json
import sys

SHORT = {"commits_per_s": "r", "p50_ms": "p50", "p99_ms": "p99", "median_second_p99_ms": "med",
         "whole_run_p99_ms": "all", "cpu_us_per_commit": "cpu", "floor_p99_ms": "fl", "steal": "st",
         "gets_per_s": "gets"}
LONG = {"p999_ms": "p999", "max_ms": "max", "log_resets": "resets", "device_bytes_per_commit": "dev",
        "side_peak_mb": "side", "reopen_ms": "reopen", "dropped": "drop", "left_out": "left",
        "offered": "off", "device_reads": "reads"}

for line in sys.stdin:
    run = json.loads(line)
    is_long = run.get("seconds", 0) > 30
    words = [run.get("contender", run["engine"]), run.get("case", f"readers={run.get('readers')}")]
    words += [f"{name}={run[key]:.{0 if run[key] >= 100 else 2}f}"
              for key, name in (SHORT | LONG if is_long else SHORT).items() if run.get(key) is not None]
    words += ["NOT-HELD"] * (run.get("rate_holds") is False)
    words += [f"sustained={run['sustained']}", *run["burst_because"]] if is_long else []
    for situation in run.get("situations", []):
        if situation["name"] == "feed":
            words += [f"{when}={situation[when]['commits_per_s']}" for when in ("before", "during", "after")]
    print(*words, *([] if run.get("correct", "failure" not in run) else ["FAILED", run.get("failure")]))

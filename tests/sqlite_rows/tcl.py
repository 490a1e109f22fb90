"""Runs SQLite's own TCL tests on rows. Usage: tcl.py TESTFIXTURE SQLITE_TREE [SHARE SHARES]

It runs all files but those of tcl-skipped.txt.
tcl-failures.txt has the checks that must fail, under their reasons.
"""

import fnmatch
import re
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).parent


def words_of(name: str) -> list[str]:
    return re.sub(r"(?m)^#.*", "", (HERE / name).read_text()).split()


def failures_in(fixture: str, script: Path) -> tuple[int, set[str]]:
    """Gives the count of its checks, and the names of those that failed."""
    with tempfile.TemporaryDirectory() as folder:
        output = subprocess.run([fixture, script], cwd=folder, input=b"", capture_output=True).stdout
    text = output.decode(errors="replace")
    summary = re.search(r"errors out of (\d+) tests", text)
    if summary is None:
        sys.exit(f"{script.name} did not finish:\n{text[-2000:]}")
    return int(summary[1]), set(" ".join(re.findall(r"Failures on these tests: (.*)", text)).split())


def main(fixture: str, tree: str, share: str = "0", shares: str = "1") -> None:
    names = {path.stem for path in (Path(tree) / "test").glob("*.test")}
    names = names.difference(*(fnmatch.filter(names, pattern) for pattern in words_of("tcl-skipped.txt")))
    files, expected = sorted(names)[int(share)::int(shares)], words_of("tcl-failures.txt")
    checks, surprises = 0, []
    for name in files:
        count, failed = failures_in(fixture, Path(tree) / "test" / f"{name}.test")
        checks += count
        patterns = [entry.split(":")[1] for entry in expected if entry.startswith(name + ":")]
        explained = {pattern: fnmatch.filter(failed, pattern) for pattern in patterns}
        surprises += [f"{name}: {check} failed" for check in sorted(failed.difference(*explained.values()))]
        surprises += [f"{name}: {pattern} passes now" for pattern in patterns if not explained[pattern]]
    print(f"{len(files)} files, {checks} checks")
    sys.exit("\n".join(surprises) or None)


main(*sys.argv[1:])

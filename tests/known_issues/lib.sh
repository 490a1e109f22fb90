# shellcheck shell=bash
# What the reproductions share. Source it; run them from the root of a built checkout.
# A reproduction exits 0 where Wharf behaves rightly, 1 where it does not, and 77 where it cannot be tried here.
# Its last line says what it saw.
set -u
project=${PROJECT:-$PWD}
here=$(cd "$(dirname "$0")" && pwd)
support=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
wharf=$project/build/bin/wharf
drop_in=$project/build/lmdb # for LD_LIBRARY_PATH
export PYTHONPATH=$project/build/python:$support PYTHONDONTWRITEBYTECODE=1

right() { echo "$*"; exit 0; }
wrong() { echo "$*"; exit 1; }
cannot() { echo "not tried: $*"; exit 77; }

# must ARGUMENT...: runs the command, for a step of the set-up.
must() { "$wharf" "$@" >said 2>&1 || cannot "$(<said)"; }

# needs COMMAND DEBIAN-PACKAGE
needs() { command -v "$1" >/dev/null || cannot "install $2"; }

# log_suffix: prints what this build adds to a database's name to name its log.
log_suffix() {
  python3 -c '
import os, tempfile, wharf
with tempfile.TemporaryDirectory(dir=".") as folder, wharf.open(folder + "/x") as db:
    db.table("t")
    print(next(suffix for suffix in ("-commits", "-log") if os.path.exists(folder + "/x" + suffix)))'
}

[[ -x $wharf ]] || cannot "build the project first"
work=$(mktemp -d "${SCRATCH:-${TMPDIR:-/tmp}}/wharf-fault-XXXXXX")
# A script that mounts or starts something defines its own tidy().
tidy() { :; }
trap 'tidy; unset LD_PRELOAD; kill -9 $(jobs -p) 2>/dev/null; cd /; rm -rf "$work"; "$project/tests/support/remove-marks.sh" "$work"' EXIT
cd "$work" || exit 77

#!/usr/bin/env bash
# Runs the test suites of Debian's Django and SQLAlchemy on files, once on SQLite and once on rows, and fails if a test fails
# only on rows. It takes about an hour of CPU, so CI leaves it out.
# Usage: tests/sqlite_rows/orm-suites.sh [JOBS]
set -euo pipefail

root=$(readlink -f "$(dirname "$0")/../..")
jobs=${1:-$(nproc)}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
mkdir library logs
cp -L "$root/build/sqlite/rows/libsqlite3.so.0" library

for package in python-django sqlalchemy; do
  "$root/scripts/debian-source" "$package" "$package.fetched"
  dpkg-source -q --no-check --extract "$package.fetched"/*.dsc "$package" >/dev/null
done
cat >python-django/tests/on_files.py <<'SETTINGS'
import os
from test_sqlite import *
for name, database in DATABASES.items():
    database["NAME"] = f"{os.environ['TMPDIR']}/{name}.db"
    database["TEST"] = {"NAME": f"{os.environ['TMPDIR']}/test_{name}.db"}
SETTINGS

# A part that ends without its summary counts as a failure.
run_part() {
  local side=$1 suite=$2 part=$3
  local log=$work/logs/$side.$suite.${part//\//.}
  TMPDIR=$(mktemp -d -p "$work")
  export TMPDIR
  [[ $side == sqlite ]] || export LD_LIBRARY_PATH=$work/library
  if [[ $suite == django ]]; then
    cd "$work/python-django/tests"
    PYTHONPATH=.. /usr/bin/python3 runtests.py --settings on_files --parallel 1 --noinput "$part" &>"$log" || true
  else
    cd "$TMPDIR"
    cp "$work/sqlalchemy/setup.cfg" .
    /usr/bin/python3 -m pytest "$work/sqlalchemy/$part" -q -rfE -p no:cacheprovider --dburi "sqlite:///$TMPDIR/test.db" &>"$log" || true
  fi
  grep -aqE '^Ran [0-9]+ test| in [0-9.]+s' "$log" || echo "ERROR: $suite $part did not finish" >>"$log"
  rm -rf "$TMPDIR"
}
export -f run_part
export work

{
  (cd sqlalchemy && find test -name 'test_*.py' | grep -vE 'aaa_profiling|/mypy/|/(mssql|mysql|oracle|postgresql)/' | sed 's/^/sqlalchemy /')
  (cd python-django/tests && find . -mindepth 2 -maxdepth 2 -name 'test*' | cut -d/ -f2 | sort -u | grep -v gis_tests | sed 's/^/django /')
} | sed 'h; s/^/sqlite /p; g; s/^/rows /' | xargs -P "$jobs" -L 1 bash -c 'run_part "$@"' _

for side in sqlite rows; do
  cat logs/$side.* | { grep -aE '^(FAIL|ERROR):|^(FAILED|ERROR) .*\.py' || true; } | sed 's/ - .*//' | sort -u >$side.txt
  cat logs/$side.* | awk -v side=$side -v failed="$(wc -l <$side.txt)" '
    /^Ran [0-9]+ test/ { django += $2 }
    match($0, /[0-9]+ passed/) { sqlalchemy += substr($0, RSTART) }
    END { print side ": Django ran " django " tests, SQLAlchemy passed " sqlalchemy ", and " failed " failed in all"
          exit !(django && sqlalchemy) }'
done
if comm -13 sqlite.txt rows.txt | grep .; then
  trap - EXIT
  echo "Those failed only on rows. The logs are in $work/logs"
  exit 1
fi

#!/usr/bin/env bash
# pip installs the Python package from a git URL, which it does by cloning and installing that folder. The
# examples run on it and pass a strict type check. The system's setuptools is used, so no index is needed.
# shellcheck source=tests/packaging/common.sh
source "$(dirname "$0")/common.sh"

make_repository
/usr/bin/python3 -m venv --system-site-packages --without-pip environment
python=environment/bin/python
$python -m pip install --no-index --no-build-isolation --no-cache-dir "git+file://$work/repository"
$python -c "import sys, wharf; sys.exit(not wharf.__file__.startswith('$work/environment'))"
for example in job_queue report; do $python examples/$example.py $example.db; done
LD_PRELOAD=$($python -c "import wharf; print(wharf.SQLITE_EXTENSION)") \
  $python -c "import sqlite3; sqlite3.connect('sql.db').execute('create table t(n)')"
environment/bin/wharf export sql.db plain.db
$python -m mypy --strict examples/*.py
$python -m mypy.stubtest wharf._wharf

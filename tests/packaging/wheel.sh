#!/usr/bin/env bash
# The wheel installs with no index, takes nothing but the C and C++ runtimes from the system, and runs the main job.
# shellcheck source=tests/packaging/common.sh
source "$(dirname "$0")/common.sh"

"$source_folder/scripts/package" --build "$build_folder" --only wheel packages
"$3" -m venv --without-pip environment
python=environment/bin/python
/usr/bin/python3 -m pip --python $python install --no-index --no-cache-dir packages/*.whl
check_self_contained environment/bin/wharf{,-relay} environment/lib/python*/site-packages/wharf/{.,sqlite-*}/*.so*

cp "$source_folder"/tools/bench/python/{gateway,workload}.py .
$python gateway.py --gb 0.01 --processes 8 --seconds 1
LD_PRELOAD=$($python -c "import wharf; print(wharf.SQLITE_EXTENSION)") \
  $python -c "import sqlite3; sqlite3.connect('sql.db').execute('create table t(n)')"
environment/bin/wharf archive base sql.db archive
environment/bin/wharf restore restored.db --archive archive
environment/bin/wharf export restored.db plain.db
test "$(sqlite3 plain.db .tables)" = t

$python -c "import wharf.sql, sqlite3; sqlite3.connect('rows.db').executescript('pragma wharf_writers = many; create table t(n)')"
test "$($python -c "import wharf.sql, sqlite3; print(*sqlite3.connect('rows.db').execute('pragma wharf_writers').fetchone())")" = many
check_self_contained environment/lib/wharfdb/sqlite/rows/*.so*
environment/bin/wharf import --rows imported.db plain.db
environment/bin/wharf export imported.db exported.db
test "$(sqlite3 exported.db .tables)" = t
if $python -c "import sqlite3, wharf.sql" 2>refusal; then exit 1; fi
grep -F "import wharf.sql before it" refusal

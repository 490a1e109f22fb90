#!/usr/bin/env bash
# Runs the tests from python3-lmdb's source package on the drop-in. Exactly those in lmdb_python_exceptions.txt
# must fail. Usage: DROP_IN_FOLDER DOWNLOAD_FOLDER
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
# shellcheck source=tests/bindings/debian.sh
source "$here/debian.sh"
fetch_debian "$2/py-lmdb" source py-lmdb

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$2"/py-lmdb/py-lmdb-*/tests/*.py "$work"
cd "$work"
export LD_LIBRARY_PATH=$1
/usr/bin/python3 -c "import lmdb, sys; sys.exit('$1/' not in open('/proc/self/maps').read())"

/usr/bin/python3 -m pytest --quiet --tb=line -rfE -p no:cacheprovider >results.txt || true
cat results.txt
diff <(sed -n 's/^fails //p' "$here/lmdb_python_exceptions.txt" | sort) \
  <(awk '/^(FAILED|ERROR) / { print $2 }' results.txt | sort)

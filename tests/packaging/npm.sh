#!/usr/bin/env bash
# npm installs the Node package from a git URL, which it does by cloning, building and packing that folder. What it
# installed is packed again, and installed from that file. The example runs on each.
# shellcheck source=tests/packaging/common.sh
source "$(dirname "$0")/common.sh"

# Usage: install_and_run FOLDER PACKAGE
install_and_run() {
  mkdir "$1"
  echo '{}' >"$1/package.json"
  npm install --prefix "$1" --prefer-offline --no-audit --no-fund "$2"
  cp examples/jobs.mjs "$1"
  node "$1/jobs.mjs" "$1/jobs.db"
}

make_repository
install_and_run from-git "git+file://$work/repository"
test -f from-git/node_modules/wharfdb/build-node/node/index.d.ts
test "$(cd from-git && node -p "require('wharfdb').version")" = "$(node -p "require('./repository/package.json').version")"

npm pkg delete scripts --prefix from-git/node_modules/wharfdb
npm pack ./from-git/node_modules/wharfdb
install_and_run from-file "$work"/wharfdb-*.tgz

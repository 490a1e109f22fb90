#!/usr/bin/env bash
# The Node package installs with no registry and no script, brings its own libraries, and runs the main job.
# shellcheck source=tests/packaging/common.sh
source "$(dirname "$0")/common.sh"

"$source_folder/scripts/package" --build "$build_folder" --only node packages
echo '{}' >package.json
npm install --offline --no-audit --no-fund ./packages/*.tgz
test "$(npm pkg get scripts --prefix node_modules/wharfdb)" = '{}'
check_self_contained node_modules/wharfdb/build-node/node/wharf.node
cp "$source_folder/tests/packaging/gateway.mjs" .
node gateway.mjs gateway.db

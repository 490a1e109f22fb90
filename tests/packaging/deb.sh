#!/usr/bin/env bash
# The .deb builds, names what it depends on, leaves the real LMDB alone, and works once unpacked.
# shellcheck source=tests/packaging/common.sh
source "$(dirname "$0")/common.sh"

cpack --config "$build_folder/CPackConfig.cmake" -B packages
dpkg-deb --field packages/wharf_*.deb Depends | grep libisal2
dpkg-deb --extract packages/wharf_*.deb root
if find root -name 'liblmdb*' | grep -v /wharf/lmdb/; then exit 1; fi
build_and_test examples -DCMAKE_PREFIX_PATH="$work/root/usr" -DEXAMPLES_LIBRARY=wharf::shared

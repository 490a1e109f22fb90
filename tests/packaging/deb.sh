#!/usr/bin/env bash
# The .debs build, name what they depend on, leave the real LMDB alone, and work once unpacked.
# shellcheck source=tests/packaging/common.sh
source "$(dirname "$0")/common.sh"

cpack --config "$build_folder/CPackConfig.cmake" -B packages
dpkg-deb --field packages/libwharf[0-9]*.deb Depends | grep libisal2
dpkg-deb --field packages/libwharf-dev_*.deb Depends | grep 'libwharf[0-9]'
for package in packages/*.deb; do dpkg-deb --extract "$package" root; done
find root -name libwharf.a -exec readelf --sections {} + >sections
if grep --max-count=1 debug_ sections; then exit 1; fi
LD_PRELOAD=$(find "$work/root" -name wharf.so) sqlite3 sql.db 'create table t(n)'
root/usr/bin/wharf export sql.db plain.db
if [[ -e $build_folder/bin/wharf-relay ]]; then
  dpkg-deb --field packages/wharf-relay_*.deb Depends | grep libssl
  if dpkg-deb --field packages/wharf_*.deb Depends | grep -E 'libssl|libcurl'; then exit 1; fi
  root/usr/bin/wharf cluster init yard.db --key-out yard.key --lagging
fi
if find root -name 'liblmdb*' | grep -v /wharf/lmdb/; then exit 1; fi
build_and_test examples -DCMAKE_PREFIX_PATH="$work/root/usr" -DEXAMPLES_LIBRARY=wharf::shared

#!/usr/bin/env bash
# The .debs build, name what they depend on, leave the real LMDB alone, and work once unpacked, with their units.
# shellcheck source=tests/packaging/common.sh
source "$(dirname "$0")/common.sh"

"$source_folder/scripts/package" --build "$build_folder" --only deb packages
apt-get install --simulate ./packages/*.deb >/dev/null
dpkg-deb --field packages/libwharf[0-9]*.deb Depends | grep libisal2
dpkg-deb --field packages/libwharf-dev_*.deb Depends | grep 'libwharf[0-9]'
for package in packages/*.deb; do dpkg-deb --extract "$package" root; done
find root -name libwharf.a -exec readelf --sections {} + >sections
if grep --max-count=1 debug_ sections; then exit 1; fi
LD_PRELOAD=$(find "$work/root" -name wharf.so) sqlite3 sql.db 'create table t(n)'
root/usr/bin/wharf export sql.db plain.db
if [[ -e $build_folder/sqlite/rows/libsqlite3.so.0 ]]; then root/usr/bin/wharf import --rows rows.db plain.db; fi
if [[ -e $build_folder/bin/wharf-relay ]]; then
  dpkg-deb --field packages/wharf-relay_*.deb Depends | grep libssl
  if dpkg-deb --field packages/wharf_*.deb Depends | grep -E 'libssl|libcurl'; then exit 1; fi
  root/usr/bin/wharf cluster init yard.db --key-out yard.key --lagging
fi

# Runs a unit's command in this shell's place, as systemd would with these settings.
exec_unit() {
  local unit=$work/root/usr/lib/systemd/system/$1@.service
  eval "exec $work/root$(sed -n 's/^ExecStart=//p' "$unit")"
}
mkdir units
for unit in root/usr/lib/systemd/system/*; do sed "s|=/usr/bin|=$work/root/usr/bin|" "$unit" >"units/${unit##*/}"; done
test -z "$(systemd-analyze verify units/* 2>&1 | grep -F wharf-)"
export DATABASE=sql.db BACKUP=sql.bak BACKUP_OPTIONS='' RELAY_OPTIONS='--archive archive'
(exec_unit wharf-backup)
root/usr/bin/wharf verify sql.bak
if [[ -e $build_folder/bin/wharf-relay ]]; then
  exec_unit wharf-relay &
  until root/usr/bin/wharf restore restored.db --archive archive; do kill -0 $! && sleep 0.2; done
  kill $!
  wait $!
fi

# The main job, in Go, on the installed module and library.
cp -r "$source_folder/tests/bindings/go" go
libraries=$(dirname "$(find "$work/root" -name libwharf.so)")
(
  cd go
  export GOCACHE=$work/go-cache GOPROXY=off CGO_CFLAGS="-O2 -I$work/root/usr/include" CGO_LDFLAGS=-L$libraries
  go mod edit -replace="wharfdb=$work/root/usr/share/gocode/src/wharfdb"
  go build -o .. ./gateway
)
LD_LIBRARY_PATH=$libraries ./gateway gateway.db

if find root -name 'liblmdb*' | grep -v /wharf/lmdb/; then exit 1; fi
build_and_test examples -DCMAKE_PREFIX_PATH="$work/root/usr" -DEXAMPLES_LIBRARY=wharf::shared

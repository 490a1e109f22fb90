#!/usr/bin/env bash
# An installed Wharf works through find_package and pkg-config, static and shared, and exports only its API.
# shellcheck source=tests/packaging/common.sh
source "$(dirname "$0")/common.sh"

cmake --install "$build_folder" --prefix "$work/elsewhere"
mv elsewhere prefix # it may be moved
library_folder=$(dirname "$(find "$work/prefix" -name libwharf.so)")
[[ ! -e $library_folder/liblmdb.so.0 ]]
[[ ! -e $library_folder/libsqlite3.so.0 ]]
if [[ -e $build_folder/sqlite/rows/libsqlite3.so.0 ]]; then
  sqlite3 plain.db 'create table t(n); insert into t values(1)'
  prefix/bin/wharf import --rows rows.db plain.db
  [[ $(LD_LIBRARY_PATH=$library_folder/wharf/sqlite/rows /usr/bin/python3 -c 'import sqlite3
print(*sqlite3.connect("rows.db").execute("pragma wharf_writers").fetchone())') == default ]]
fi
# Programs built on Red Hat ask for the drop-in by its longer name.
for name in liblmdb.so liblmdb.so.0; do
  [[ ! -e $library_folder/wharf/lmdb || $library_folder/wharf/lmdb/$name -ef $library_folder/wharf/lmdb/liblmdb.so.0.0.0 ]]
done

for library in wharf::wharf wharf::shared; do
  build_and_test examples -DCMAKE_PREFIX_PATH="$work/prefix" -DEXAMPLES_LIBRARY=$library
done
# A project that was written for release 0.2 still finds it.
sed -i 's/find_package(wharf [0-9.]*/find_package(wharf 0.2/' examples/CMakeLists.txt
cmake -S examples -B for-0.2 -DCMAKE_PREFIX_PATH="$work/prefix"

export PKG_CONFIG_PATH=$library_folder/pkgconfig
read -ra shared <<<"$(pkg-config --cflags --libs wharf)"
read -ra static <<<"$(pkg-config --static --cflags --libs wharf | sed 's/-lwharf/-l:libwharf.a/')"
c++ -std=c++20 examples/job_queue.cpp "${shared[@]}" -o job_queue
LD_LIBRARY_PATH=$library_folder ./job_queue jobs.db
cc -std=gnu99 -Wall -Wextra -pedantic -Werror examples/counter.c "${static[@]}" -o counter
./counter counter.db

# Every name in an exported symbol is in a public header, and every C function that is declared is there.
nm --dynamic --defined-only --demangle --format=just-symbols "$library_folder/libwharf.so" >exported
if grep -v '^wharf\|for wharf::Error$' exported; then exit 1; fi
sed 's/[[(].*//; s/^wharf::records::/wharf::/' exported | if grep '::.*::.*::'; then exit 1; fi
sed 's/[[(].*//; s/.*[:~]//' exported | sort -u | while read -r name; do
  grep -qF "$name" prefix/include/wharf/*.h || { echo "$name is exported, but not public" && exit 1; }
done
diff <(grep '^wharf_' exported | sort) \
  <(sed -n 's/^[a-z][a-z_ *]* \(wharf_[a-z_]*\)(.*/\1/p' prefix/include/wharf/*_c.h | sort)

# Nothing internal leaks through a shared library that embeds the static one, either.
c++ -shared -Wl,--whole-archive "$library_folder/libwharf.a" -Wl,--no-whole-archive -o embedding.so
diff <(grep '^wharf' exported | sort -u) \
  <(nm --dynamic --defined-only --demangle --format=just-symbols embedding.so | grep '^wharf[_:][^ ]*\($\|(\)' | sort -u)

#!/usr/bin/env bash
# Usage: prepare-source.sh SQLITE_TREE FOLDER
# Runs SQLite's own generators, which leave its library's sources in FOLDER/tsrc, and makes the only three edits to them. If an
# edit finds no place, the shim fails to compile or link. Calls are diverted by renaming; see diverted.txt.
set -euo pipefail
tree=$1 folder=$2

rm -rf "$folder"
mkdir -p "$folder"
cd "$folder"
# Debian patches this check out of configure.ac, and makes the script again.
ac_cv_func_malloc_usable_size=no sh "$tree/configure" --enable-fts4 --enable-fts5 --enable-update-limit >configure.txt
MAKEFLAGS='' make -j4 .target_source >make.txt
# shellcheck disable=SC2016 # make expands it
MAKEFLAGS='' make -s --eval 'list: ; @printf "%s\n" $(TESTSRC)' list >test-sources.txt

sed -i '/^struct Btree {/,/^};/s/^};/  struct RowsFile *pRows;\n};/' tsrc/btreeInt.h
sed -i '/^struct sqlite3 {/,/^};/s/^};/  struct RowsSession *pRows;\n};/' tsrc/sqliteInt.h
sed -i 's/^static \(const sqlite3_api_routines sqlite3Apis\)/\1/' tsrc/loadext.c

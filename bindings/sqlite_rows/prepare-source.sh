#!/usr/bin/env bash
# Usage: prepare-source.sh SQLITE_TREE FOLDER
# Runs SQLite's own generators, which leave its library's sources in FOLDER/tsrc, and makes the only edits to them. If an
# edit finds no place, this fails, or the shim fails to compile or link. Calls are diverted by renaming; see diverted.txt.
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
sed -i '/^struct Vdbe {/,/^};/s/^};/  u32 rowsTraits, rowsShape, rowsShown, rowsWrites;\n  struct RowsResult *rowsResult;\n};/' tsrc/vdbeInt.h

# For shim/rowids.c.
sed -i '/^case OP_NewRowid:/,/^}/s/^    if( !pC->useRandomRowid ){/\
    extern int rows_choose_rowid(Vdbe*, const Op*, BtCursor*, i64*, int*);\
    if( rows_choose_rowid(p, pOp, pC->uc.pCursor, \&v, \&rc) ){\
      if( rc ) goto abort_due_to_error;\
      pC->deferredMoveto = 0;\
      pC->cacheStatus = CACHE_STALE;\
      pOut->u.i = v;\
      break;\
    }\
&/' tsrc/vdbe.c
sed -i '/^case OP_MemMax:/,/^}/s/^  sqlite3VdbeMemIntegerify(pIn2);/&\
  extern int rows_note_autoincrement(sqlite3*, i64);\
  if( (rc = rows_note_autoincrement(db, pIn2->u.i)) ) goto abort_due_to_error;/' tsrc/vdbe.c
[[ $(grep -c 'extern int rows_' tsrc/vdbe.c) == 2 ]]
sed -i 's/sqlite3OpenTable(.*->pSeqTab, OP_Open.*;/& sqlite3VdbeChangeP5(v, OPFLAG_BULKCSR);/' tsrc/insert.c
[[ $(grep -c 'pSeqTab.*OPFLAG_BULKCSR' tsrc/insert.c) == 2 ]]

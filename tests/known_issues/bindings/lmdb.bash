# shellcheck shell=bash
# build_program: compiles program.c against the real LMDB. on_drop_in COMMAND...: runs it on Wharf instead.
needs cc gcc
build_program() { cc -O1 -w -I"$here" program.c -o program -llmdb -pthread || cannot "install liblmdb-dev"; }
on_drop_in() { LD_LIBRARY_PATH=$drop_in "$@"; }
[[ -e $drop_in/liblmdb.so.0 ]] || cannot "the drop-in is not built"

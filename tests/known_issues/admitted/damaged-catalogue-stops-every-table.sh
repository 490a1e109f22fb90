#!/usr/bin/env bash
# A closed database has two tables. One byte goes bad in the name of the first, in the catalogue.
# Right: the second table can still be read. CONTROL=1 leaves the damage out.
source "$(dirname "$0")/../lib.sh"
{ "$wharf" put db the-first-table k v && "$wharf" put db second k v; } || cannot "the set-up failed"
[[ ${CONTROL:-} == 1 ]] || python3 -c '
data = open("db", "rb").read()
assert b"the-first-table" in data
open("db", "r+b").write(data.replace(b"the-first-table", b"the-fXrst-table"))' || cannot "the name is not in the file"
said=$("$wharf" get db second k 2>&1) && right "the second table is read"
wrong "${said//$work/}"

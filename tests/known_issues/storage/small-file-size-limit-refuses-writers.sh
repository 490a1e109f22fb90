#!/usr/bin/env bash
# The file-size limit is 30 MB, and the closed database takes under 1 MB.
# Right: a row can be overwritten. CONTROL=1: the limit is 60 MB.
source "$(dirname "$0")/../lib.sh"
must put db t k v
[[ ${CONTROL:-} ]] && limit=60000 || limit=30000
said=$(ulimit -f $limit; "$wharf" put db t k w 2>&1) || wrong "$said"
right "it overwrote the row"

#!/usr/bin/env bash
# Upgrades copies of a database of format 1 or 2 over and over, and checks every row of each. After a kill or a power cut,
# the same command first judges the copies that were under way. docs/internals/torture.md has an example.
#
#   upgrades.sh WHARF TEMPLATE DIR RECORD SECONDS
#
# TEMPLATE is the database, with its "-log" or "-wal" if it crashed. TEMPLATE.dump is what `wharf dump` of the older release gave
# for a copy of it. A power cut may strike DIR, and must not touch RECORD. It exits with 1 if a promise was broken.
set -u
[[ $# == 5 ]] || { sed -n '2,8s/^# \?//p' "$0" >&2; exit 2; }
wharf=$1 template=$2 dir=$3 record=$4 end=$((SECONDS + $5))
[[ -f $template && -f $template.dump ]] || { echo "$template or its dump is missing" >&2; exit 2; }
mkdir -p "$dir" "$record" || exit 2
lanes=4 openers=3

broken() { echo "$db: $*" | tee -a "$record/broken" >&2; exit 1; }

# The openers' own table is named so that it comes last in a dump.
has_old_rows() {
  "$wharf" dump "$db" >"$notes/dump" || broken "cannot be read $1"
  head -n "$(wc -l <"$template.dump")" "$notes/dump" | diff -q -I ^mapsize= - "$template.dump" >/dev/null ||
    broken "has other rows $1"
}

judge() {
  has_old_rows "as it was left"
  "$wharf" put "$db" '~openers' judge here || broken "cannot be written"
  has_old_rows "after a commit"
  while read -r opener; do
    [[ $("$wharf" get "$db" '~openers' "$opener") == here ]] || broken "lost the commit of opener $opener"
  done <"$notes/acknowledged"
  "$wharf" check "$db" >/dev/null 2>&1 || broken "is damaged"
  [[ ! -e $db-log && ! -e $db-wal && ! -e $db.wharf-partial ]] || broken "has a file of its upgrade beside it"
  echo "$1" >>"$record/judged"
  rm "$notes/acknowledged"
}

run_lane() {
  db=$dir/lane-$1/db notes=$record/lane-$1
  mkdir -p "$notes" "${db%/*}"
  [[ -e $notes/acknowledged ]] && judge "interrupted at version $(od -An -j8 -N4 -tu4 "$db" | tr -d ' ')"
  while ((SECONDS < end)); do
    rm -f "$db"*
    for suffix in "" -log -wal; do [[ ! -e $template$suffix ]] || cp "$template$suffix" "$db$suffix" || exit 2; done
    sync "$db"* "${db%/*}" "$dir" "$dir/.." && : >"$notes/acknowledged" || exit 2
    for opener in $(seq $openers); do
      if "$wharf" put "$db" '~openers' "$opener" here; then echo "$opener" >>"$notes/acknowledged"; fi &
    done
    wait
    [[ $(wc -l <"$notes/acknowledged") == "$openers" ]] || broken "refused an opener"
    judge undisturbed
  done
}

[[ -e $record/broken ]] && { cat "$record/broken" >&2; exit 1; }
processes=() status=0
for lane in $(seq $lanes); do
  run_lane "$lane" &
  processes+=($!)
done
for process in "${processes[@]}"; do wait "$process" || status=$?; done
[[ ! -e $record/judged ]] || sort "$record/judged" | uniq -c
[[ -e $record/broken ]] && exit 1
exit $status

# Programs whose clock is wrong. CONTROL=1 keeps it right.
fake=$(echo /usr/lib/*/faketime/libfaketimeMT.so.1)
[[ -f $fake ]] || cannot "install faketime"
on=(env LD_PRELOAD="$fake" FAKETIME_TIMESTAMP_FILE="${work:?}/clock" FAKETIME_NO_CACHE=1 DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1)

clock() { echo "$1" >new; mv new clock; sleep 0.7; }
wrong_clock() { [[ ${CONTROL:-} == 1 ]] || clock "$1"; }
now() { "${on[@]}" date +@%s.%3N; sleep 0.3; }
put() { "${on[@]}" "${wharf:?}" put db t k "$1" || cannot "a put failed"; sleep 0.6; }
start_archiver() { "${on[@]}" "$wharf-relay" db --archive ar --archive-every 0.2s 2>>relay.said & sleep 1; }
stop_archiver() { kill $!; wait; }

# Usage: after_a_restart PROGRAM ARGUMENT... It replaces the shell, and has a new boot's id.
after_a_restart() {
  cat /proc/sys/kernel/random/uuid >boot
  exec unshare -rm sh -c 'mount --bind boot /proc/sys/kernel/random/boot_id && exec "$@"' - "${on[@]}" "$@"
}

# Usage: expect_wanted TIME IF-REFUSED. The latter is `right` or `wrong`.
expect_wanted() {
  "$wharf" restore out --archive ar --until "$1" >said 2>&1 || "$2" "$(<said)"
  local got
  got=$("$wharf" get out t k)
  [[ $got == wanted ]] && right "it has the rows"
  wrong "it gave '$got', not 'wanted'"
}

clock +0
put first

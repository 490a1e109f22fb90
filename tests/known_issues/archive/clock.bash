# An archiver whose clock is wrong.
fake=$(echo /usr/lib/*/faketime/libfaketimeMT.so.1)
[[ -f $fake ]] || cannot "install faketime"

# Usage: archive_puts OFFSET VALUE...
archive_puts() {
  local clock=(env LD_PRELOAD="$fake" FAKETIME="$1" DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1) value
  [[ ${CONTROL:-} == 1 ]] && clock=(env)
  "${clock[@]}" "${wharf:?}-relay" db --archive ar --archive-keep 7d --archive-every 0.2s 2>>relay.said &
  sleep 1.5
  for value in "${@:2}"; do
    "${clock[@]}" "$wharf" put db t k "$value" || cannot "a put failed"
    sleep 0.6
  done
  kill $!
  wait
}

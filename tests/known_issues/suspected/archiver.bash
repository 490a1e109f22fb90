# shellcheck shell=bash
# Source this after lib.sh.
relay=$project/build/bin/wharf-relay
[[ -x $relay ]] || cannot "build wharf-relay first"
end_jobs() {
  local job
  for job in $(jobs -p); do { kill -9 "$job"; wait "$job"; } 2>/dev/null; done
}
tidy() { end_jobs; }
now() { date -u +%Y-%m-%dT%H:%M:%S.%3NZ; }

# start_archiver DB PLACE OPTION...: its id is then in $archiver.
start_archiver() {
  "$relay" "$1" --archive "$2" "${@:3}" 2>>archiver.log &
  archiver=$!
}
stop_archiver() { kill -TERM "$archiver"; wait "$archiver"; }

# has_caught_up DB SECONDS: whether, within that time, the status is sound and names the database's last commit.
has_caught_up() {
  local end=$((SECONDS + $2)) point said
  point=$("$wharf" point "$1")
  until said=$("$wharf" archive status "$1" 2>&1) && [[ $said == *"($point)"* ]]; do
    ((SECONDS < end)) || return 1
    sleep 0.1
  done
}

# Prints two free addresses on 127.0.0.1.
free_addresses() {
  python3 -c '
import random, socket
free = []
for port in random.sample(range(28000, 28500), 50):
    try:
        socket.socket().bind(("127.0.0.1", port))
        free.append(f"127.0.0.1:{port}")
    except OSError:
        pass
print(*free[:2])'
}

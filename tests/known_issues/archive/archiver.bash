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

# start_s3 NAME: starts s3.py, whose mood is then in the file NAME.mood, its address in $endpoint and its id in $s3.
start_s3() {
  unset "${!AWS_@}"
  export AWS_ACCESS_KEY_ID=made-up AWS_SECRET_ACCESS_KEY=made-up-secret no_proxy='*'
  python3 "$here/s3.py" "$1.port" "$1.mood" &
  s3=$!
  for _ in $(seq 100); do [[ -e $1.port ]] || sleep 0.1; done
  [[ -e $1.port ]] || cannot "the S3 server did not start"
  endpoint=http://127.0.0.1:$(cat "$1.port")
}

# start_counting DB: raises the row t/n again and again, for at most 80 s. Its id is then in $counter.
start_counting() {
  python3 -c '
import itertools, sys, time, wharf
with wharf.open(sys.argv[1]) as db:
    table, end = db.table("t"), time.time() + 80
    for n in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
        db.update(lambda txn: txn.put(table, b"n", b"%d" % n))
        time.sleep(0.0001)' "$1" &
  counter=$!
}
stop_counting() { kill "$counter"; wait "$counter" 2>/dev/null; }

# Prints two free addresses on 127.0.0.1.
free_addresses() {
  python3 -c '
import random, socket
free = []
for port in random.sample(range(24000, 25000), 50):
    try:
        socket.socket().bind(("127.0.0.1", port))
        free.append(f"127.0.0.1:{port}")
    except OSError:
        pass
print(*free[:2])'
}

# shellcheck shell=bash
# Three hosts on loopback, in the folders a, b and c.
#   start_cluster quorum|lagging    makes a/db, with the table "orders"
#   relay HOST                      starts its relay, as $!. With LD_PRELOAD=$slow_syncs, each sync takes 0.5 s while the file "slow" exists
#   COMMAND & keep                  has it killed when the script ends
#   await SECONDS CONDITION
[[ -x $wharf-relay ]] || cannot "the relay is not built"
source "$support/syncs.bash"
slow_syncs=$LD_PRELOAD && unset LD_PRELOAD
started=()
tidy() { for id in "${started[@]}"; do [[ $(ps -o ppid= -p "$id") -eq $$ ]] && kill -9 "$id" 2>/dev/null; done; }
keep() { started+=($!) && disown; }
await() { for _ in $(seq $(($1 * 10))); do eval "$2" >/dev/null 2>&1 && return || sleep 0.1; done; false; }
read -r client peer port_a port_b port_c < <(python3 -c '
import random, socket
def is_free(port):
    try: return socket.create_server(("127.0.0.1", port))
    except OSError: return False
print(*[port for port in random.sample(range(26000, 27000), 20) if is_free(port)][:5])')

start_cluster() {
  local etcd=
  if [[ $1 == quorum ]]; then
    needs etcd etcd-server
    etcd=http://127.0.0.1:$client
    etcd --data-dir etcd --listen-client-urls "$etcd" --advertise-client-urls "$etcd" --listen-peer-urls "http://127.0.0.1:$peer" \
      --initial-advertise-peer-urls "http://127.0.0.1:$peer" --initial-cluster "default=http://127.0.0.1:$peer" >etcd.log 2>&1 & keep
  fi
  mkdir a b c
  "$wharf" put a/db orders first paid && await 20 '"$wharf" cluster init a/db --key-out key ${etcd:+--etcd} "${etcd:---lagging}"' || cannot "no cluster can be made"
}

relay() {
  local port=port_$1
  "$wharf-relay" "$1/db" --key key --name "$1" --listen "127.0.0.1:${!port}" --failover-after 2 --keep-log 1MB \
    --join "127.0.0.1:$port_a,127.0.0.1:$port_b,127.0.0.1:$port_c" >>"$1.log" 2>&1 & keep
}

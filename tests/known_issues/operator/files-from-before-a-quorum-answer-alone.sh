#!/usr/bin/env bash
# A quorum's host gets back its files from just after `init`. Right: a plain read is refused, or gives the newest value.
source "$(dirname "$0")/../lib.sh"
wharf=${wharf:?}
needs etcd etcd-server
url=http://127.0.0.1:27379
etcd --listen-client-urls $url --advertise-client-urls $url --listen-peer-urls http://127.0.0.1:27380 >etcd.log 2>&1 &
until_done() { for _ in {1..100}; do "$@" &>/dev/null && return; sleep 0.1; done; cannot "$* fails"; }
mkdir a && "$wharf" put a/db t k old
until_done "$wharf" cluster init a/db --key-out key --etcd $url
cp -a a early
"$wharf-relay" a/db --key key --listen 127.0.0.1:27420 2>relay.log &
relay=$!
has_voters() { "$wharf" cluster status a/db | grep -q '^voters'; }
until_done has_voters
until_done "$wharf" put a/db t k new
kill "$relay" && wait "$relay"
rm -r a && mv early a
[[ $("$wharf" get a/db t k 2>&1) == old ]] && wrong "a plain read gives the old value"
right "the old value is not given"

#!/usr/bin/env bash
# An etcd has authentication on, with a user for this host's certificate that may write under /wharf/. As the guide says, a primary that is in
# use is given a quorum by restarting its relay with --etcd and the certificate. When that does not work, the operator starts it as before.
# Right (any etcd will do; a pause of under a second): commits go on, with a quorum or, after a refusal, without one.
# CONTROL=1 leaves authentication off. HOW=file has in its place an etcd that is set up by --config-file, which turns its JSON gateway off.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from etcds import *
from hosts import *
if os.environ.get("HOW") == "file":
    options, etcd = [], Member()
    with open("etcd.yml", "w") as file:
        json.dump({"name": "e", "data-dir": "etcd", "listen-client-urls": etcd.url, "advertise-client-urls": etcd.url, "listen-peer-urls": etcd.peer,
                   "initial-advertise-peer-urls": etcd.peer, "initial-cluster": "e=" + etcd.peer, **({"enable-grpc-gateway": True} if CONTROL else {})}, file)
    start(["etcd", "--config-file", "etcd.yml"], "etcd.said")
    etcd.ready()
else:
    options = make_certificates()
    etcd = Member(scheme="https").start().ready()
    for words in [] if CONTROL else ["user add root:made-up", "role add root", "user grant-role root root", "user add wharf:made-up", "role add wharf",
                                     "role grant-permission wharf --prefix readwrite /wharf/", "user grant-role wharf wharf", "auth enable"]:
        if etcd.ctl(*words.split())[0] != 0:
            cannot("etcdctl " + words)
if etcd.ctl("put", "/wharf/trial", "x")[0] != 0:
    cannot("etcdctl cannot write under /wharf/")
a, b, c = everyone = hosts("abc")
set_up(everyone, *options)
a.stop()
a.start("--etcd", etcd.url, *options)
time.sleep(3)
writes = lambda: any(command("put", host.db, "t", "k", "later", "--timeout", 1)[0] == 0 for host in everyone)
if comes_true(writes, 15):
    right("commits go on")
said = problems_of(a)
a.stop()
a.start(*options)
wrong(f"no commit for 15 s, and {'some' if comes_true(writes, 10) else 'none'} once the relay is started without --etcd: {said}")
END

"""What the scripts with a cluster share: hosts as folders on loopback, an etcd, and a proxy that slows, holds
or garbles a link.

A script runs `python3 -` with this folder on PYTHONPATH, and WHARF set to the command. PORTS=FIRST-LAST says
where to look for free ports.
"""
import atexit
import base64
import ctypes
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
import urllib.request
from typing import Any

WHARF = os.environ["WHARF"]
RELAY = WHARF + "-relay"
CONTROL = os.environ.get("CONTROL") == "1"
_started: list[subprocess.Popen] = []
_claims: list[socket.socket] = []
_libc = ctypes.CDLL(None)


def tidy():
    for process in _started:
        process.kill()
    for process in _started:
        process.wait()


def _end(status, text):
    print(text, flush=True)
    tidy()
    os._exit(status)


def right(text):
    _end(0, text)


def wrong(text):
    _end(1, text)


def cannot(text):
    _end(77, "not tried: " + text)


def _unexpected(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    cannot(f"{kind.__name__}: {error}")


atexit.register(tidy)
sys.excepthook = _unexpected
if not os.access(RELAY, os.X_OK):
    cannot("build wharf-relay first")


def start(words, log, **more):
    """The process dies with the script."""
    with open(log, "ab") as said:
        process = subprocess.Popen(
            [str(word) for word in words],
            stdin=subprocess.DEVNULL,
            stdout=said,
            stderr=said,
            preexec_fn=lambda: _libc.prctl(1, signal.SIGKILL),
            **more,
        )
    _started.append(process)
    return process


def free_port():
    """It stays claimed against other scripts, by a socket's name, also while its relay is down."""
    first, last = map(int, os.environ.get("PORTS", "23000-23999").split("-"))
    for port in random.sample(range(first, last + 1), last + 1 - first):
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0wharf-fault-port-{port}")
            with socket.socket() as probe:
                probe.bind(("127.0.0.1", port))
        except OSError:
            claim.close()
            continue
        _claims.append(claim)
        return port
    cannot("no port is free")


def comes_true(test, seconds):
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def await_(test, what, seconds=30):
    if not comes_true(test, seconds):
        cannot("this never came true: " + what)


def command(*words, **more):
    """Runs `wharf`, and gives its exit status and all that it said."""
    done = subprocess.run(
        [WHARF, *map(str, words)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        **more,
    )
    return done.returncode, done.stdout.strip()


def must(*words):
    status, said = command(*words)
    if status != 0:
        cannot(f"wharf {' '.join(map(str, words))}: {said}")
    return said


class Etcd:
    def __init__(self, name="etcd"):
        if not shutil.which("etcd"):
            cannot("install etcd-server")
        self.name, self.url, self.peer = (
            name,
            f"http://127.0.0.1:{free_port()}",
            f"http://127.0.0.1:{free_port()}",
        )
        self.start()

    def start(self):
        self.process = start(
            [
                "etcd",
                "--data-dir",
                self.name,
                "--listen-client-urls",
                self.url,
                "--advertise-client-urls",
                self.url,
                "--listen-peer-urls",
                self.peer,
                "--initial-advertise-peer-urls",
                self.peer,
                "--initial-cluster",
                "default=" + self.peer,
                "--heartbeat-interval",
                20,
                "--election-timeout",
                200,
            ],
            self.name + ".said",
            env={**os.environ, "GOMAXPROCS": "2"},
        )
        await_(lambda: self.records() is not None, "etcd answers")

    def records(self):
        body = json.dumps(
            {"key": base64.b64encode(b"/wharf/").decode(), "range_end": base64.b64encode(b"/wharf0").decode()}
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                self.url + "/v3/kv/range", body.encode(), 2
            ) as reply:
                return [
                    json.loads(base64.b64decode(each["value"])) for each in json.load(reply).get("kvs", [])
                ]
        except OSError:
            return None

    def kill(self):
        self.process.kill()
        self.process.wait()

    def lose_data(self):
        self.kill()
        shutil.rmtree(self.name)
        self.start()


class Proxy:
    """Passes connections on to a port. `rate` is in bytes a second each way, `holds` stops all bytes, and
    `garble` is a chance for each read."""

    def __init__(self, to_port):
        self.port, self.to_port, self.rate, self.holds, self.garble = free_port(), to_port, 0, False, 0
        self.address = f"127.0.0.1:{self.port}"
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.to_port))
            except OSError:
                near.close()
                continue
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pass, args=ends, daemon=True).start()

    def _pass(self, source, sink):
        try:
            while data := source.recv(16384 if self.rate else 1 << 18):
                while self.holds:
                    time.sleep(0.01)
                if self.rate:
                    time.sleep(len(data) / (self.rate or 1e9))
                if random.random() < self.garble:
                    data = bytearray(data)
                    data[random.randrange(len(data))] ^= 1 << random.randrange(8)
                sink.sendall(data)
        except OSError:
            pass
        for end in (source, sink):
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Host:
    def __init__(self, name, proxied=False):
        self.name, self.db, self.port, self.join = name, f"{name}/db", free_port(), []
        self.relay: Any = None
        self.proxy = Proxy(self.port) if proxied else None
        self.address = self.proxy.address if self.proxy else f"127.0.0.1:{self.port}"
        os.makedirs(name, exist_ok=True)

    def start(self, *options):
        self.relay = start(
            [
                RELAY,
                self.db,
                "--key",
                "key",
                "--name",
                self.name,
                "--listen",
                f"127.0.0.1:{self.port}",
                "--address",
                self.address,
                "--join",
                ",".join(self.join),
                *options,
            ],
            self.name + ".said",
        )

    def stop(self):
        self.relay.terminate()
        return self.relay.wait()

    def kill(self):
        self.relay.kill()
        self.relay.wait()

    def empty(self):
        shutil.rmtree(self.name)
        os.mkdir(self.name)

    def cluster(self, verb, *words):
        return command("cluster", verb, self.db, *words)

    def promote(self):
        await_(lambda: self.cluster("promote", "--accept-loss")[0] == 0, self.name + " is promoted")

    def status(self, *words):
        said = self.cluster("status", "--json", *words)[1]
        return (
            json.loads(said)
            if said.startswith("{")
            else {"problems": [said], "role": None, "standbys": [], "voters": [], "primary": None}
        )

    def state(self):
        status = self.status()
        return status["primary"]["state"] if status["primary"] else status["role"]

    def is_well(self, standbys=0):
        status = self.status()
        return not status["problems"] and len(status["standbys"]) >= standbys

    def has(self, key, value):
        return command("get", self.db, "t", key, "--local", "--timeout", 1) == (0, value)

    def said(self):
        with open(self.name + ".said", errors="replace") as said:
            return said.read()


def hosts(names, proxied=False):
    made = [Host(name, proxied) for name in names]
    for host in made:
        host.join = [each.address for each in made]
    return made


def set_up(made, *options, etcd=None):
    """The first host becomes the primary, with the row k = first in the table t. It returns once the status
    has no problem."""
    must("put", made[0].db, "t", "k", "first")
    kind = ["--etcd", etcd.url] if etcd else ["--lagging"]
    must("cluster", "init", made[0].db, "--key-out", "key", *kind)
    for host in made:
        host.start(*options)
    await_(lambda: primary_of(made, len(made) - 1), "the cluster is well")
    if etcd and made[0].state() != "primary":
        must("cluster", "switch", made[0].db, "--to", made[0].name)
    await_(lambda: made[0].is_well(len(made) - 1), "the cluster is well")


def primary_of(made, well_with=None):
    for host in made:
        if (
            host.relay
            and host.relay.poll() is None
            and host.state() == "primary"
            and (well_with is None or host.is_well(well_with))
        ):
            return host
    return None


def fill(db, megabytes, table="filler"):
    import wharf

    with wharf.open(db) as handle:
        rows = handle.table(table)
        for batch in range(megabytes * 4):

            def body(txn):
                for row in range(250):
                    txn.put(rows, b"%06d-%03d" % (batch, row), os.urandom(1000))

            handle.update(body)

"""More kinds of etcd than hosts.py has (several members, https, users), and a balancer whose open connections
can go dead."""
import os
import shutil
import socket
import subprocess
import threading

from hosts import await_, cannot, comes_true, command, free_port, must, primary_of, start


def make_certificates():
    """An authority in ca.pem, and what it signs: server.pem and client.pem, with their keys. The client's
    common name is wharf."""
    if not shutil.which("openssl"):
        cannot("install openssl")

    def make(name, subject, *more):
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "ec",
                "-pkeyopt",
                "ec_paramgen_curve:P-256",
                "-nodes",
                "-days",
                "2",
                "-keyout",
                name + ".key",
                "-out",
                name + ".pem",
                "-subj",
                "/CN=" + subject,
                *more,
            ],
            check=True,
            capture_output=True,
        )

    make("ca", "made-up authority")
    signed = [
        "-CA",
        "ca.pem",
        "-CAkey",
        "ca.key",
        "-addext",
        "basicConstraints=critical,CA:FALSE",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
    ]
    make("server", "server", *signed)
    make("client", "wharf", *signed)
    return ["--etcd-ca", "ca.pem", "--etcd-cert", "client.pem", "--etcd-key", "client.key"]


class Member:
    def __init__(self, name="etcd", scheme="http", host="127.0.0.1", port=None):
        if not shutil.which("etcd") or not shutil.which("etcdctl"):
            cannot("install etcd-server and etcd-client")
        self.name, self.port, self.is_secure = name, port or free_port(), scheme == "https"
        self.url, self.peer = f"{scheme}://{host}:{self.port}", f"http://127.0.0.1:{free_port()}"

    def start(self, together=None, more=()):
        tls = [
            "--cert-file",
            "server.pem",
            "--key-file",
            "server.key",
            "--trusted-ca-file",
            "ca.pem",
            "--client-cert-auth",
        ]
        self.process = start(
            [
                "etcd",
                "--name",
                self.name,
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
                ",".join(f"{each.name}={each.peer}" for each in together or [self]),
                "--heartbeat-interval",
                50,
                "--election-timeout",
                500,
                *(tls if self.is_secure else []),
                *more,
            ],
            self.name + ".said",
            env={**os.environ, "GOMAXPROCS": "2"},
        )
        return self

    def ctl(self, *words):
        tls = ["--cacert", "ca.pem", "--cert", "client.pem", "--key", "client.key"] if self.is_secure else []
        done = subprocess.run(
            ["etcdctl", "--endpoints", self.url, "--command-timeout", "2s", *tls, *words],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env={**os.environ, "no_proxy": "*", "NO_PROXY": "*"},
        )
        return done.returncode, done.stdout.strip()

    def ready(self):
        await_(lambda: self.ctl("get", "/wharf/")[0] == 0, self.name + " answers")
        return self

    def kill(self):
        self.process.kill()
        self.process.wait()


def started(members):
    for member in members:
        member.start(members)
    return [member.ready() for member in members]


class Balancer:
    """Passes connections on to a port. After `lose_connections`, those that are open carry nothing more and
    get no reset. New ones work."""

    def __init__(self, to_port):
        self.port, self.to_port, self.accepted, self.lost = free_port(), to_port, 0, 0
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self._accept, daemon=True).start()

    def lose_connections(self):
        self.lost = self.accepted

    def _accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.to_port))
            except OSError:
                near.close()
                continue
            self.accepted += 1
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pass, args=(self.accepted, *ends), daemon=True).start()

    def _pass(self, number, source, sink):
        try:
            while data := source.recv(1 << 16):
                if number > self.lost:
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def set_up_quorum(made, urls, *etcd_options, options=()):
    """As `set_up`, for any URLs and options of etcd."""
    must("put", made[0].db, "t", "k", "first")
    must("cluster", "init", made[0].db, "--key-out", "key", "--etcd", urls, *etcd_options)
    for host in made:
        host.start(*etcd_options, *options)
    await_(lambda: primary_of(made, len(made) - 1), "the cluster is well")
    if made[0].state() != "primary":
        must("cluster", "switch", made[0].db, "--to", made[0].name)
    await_(lambda: made[0].is_well(len(made) - 1), "the cluster is well")


def commits(made, seconds):
    """Whether one of these hosts confirms a commit within that time."""

    def one_does():
        host = primary_of(made)
        return host is not None and command("put", host.db, "t", "k", "later", "--timeout", 1)[0] == 0

    return comes_true(one_does, seconds)


def problems_of(host):
    return "; ".join(host.status()["problems"])

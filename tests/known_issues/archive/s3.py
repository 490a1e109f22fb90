"""A small S3 server in memory, on a free port of 127.0.0.1, which it writes to the file PORT_FILE.

    python3 s3.py PORT_FILE [MOOD_FILE]

It checks signatures (key id "made-up", secret "made-up-secret"). MOOD_FILE, read at each request, is JSON:
  read_rate  bytes a second at which it takes each upload
  errors     the share of requests that fail in some way
  delays     {pattern: mean seconds}, for "METHOD PATH?QUERY"
  refuses    a pattern of requests that get 503
  page       the most keys in a page of a listing
  trailer    answers are chunked, and end with a trailer
"""
import hashlib
import hmac
import json
import os
import random
import re
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, quote, unquote
from xml.sax.saxutils import escape

objects: dict[str, bytes] = {}


def mood():
    try:
        with open(sys.argv[2]) as file:
            return json.load(file)
    except (IndexError, OSError, ValueError):
        return {}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def answer(self, status, body=b""):
        whole = b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n" % (status, len(body)) + body
        if mood().get("trailer"):
            chunk = b"%x\r\n%s\r\n" % (len(body), body) if body else b""
            whole = (
                b"HTTP/1.1 %d X\r\nTransfer-Encoding: chunked\r\n\r\n%s0\r\nServer-Timing: s3;dur=1\r\n\r\n"
                % (status, chunk)
            )
        if self.fault == "cut":
            whole, self.close_connection = whole[: random.randrange(len(whole))], True
        self.wfile.write(whole)

    def error(self, status, code, message=""):
        self.answer(status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode())

    def is_signed(self, path, query, body):
        fields = dict(
            each.strip().split("=", 1) for each in self.headers["Authorization"].split(" ", 1)[1].split(",")
        )
        scope = fields["Credential"].split("/")[1:]
        names = fields["SignedHeaders"]
        request = "\n".join(
            [
                self.command,
                quote(path),
                "&".join(sorted(f"{quote(k, '')}={quote(v, '')}" for k, v in query.items())),
                "".join(f"{name}:{self.headers[name].strip()}\n" for name in names.split(";")),
                names,
                hashlib.sha256(body).hexdigest(),
            ]
        )
        key = b"AWS4made-up-secret"
        for part in scope:
            key = hmac.digest(key, part.encode(), "sha256")
        text = "\n".join(
            [
                "AWS4-HMAC-SHA256",
                self.headers["x-amz-date"],
                "/".join(scope),
                hashlib.sha256(request.encode()).hexdigest(),
            ]
        )
        unsigned = [
            name
            for name in map(str.lower, self.headers)
            if name.startswith("x-amz-") and name not in names.split(";")
        ]
        return not unsigned and hmac.digest(key, text.encode(), "sha256").hex() == fields["Signature"]

    def serve(self):
        now = mood()
        size, body = int(self.headers.get("Content-Length", 0)), bytearray()
        while len(body) < size:
            piece = self.rfile.read(min(size - len(body), now.get("read_rate", 10 << 30) // 10))
            if not piece:
                self.close_connection = True
                return
            body += piece
            if "read_rate" in now:
                time.sleep(len(piece) / now["read_rate"])
        self.fault = (
            random.choice(["500", "503", "cut", "late", "after"])
            if random.random() < now.get("errors", 0)
            else None
        )
        path, _, asked = self.path.partition("?")
        path, query = unquote(path), dict(parse_qsl(asked, keep_blank_values=True))
        if not self.is_signed(path, query, body):
            return self.error(403, "SignatureDoesNotMatch")

        def matches(pattern):
            return re.search(pattern, f"{self.command} {self.path}")

        time.sleep(
            sum(
                random.uniform(0.5, 1.5) * seconds
                for pattern, seconds in now.get("delays", {}).items()
                if matches(pattern)
            )
        )
        if "refuses" in now and matches(now["refuses"]):
            self.fault = "503"
        change = {
            "PUT": lambda: objects.__setitem__(path, bytes(body)),
            "DELETE": lambda: objects.pop(path, None),
        }.get(self.command)
        if change and self.fault == "late":
            threading.Timer(random.random() * 3, change).start()
        elif change and self.fault not in ("500", "503"):
            change()
        if self.fault not in (None, "cut"):
            return self.error(503, "SlowDown") if self.fault == "503" else self.error(500, "InternalError")
        if change:
            return self.answer(200)
        if not query:
            found = objects.get(path)
            return self.error(404, "NoSuchKey") if found is None else self.answer(200, found)
        after = query.get("continuation-token", "").partition("+=")[2]
        rest = sorted(
            (name.removeprefix(path + "/"), len(data))
            for name, data in objects.copy().items()
            if name.startswith(f"{path}/{query['prefix']}")
        )
        rest = [each for each in rest if each[0] > after]
        page = rest[: random.randint(0, now["page"]) if "page" in now else 1000]
        text = "".join(
            f"<Contents><Key>{escape(name)}</Key><Size>{size}</Size></Contents>" for name, size in page
        )
        text += f"<IsTruncated>{str(len(page) < len(rest)).lower()}</IsTruncated>"
        if len(page) < len(rest):
            last = escape(page[-1][0] if page else after)
            text += f"<NextContinuationToken>{random.random()}+={last}</NextContinuationToken>"
        self.answer(200, f"<ListBucketResult>{text}</ListBucketResult>".encode())

    do_GET = do_PUT = do_DELETE = serve


class Server(ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_):
        if not isinstance(sys.exc_info()[1], OSError):
            super().handle_error(*_)


for port in random.sample(range(24000, 25000), 1000):
    try:
        server = Server(("127.0.0.1", port), Handler)
        break
    except OSError:
        pass
with open(sys.argv[1] + ".new", "w") as file:
    print(port, file=file)
os.rename(sys.argv[1] + ".new", sys.argv[1])
server.serve_forever()

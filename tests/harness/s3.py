"""Buckets on loopback: a real MinIO, and a stand-in that misbehaves as S3's documents say that S3 may."""

from __future__ import annotations

import base64
import hashlib
import hmac
import os
import re
import subprocess
import threading
import uuid
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from datetime import datetime, timezone
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, quote, unquote, urlencode
from xml.sax.saxutils import escape

from .cluster import PROGRAM, Cluster, Port, eventually, fetch
from .conda import MINIO

BUCKET, REGION = "lake", "eu-test-1"
URL = f"s3://{BUCKET}"
ACCESS_KEY, SECRET_KEY, TOKEN = "test-access-key", "test/secret+key=0123", "test/session+token=="
PAGE_KEYS = 7


def environment_for(url: str) -> dict[str, str]:
    """For a command. Nothing that this machine knows of AWS or of proxies is in it."""
    kept = {name: value for name, value in os.environ.items()
            if not name.startswith("AWS_") and not name.lower().endswith("_proxy")}
    return kept | {"AWS_ENDPOINT_URL": url, "AWS_REGION": REGION, "AWS_ACCESS_KEY_ID": ACCESS_KEY,
                   "AWS_SECRET_ACCESS_KEY": SECRET_KEY}


@contextmanager
def minio(directory: Path) -> Iterator[dict[str, str]]:
    """Gives the environment for a command. The bucket exists."""
    assert MINIO
    port = Port()
    (directory / "data" / BUCKET).mkdir(parents=True)
    settings = {"PATH": os.environ["PATH"], "HOME": str(directory), "MINIO_ROOT_USER": ACCESS_KEY,
                "MINIO_ROOT_PASSWORD": SECRET_KEY, "MINIO_SITE_REGION": REGION, "MINIO_UPDATE": "off",
                "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}
    command = ["setpriv", "--pdeathsig", "KILL", str(MINIO), "server", "--address", str(port),
               str(directory / "data")]
    with (directory / "log").open("w") as log, \
            subprocess.Popen(command, env=settings, stdout=log, stderr=log) as server:
        try:
            eventually(lambda: port.is_open() and fetch(f"http://{port}/minio/health/cluster").status == 200)
            yield environment_for(f"http://{port}")
        finally:
            server.kill()


def signature_of(method: str, path: str, query: dict[str, str], headers: dict[str, str], body: bytes) -> str:
    """By AWS's specification. `headers` are those that are signed, with their names in lower case."""
    time, names = headers["x-amz-date"], sorted(headers)
    request = "\n".join([
        method, quote(path),
        "&".join(f"{quote(name, '')}={quote(value, '')}" for name, value in sorted(query.items())),
        "".join(f"{name}:{headers[name]}\n" for name in names), ";".join(names),
        hashlib.sha256(body).hexdigest()])
    signed = f"AWS4-HMAC-SHA256\n{time}\n{scope_at(time)}\n{hashlib.sha256(request.encode()).hexdigest()}"
    signature = f"AWS4{SECRET_KEY}".encode()
    for part in [*scope_at(time).split("/"), signed]:
        signature = hmac.digest(signature, part.encode(), "sha256")
    return signature.hex()


def scope_at(time: str) -> str:
    return f"{time[:8]}/{REGION}/s3/aws4_request"


def request(environment: dict[str, str], method: str, path: str, query: dict[str, str] | None = None,
            body: bytes = b"") -> bytes:
    """To the bucket. It must succeed."""
    host, time = environment["AWS_ENDPOINT_URL"].split("/")[2], f"{datetime.now(timezone.utc):%Y%m%dT%H%M%SZ}"
    headers = {"host": host, "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), "x-amz-date": time}
    signature = signature_of(method, f"/{BUCKET}{path}", query or {}, headers, body)
    headers["Authorization"] = (f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope_at(time)}, "
                                f"SignedHeaders={';'.join(headers)}, Signature={signature}")
    with closing(HTTPConnection(host, timeout=60)) as connection:
        connection.request(method, f"/{BUCKET}{quote(path)}?{urlencode(query or {})}", body, headers)
        response = connection.getresponse()
        assert response.status == 200, response.read()
        return response.read()


def set_versioning(environment: dict[str, str], status: str = "Enabled") -> None:
    request(environment, "PUT", "", {"versioning": ""},
            f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>".encode())


class Refusal(Exception):
    """With status 0 the connection is closed instead, and with 200 in the middle of the response."""

    def __init__(self, status: int, code: str = "") -> None:
        self.status, self.code = status, code


class Reply(Exception):
    """A whole response, in place of the right one."""

    def __init__(self, status: int, body: bytes = b"", **headers: str) -> None:
        self.status, self.body, self.headers = status, body, headers


class StandIn(ThreadingHTTPServer):
    """It checks each signature by the specification, and lists only a few keys at a time."""

    request_queue_size = 256

    def __init__(self) -> None:
        self.port = Port()
        super().__init__(("127.0.0.1", self.port.number), Handler)
        self.environment = environment_for(f"http://{self.port}") | {"AWS_SESSION_TOKEN": TOKEN}
        self.objects: dict[str, tuple[bytes, datetime]] = {}
        self.written: list[tuple[str, int]] = []
        self.locks_objects = False
        self.token = TOKEN  # Earlier ones have expired.
        # With versioning: each key's versions by their ids, oldest first. A delete marker has no body.
        self.versions: dict[str, dict[str, bytes | None]] | None = None
        # Each request is first sent on to this address, with a further parameter as Amazon adds one.
        self.redirects_to: str | None = None
        # Gets each request's method and key. It may wait, or raise a Refusal.
        self.before: Callable[[str, str], object] = lambda method, key: None

    def __enter__(self) -> StandIn:
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *_: Any) -> None:
        """Tests kill its clients."""

    def keys(self, prefix: str) -> list[str]:
        return sorted(key for key in list(self.objects) if key.startswith(prefix))

    def page(self, query: dict[str, str]) -> bytes:
        # Tokens are opaque, and need escaping. A page may be empty and yet not the last.
        token = query.get("continuation-token")
        after = base64.b64decode(token[4:]).decode() if token else ""
        left = sorted(item for item in list(self.objects.items())
                      if item[0].startswith(query["prefix"]) and item[0] > after)
        shown = left[:PAGE_KEYS] if token or len(left) <= PAGE_KEYS else []
        xml = "".join(f"<Contents><Key>{escape(key)}</Key><Size>{len(body)}</Size>"
                      f"<LastModified>{time:%Y-%m-%dT%H:%M:%S}.000Z</LastModified></Contents>"
                      for key, (body, time) in shown)
        if has_more := len(shown) < len(left):
            last = base64.b64encode(shown[-1][0].encode()).decode() if shown else ""
            xml += f"<NextContinuationToken>1+/={last}</NextContinuationToken>"
        return (f'<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">{xml}'
                f"<IsTruncated>{str(has_more).lower()}</IsTruncated></ListBucketResult>").encode()

    def page_of_versions(self, query: dict[str, str]) -> bytes:
        left = [(key, version, body) for key, versions in sorted((self.versions or {}).items())
                if key.startswith(query["prefix"]) for version, body in reversed(list(versions.items()))]
        if "key-marker" in query:
            ids = [(key, version) for key, version, _ in left]
            left = left[ids.index((query["key-marker"], query["version-id-marker"])) + 1:]
        xml = ""
        for key, version, body in left[:PAGE_KEYS]:
            kind, size = ("DeleteMarker", "") if body is None else ("Version", f"<Size>{len(body)}</Size>")
            xml += (f"<{kind}><Key>{escape(key)}</Key><VersionId>{version}</VersionId>{size}"
                    f"<LastModified>2027-01-01T00:00:00.000Z</LastModified></{kind}>")
        if has_more := len(left) > PAGE_KEYS:
            xml += (f"<NextKeyMarker>{escape(key)}</NextKeyMarker>"
                    f"<NextVersionIdMarker>{version}</NextVersionIdMarker>")
        return (f"<ListVersionsResult>{xml}<IsTruncated>{str(has_more).lower()}</IsTruncated>"
                "</ListVersionsResult>").encode()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: StandIn

    def log_message(self, *_: Any, **__: Any) -> None:
        pass

    def respond(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        path, _, query_text = self.path.partition("?")
        query = dict(parse_qsl(query_text, keep_blank_values=True))
        try:
            self.check_signature(unquote(path), query, body)
            self.send(204 if self.command == "DELETE" else 200, self.perform(unquote(path), query, body))
        except Reply as reply:
            self.send(reply.status, reply.body, reply.headers)
        except Refusal as refusal:
            self.close_connection = refusal.status in (0, 200)
            if refusal.status == 200:
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n<List")
            elif refusal.status:
                error = f"<Error><Code>{refusal.code}</Code><Message>No.</Message></Error>"
                self.send(refusal.status, error.encode())

    do_GET = do_PUT = do_DELETE = respond

    def send(self, status: int, body: bytes, headers: dict[str, str] | None = None) -> None:
        self.send_response(status)
        for name, value in (headers or {}).items():
            self.send_header(name.replace("_", "-"), value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def check_signature(self, path: str, query: dict[str, str], body: bytes) -> None:
        fields = dict(re.findall(r"(\w+)=([^, ]+)", self.headers["Authorization"]))
        names = sorted(fields["SignedHeaders"].split(";"))
        scope, payload = scope_at(self.headers["x-amz-date"]), hashlib.sha256(body).hexdigest()
        signed = {name: self.headers[name] for name in names}
        signature = signature_of(self.command, path, query, signed, body)
        required = {"host", *(name.lower() for name in self.headers if name.lower().startswith("x-amz-"))}
        if (fields["Signature"] != signature or fields["Credential"] != f"{ACCESS_KEY}/{scope}"
                or not required <= set(names)):
            raise Refusal(403, "SignatureDoesNotMatch")
        if self.headers["x-amz-security-token"] != self.server.token:
            raise Refusal(400, "ExpiredToken")
        if self.headers["x-amz-content-sha256"] != payload:
            raise Refusal(400, "XAmzContentSHA256Mismatch")
        digest = base64.b64encode(hashlib.md5(body).digest()).decode()
        if self.command == "PUT" and self.server.locks_objects and self.headers["Content-MD5"] != digest:
            raise Refusal(400, "InvalidRequest")

    def perform(self, path: str, query: dict[str, str], body: bytes) -> bytes:
        bucket, _, key = path[1:].partition("/")
        if bucket != BUCKET:
            raise Refusal(404, "NoSuchBucket")
        if self.server.redirects_to and "a-hop" not in query:
            raise Reply(307, Location=f"{self.server.redirects_to}{self.path}{'&' if query else '?'}a-hop=1")
        self.server.before(self.command, key)
        versions = self.server.versions
        if self.command == "DELETE" and versions is not None and "versionId" in query:
            if self.server.locks_objects:
                raise Refusal(403, "AccessDenied")
            del versions[key][query["versionId"]]
            self.server.objects.pop(key, None)
            if latest := next(reversed(versions[key].values()), None):
                self.server.objects[key] = latest, datetime.now(timezone.utc)
        elif self.command in ("PUT", "DELETE"):
            if self.command == "PUT":
                self.server.objects[key] = body, datetime.now(timezone.utc)
                self.server.written.append((key, len(body)))
            else:
                self.server.objects.pop(key, None)
            if versions is not None:
                version = f"{uuid.uuid4().hex}+/="
                versions.setdefault(key, {})[version] = body if self.command == "PUT" else None
                raise Reply(200 if self.command == "PUT" else 204, x_amz_version_id=version)
        elif query.get("list-type") == "2":
            return self.server.page(query)
        elif "versions" in query:
            if versions is None:
                raise Refusal(403, "AccessDenied")
            return self.server.page_of_versions(query)
        elif found := self.server.objects.get(key):
            return found[0]
        else:
            raise Refusal(404, "NoSuchKey")
        return b""


@contextmanager
def held_up(bucket: StandIn, request: str, cluster: Cluster, *arguments: str,
            only_first: bool = False) -> Iterator[Any]:
    """Runs a command, whose requests like this get no answer until the end. A stall makes it repeat one."""
    reached, released = threading.Event(), threading.Event()

    def wait(method: str, key: str) -> None:
        if re.match(request, f"{method} {key}") and not (reached if only_first else released).is_set():
            reached.set()
            released.wait()
            raise Refusal(0)

    bucket.before = wait
    with subprocess.Popen([PROGRAM, *arguments, "--cluster", cluster.addresses],
                          env=bucket.environment) as command:
        try:
            assert reached.wait(60)
            yield command
        finally:
            released.set()

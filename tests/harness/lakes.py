"""Lakes in a directory or in MinIO, as DuckDB reads them."""

from __future__ import annotations

import json
import re
import tempfile
import threading
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from . import s3
from .cluster import Node, Port
from .parquet import peers

Rows = list[tuple[Any, ...]]
ALL_ROWS = "SELECT * EXCLUDE (date) FROM {} ORDER BY 1, 2"


def read_copy(files: dict[str, bytes], query: str) -> Rows:
    """DuckDB opens each file several times, and fails if it is replaced in between. So it gets a copy."""
    if not files:
        return []
    with tempfile.TemporaryDirectory() as copy:
        for name, contents in files.items():
            Path(copy, name).parent.mkdir(parents=True, exist_ok=True)
            Path(copy, name).write_bytes(contents)
        rows: Rows = peers("ask_duckdb_of", query.format(
            f"read_parquet('{copy}/**/*.parquet', union_by_name = true)"))[1]
        return rows


def read(directory: Path, query: str = ALL_ROWS) -> Rows:
    """No rows if there is no file yet."""
    paths = directory.rglob("*.parquet")
    return read_copy({str(path.relative_to(directory)): path.read_bytes() for path in paths}, query)


def read_bucket(environment: dict[str, str], query: str = ALL_ROWS) -> Rows:
    """DuckDB's reader of S3 is not installed, so the objects are fetched one by one, as it would."""
    listed = s3.request(environment, "GET", "", {"list-type": "2"}).decode()
    assert "<IsTruncated>false" in listed
    keys = re.findall(r"<Key>([^<]*\.parquet)</Key>", listed)
    return read_copy({key: s3.request(environment, "GET", f"/{key}") for key in keys}, query)


def manifests(directory: Path) -> list[Any]:
    return [json.loads(path.read_text()) for path in sorted(directory.glob("_manifests/date=*/*.json"))]


def status(node: Node, name: str, columns: str = "state") -> tuple[Any, ...]:
    return node.sql(f"SELECT {columns} FROM millrace.publications WHERE publication = '{name}'")[0]


class Gateway(ThreadingHTTPServer):
    """Passes requests on to a store on loopback, even if their sender has gone meanwhile."""

    request_queue_size = 256

    def __init__(self, environment: dict[str, str]) -> None:
        self.port = Port()
        super().__init__(("127.0.0.1", self.port.number), Forwarder)
        self.store = environment["AWS_ENDPOINT_URL"].split("/")[2]
        self.environment = {name: value for name, value in environment.items() if name.startswith("AWS_")}
        self.environment["AWS_ENDPOINT_URL_S3"] = f"http://{self.port}"
        self.is_cut_off = False
        # Gets each request's method and path, and a function that passes it on and gives the status.
        self.around: Callable[[str, str, Callable[[], int]], object] = lambda method, path, send: send()

    def __enter__(self) -> Gateway:
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *_: Any) -> None:
        """Tests kill its clients."""


class Forwarder(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Gateway

    def forward(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        reply = b""

        def send() -> int:
            nonlocal reply
            headers = {name: value for name, value in self.headers.items() if name != "Expect"}
            with closing(HTTPConnection(self.server.store, timeout=60)) as connection:
                connection.request(self.command, self.path, body, headers)
                response = connection.getresponse()
                content = response.read()
            kept = "".join(f"{name}: {value}\r\n" for name, value in response.getheaders()
                           if name.lower() in ("etag", "x-amz-version-id"))
            head = f"HTTP/1.1 {response.status} X\r\n{kept}Content-Length: {len(content)}\r\n\r\n"
            reply = head.encode() + content
            return response.status

        if not self.server.is_cut_off:
            self.server.around(self.command, self.path, send)
        self.close_connection = self.server.is_cut_off or not reply
        if not self.close_connection:
            self.wfile.write(reply)

    do_GET = do_PUT = do_POST = do_DELETE = forward

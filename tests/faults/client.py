"""Millrace's HTTP interface, with nothing but the standard library."""

from __future__ import annotations

import base64
import http.client
import json
import ssl
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
MILLISECOND = timedelta(milliseconds=1)
PARQUET = "application/vnd.apache.parquet"
Body = str | bytes | Iterator[bytes]


def time_text(milliseconds: int) -> str:
    return (EPOCH + milliseconds * MILLISECOND).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def time_of(text: str | None) -> int:
    return (datetime.fromisoformat(text) - EPOCH) // MILLISECOND if text else 0


class Failed(Exception):
    """An error reply or, with status 0, no whole reply."""

    def __init__(self, status: int, message: object) -> None:
        super().__init__(str(message)[:400])
        self.status = status


def succeeded(status: int, reply: dict[str, Any]) -> dict[str, Any]:
    if status not in (200, 207) or "error" in reply:
        raise Failed(status, reply["error"])
    return reply


class Client:
    def __init__(self, addresses: Sequence[str], authority: Path | None = None, login: str = "",
                 token: str = "") -> None:
        """Uses TLS if there is an `authority`. `login` is USER:PASSWORD, and a `token` takes its place."""
        self.addresses = addresses
        self._tls = ssl.create_default_context(cafile=authority) if authority else None
        basic = base64.b64encode(login.encode()).decode()
        self._headers = {"Authorization": f"Basic {basic}"} if login else {}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"

    @contextmanager
    def _request(self, node: int, path: str, body: Body | None, seconds: float,
                 content_type: str = "text/plain", accept: str = "*/*") -> Iterator[http.client.HTTPResponse]:
        address = self.addresses[node]
        connection = (http.client.HTTPSConnection(address, timeout=seconds, context=self._tls) if self._tls
                      else http.client.HTTPConnection(address, timeout=seconds))
        headers = {**self._headers, "Content-Type": content_type, "Accept": accept}
        try:
            with closing(connection):
                connection.request("GET" if body is None else "POST", path, body, headers)
                yield connection.getresponse()
        except (OSError, http.client.HTTPException) as error:
            raise Failed(0, repr(error)) from error

    def post(self, node: int, path: str, body: Body, seconds: float,
             records_type: str = "text/csv") -> tuple[int, dict[str, Any]]:
        content_type = records_type if "/records" in path else "text/plain"
        with self._request(node, path, body, seconds, content_type) as reply:
            return reply.status, json.loads(reply.read())

    def sql(self, node: int, statement: str, seconds: float = 15) -> list[list[Any]]:
        rows: list[list[Any]] = succeeded(*self.post(node, "/v1/sql", statement, seconds))["rows"]
        return rows

    def export(self, node: int, statement: str, seconds: float) -> bytes:
        with self._request(node, "/v1/sql", statement, seconds, accept=PARQUET) as reply:
            if reply.status != 200:
                raise Failed(reply.status, json.loads(reply.read())["error"])
            return reply.read()

    def stream(self, node: int, path: str, silence_s: float) -> Iterator[dict[str, Any]]:
        """Yields messages until the connection fails, or is silent for too long."""
        with self._request(node, path, None, silence_s) as reply:
            if reply.status != 200:
                raise Failed(reply.status, reply.read())
            for line in reply:
                if line.endswith(b"\n"):
                    yield json.loads(line)
        raise Failed(0, "the stream ended")

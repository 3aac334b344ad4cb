"""Subscribers that accept gzip get the same messages as the others, as promptly, in far fewer bytes."""

import json
import zlib
from collections.abc import Iterator
from http.client import HTTPResponse
from typing import Any

import pytest

from harness.cluster import Cluster
from harness.meters import Meters, at, next_with, reading, stream, subscribe


class Inflated:
    def __init__(self, response: HTTPResponse) -> None:
        self.response, self.inflater, self.received = response, zlib.decompressobj(16 + zlib.MAX_WBITS), 0

    def __iter__(self) -> Iterator[Any]:
        rest = b""
        while chunk := self.response.read1():
            self.received += len(chunk)
            *lines, rest = (rest + self.inflater.decompress(chunk)).split(b"\n")
            yield from (json.loads(line.removeprefix(b"data: ")) for line in lines if b"{" in line)


@pytest.mark.parametrize("accept", ["*/*", "text/event-stream"])
def test_gzip_changes_only_the_bytes(shared_cluster: Cluster, accept: str) -> None:
    node = shared_cluster[0]
    meters = Meters(node)
    path = f"/v1/subscribe?view={meters.view}&emit=final&from={at(0)}"
    with (stream(node, path, {"Accept": accept, "Accept-Encoding": "br, GZIP ;q=0.5"}) as response,
          subscribe(node, view=meters.view, emit="final", since=at(0)) as plain):
        assert response.getheader("Content-Encoding") == "gzip"
        inflated = Inflated(response)
        messages, size = iter(inflated), 0
        for start, count, parts in (0, 40_000, 5), (10, 3, 1):
            records = (reading(meter, start, meter % 7) for meter in range(count))
            meters.save(*records, progress=at(start + 10))
            for _ in range(parts):
                message = next_with(plain, type="window")
                assert next_with(messages, type="window") == message
                size += len(json.dumps(message))
        assert inflated.received < size / 10
        node.sql(f"DROP MATERIALIZED VIEW {meters.view}")
        assert list(messages)[-1]["type"] == "error"
        assert inflated.inflater.eof


@pytest.mark.parametrize("codings", ["", "identity", "gzip;q=0", "gzip;q=x", "x-gzipped, br"])
def test_no_other_client_gets_it(shared_cluster: Cluster, codings: str) -> None:
    view = Meters(shared_cluster[0]).view
    with stream(shared_cluster[0], f"/v1/subscribe?view={view}", {"Accept-Encoding": codings}) as response:
        assert response.getheader("Content-Encoding") is None
        assert json.loads(response.readline())["type"] == "progress"

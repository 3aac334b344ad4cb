"""A small table and view of their own for each test of the ways in and out."""

from __future__ import annotations

import http.client
import itertools
import json
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from datetime import datetime, timedelta, timezone
from typing import Any
from urllib.parse import urlencode

from harness.cluster import Node, Response, eventually

# On a minute's edge, and well in the past.
START = datetime.now(timezone.utc).replace(second=0, microsecond=0) - timedelta(hours=1)
_numbers = itertools.count()


def at(seconds: float) -> str:
    """A time after START, as JSON carries it."""
    return (START + timedelta(seconds=seconds)).isoformat().replace("+00:00", "Z")


def retention_from(seconds: int) -> str:
    """The option that keeps the records from at(seconds) on, however long the tests have been running."""
    return f"retention = '{int((datetime.now(timezone.utc) - START).total_seconds()) - seconds} seconds'"


def reading(meter: int, seconds: float, kw: object = 1, **more: object) -> dict[str, object]:
    return {"meter": meter, "ts": at(seconds), "kw": kw, **more}


def ndjson(records: Iterable[object]) -> str:
    return "".join(json.dumps(record) + "\n" for record in records)


class Meters:
    def __init__(self, node: Node, options: str = "", view: bool = True, partitions: int = 4) -> None:
        self.node = node
        self.table = f"readings_{next(_numbers)}"
        self.view = f"{self.table}_load"
        node.sql(f"""CREATE TABLE {self.table} (
                       meter bigint, ts timestamptz, kw numeric(9,3), note text, extra jsonb,
                       PRIMARY KEY (meter, ts)
                     ) WITH (event_time = 'ts', lateness = '5 seconds',
                             partitions = {partitions} {options})""")
        if view:
            self.create_view(self.view, "TUMBLE({table}, ts, INTERVAL '10 seconds')")

    def select(self, window: str) -> str:
        return f"""SELECT window_start, window_end, meter, sum(kw) AS kw
                   FROM {window.format(table=self.table)} GROUP BY window_start, window_end, meter"""

    def create_view(self, name: str, window: str) -> None:
        options = "revise_every = '1 second'"
        self.node.sql(f"CREATE MATERIALIZED VIEW {name} WITH ({options}) AS {self.select(window)}")

    def path(self, **parameters: str) -> str:
        return f"/v1/tables/{self.table}/records?{urlencode(parameters)}"

    def post(self, body: str | bytes, content_type: str, **parameters: str) -> Response:
        return self.node.http(self.path(**parameters), body, {"Content-Type": content_type})

    def send(self, *records: object, **parameters: str) -> Response:
        return self.post(ndjson(records), "application/x-ndjson", **parameters)

    def save(self, *records: object, **parameters: str) -> None:
        """Sends them again for as long as a partition is electing its leader."""
        def is_saved() -> bool:
            response = self.send(*records, **parameters)
            assert response.status in (200, 503), response.json()
            return response.status == 200

        eventually(is_saved)

    def count(self) -> int:
        return int(self.node.sql(f"SELECT count(*) FROM {self.table}")[0][0])

    def aside(self, columns: str = "aside_reason") -> list[tuple[Any, ...]]:
        return self.node.sql(f"SELECT {columns} FROM {self.table}_aside ORDER BY 1")

    def finals(self) -> list[tuple[Any, ...]]:
        """Of the view: each final row's window end, meter and load."""
        rows = self.node.sql(f"""SELECT window_end, meter, kw FROM {self.view}
                                 WHERE window_status = 'final' ORDER BY 1, 2""")
        return [(at((end - START).total_seconds()), *rest) for end, *rest in rows]

    def watermark(self) -> str | None:
        [(time,)] = self.node.sql(f"SELECT watermark FROM millrace.tables WHERE table_name = '{self.table}'")
        return time and at((time - START).total_seconds())

    def await_watermark(self, time: str) -> None:
        """An election delays it. This gives up before any hold or feed that is in its way would time out."""
        eventually(lambda: self.watermark() == time, 20)


class StrictMeters(Meters):
    """Unless `options` say otherwise it saves no late records, so that a watermark which ran ahead shows."""

    def __init__(self, node: Node, options: str = "", view: bool = True, partitions: int = 4) -> None:
        if "allowed_lateness" not in options:
            options += ", allowed_lateness = '0'"
        super().__init__(node, options, view, partitions)


@contextmanager
def stream(node: Node, path: str,
           headers: dict[str, str] | None = None) -> Iterator[http.client.HTTPResponse]:
    with closing(http.client.HTTPConnection(node.http_address, timeout=60)) as connection:
        connection.request("GET", path, headers=headers or {})
        response = connection.getresponse()
        assert response.status == 200, response.read()
        yield response


@contextmanager
def subscribe(node: Node, **parameters: object) -> Iterator[Iterator[Any]]:
    """The messages of a subscription. `since` stands for the parameter `from`."""
    query = urlencode({name.replace("since", "from"): value
                       for name, value in parameters.items()}, doseq=True)
    with stream(node, f"/v1/subscribe?{query}") as response:
        yield map(json.loads, response)


def next_with(messages: Iterator[Any], **wanted: object) -> Any:
    """The next message that has these members. Progress comes often enough to serve as a timeout."""
    for message in itertools.islice(messages, 200):
        if wanted.items() <= message.items():
            return message
    raise AssertionError(f"no message with {wanted}")

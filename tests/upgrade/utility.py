"""One table with every kind of change and view, and a model that says exactly what each read must give."""

import http.client
import json
import random
import threading
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from typing import Any
from urllib.parse import urlencode

import psycopg

from harness.cluster import Cluster, eventually
from harness.meters import START, at
from harness.published import Rows, with_message

Records = dict[tuple[int, int], int]  # The load, by meter and second.

FIRST_SECOND = -86_400
FEEDERS = 3
# A lost connection has no code. Each statement here gives the same result however often it runs.
FAULTS = None, "57P03", "40003"

SCHEMA = """
CREATE TABLE readings (meter int, ts timestamptz, kw int, PRIMARY KEY (meter, ts))
  WITH (event_time = 'ts', partitions = 4, retention = '30 days');
CREATE TABLE topology (meter int, since timestamptz, feeder int, PRIMARY KEY (meter, since))
  WITH (valid_from = 'since', colocate_with = 'readings');
CREATE TABLE feeders (feeder int, since timestamptz, district int, PRIMARY KEY (feeder, since))
  WITH (valid_from = 'since');
CREATE MATERIALIZED VIEW by_meter WITH (retention = '1 year') AS
  SELECT window_start, window_end, meter, sum(kw)::int AS kw
  FROM TUMBLE(readings, ts, '20 seconds') GROUP BY 1, 2, 3;
CREATE MATERIALIZED VIEW minutely WITH (retention = '1 year') AS
  SELECT window_start, window_end, meter, sum(kw)::int AS kw
  FROM TUMBLE(by_meter, window_start, '1 minute') GROUP BY 1, 2, 3;
CREATE MATERIALIZED VIEW by_district WITH (retention = '1 year') AS
  SELECT window_start, district, sum(kw)::int AS kw FROM TUMBLE(readings, ts, '20 seconds') r
  JOIN AS_OF(topology, r.ts) t ON t.meter = r.meter JOIN AS_OF(feeders, r.ts) f ON f.feeder = t.feeder
  GROUP BY 1, 2;
CALL open_feed('readings', 'by hand')"""


def in_force(dimension: Records, key: int | None, second: int) -> int | None:
    rows = [(since, value) for (of, since), value in dimension.items() if of == key and since <= second]
    return max(rows)[1] if rows else None


class Utility:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.tables: dict[str, Records] = {"readings": {}, "topology": {}, "feeders": {}}
        self.meters = list(range(6))
        self.erased_before: dict[int, int] = {}
        self.now = FIRST_SECOND
        self.is_finalized = False
        self.history: list[Records] = [{}]  # The readings after each step.
        for statement in SCHEMA.split(";"):
            cluster[0].sql(statement)
        self.put("feeders", {(feeder, FIRST_SECOND): feeder for feeder in range(FEEDERS)})
        self.put("topology", {(meter, FIRST_SECOND): meter % FEEDERS for meter in self.meters})

    def sql(self, statement: str) -> list[tuple[Any, ...]]:
        def attempt() -> list[list[tuple[Any, ...]]]:
            try:
                return [random.choice(self.cluster.nodes).sql(statement)]
            except psycopg.OperationalError as error:
                if error.sqlstate not in FAULTS:
                    raise
                return []

        return eventually(attempt)[0]

    def make_each_change(self) -> None:
        for change in (self.advance, self.add_late_record, self.correct, self.rewire, self.advance,
                       self.delete, self.move_feeder, self.erase_past, self.advance, self.replace_meter):
            change()
            self.history.append(dict(self.tables["readings"]))
            self.check()

    def put(self, table: str, rows: Records) -> None:
        key, time, value = {"readings": ("meter", "ts", "kw"), "topology": ("meter", "since", "feeder"),
                            "feeders": ("feeder", "since", "district")}[table]
        values = ", ".join(f"({of}, '{at(second)}', {given})" for (of, second), given in rows.items())
        self.sql(f"""INSERT INTO {table} VALUES {values}
                     ON CONFLICT ({key}, {time}) DO UPDATE SET {value} = excluded.{value}""")
        self.tables[table] |= rows

    def past_key(self) -> tuple[int, int]:
        meter = self.random.choice(self.meters)
        return meter, self.random.randrange(self.erased_before.get(meter, FIRST_SECOND), self.now)

    def advance(self) -> None:
        self.put("readings", {(meter, self.now + second): self.random.randrange(100)
                              for meter in self.meters for second in (3, 13)})
        self.now += 20
        self.sql(f"CALL seal('readings', '{at(self.now)}')")

    def add_late_record(self) -> None:
        self.put("readings", {self.past_key(): 1000})

    def correct(self) -> None:
        meter, second = key = self.random.choice(sorted(self.tables["readings"]))
        self.tables["readings"][key] += 1
        self.sql(f"""UPDATE readings SET kw = {self.tables["readings"][key]}
                     WHERE meter = {meter} AND ts = '{at(second)}'""")

    def delete(self) -> None:
        meter, second = key = self.random.choice(sorted(self.tables["readings"]))
        del self.tables["readings"][key]
        self.sql(f"DELETE FROM readings WHERE meter = {meter} AND ts = '{at(second)}'")

    def rewire(self) -> None:
        self.put("topology", {self.past_key(): self.random.randrange(FEEDERS)})

    def move_feeder(self) -> None:
        self.put("feeders", {(self.random.randrange(FEEDERS), self.past_key()[1]): self.random.randrange(5)})

    def erase_past(self) -> None:
        meter, before = self.past_key()
        feeder = in_force(self.tables["topology"], meter, before)
        try:
            self.sql(f"""CALL erase('readings', '{{"meter": {meter}}}', before => '{at(before)}')""")
        except psycopg.errors.FeatureNotSupported:
            assert not self.is_finalized
            return  # The check that follows shows that it has erased nothing.
        self.forget(meter, before)
        if feeder is not None:
            self.tables["topology"][meter, before] = feeder

    def replace_meter(self) -> None:
        meter = self.meters.pop(0)
        self.sql(f"""CALL erase('readings', '{{"meter": {meter}}}')""")
        self.forget(meter, self.now)
        self.meters.append(self.meters[-1] + 1)

    def forget(self, meter: int, before: int) -> None:
        self.erased_before[meter] = before
        for table in "readings", "topology":
            self.tables[table] = self.without_erased(self.tables[table])

    def without_erased(self, records: Records) -> Records:
        return {(meter, second): value for (meter, second), value in records.items()
                if second >= self.erased_before.get(meter, second)}

    def totals(self, seconds: int,
               group_of: Callable[[int, int], int | None] = lambda meter, _: meter) -> Records:
        totals: Counter[tuple[int, int]] = Counter()
        for (meter, second), kw in self.tables["readings"].items():
            if (group := group_of(meter, second)) is not None:
                totals[group, second - second % seconds] += kw
        return dict(totals)

    def district_of(self, meter: int, second: int) -> int | None:
        return in_force(self.tables["feeders"], in_force(self.tables["topology"], meter, second), second)

    def read(self, query: str) -> Records:
        rows = self.sql(query)
        records = {(key, int((time - START).total_seconds())): value for key, time, value in rows}
        assert len(records) == len(rows)
        return records

    def check(self) -> None:
        for table, records in self.tables.items():
            assert self.read(f"SELECT * FROM {table}") == records, table
        assert self.read("SELECT meter, window_start, kw FROM by_meter") == self.totals(20)
        assert self.read("SELECT meter, window_start, kw FROM minutely") == self.totals(60)
        by_district = self.read("SELECT district, window_start, kw FROM by_district")
        assert by_district == self.totals(20, self.district_of)

    def finals(self, seconds: int) -> Rows:
        return {(at(start + seconds), meter): kw for (meter, start), kw in self.totals(seconds).items()
                if start + seconds <= self.now}


class Follower:
    """Keeps a copy of a view by `emit=changes`, and takes its cursor from node to node."""

    def __init__(self, cluster: Cluster, view: str) -> None:
        self.cluster = cluster
        self.view = view
        self.rows: Rows = {}
        self.place: Mapping[str, str] = {"from": at(FIRST_SECOND)}
        self.final_ends: list[str] = []

    def follow(self, is_over: threading.Event) -> None:
        while not is_over.wait(0.05):
            address = random.choice(self.cluster.nodes).http_address
            with closing(http.client.HTTPConnection(address, timeout=60)) as connection:
                with suppress(ConnectionError, http.client.HTTPException):
                    self.listen(connection, is_over)

    def listen(self, connection: http.client.HTTPConnection, is_over: threading.Event) -> None:
        query = urlencode({"view": self.view, "emit": "changes", **self.place})
        connection.request("GET", f"/v1/subscribe?{query}")
        response = connection.getresponse()
        if response.status == 503:
            return
        assert response.status == 200, response.read()
        while not is_over.is_set() and (line := response.readline()).endswith(b"\n"):
            message = json.loads(line)
            if "error" in message:
                assert message["error"]["code"] in FAULTS, message
            if message.get("status") == "final":
                self.final_ends.append(message["window_end"])
            if message.get("status") in ("final", "restated"):
                self.rows = with_message(self.rows, message)
            if message.get("cursor"):
                self.place = {"after": message["cursor"]}

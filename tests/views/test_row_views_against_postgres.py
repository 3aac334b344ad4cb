"""Random views of rows equal PostgreSQL's answer to their query: read, and as subscribers last heard them.

For a longer run, name more seeds, as in MILLRACE_SQL_SEEDS=100-200.
"""

import os
import threading
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from random import Random
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import at
from harness.postgres import Connection, running_postgres

SEEDS = range(*map(int, os.environ.get("MILLRACE_SQL_SEEDS", "0-2").split("-")))
METERS, SECONDS = 12, 40
# Each column's type, and its values besides NULL.
COLUMNS: dict[str, tuple[str, list[object]]] = {
    "flag": ("boolean", [True, False]),
    "small": ("smallint", [-32768, 0, 7, 32767]),
    "feeder": ("int", [0, 1, 2, 3]),
    "big": ("bigint", [-2**63, -1, 5, 2**63 - 1]),
    "kw": ("numeric(9,3)", ["-1.5", "0", "61.125", "999999.999"]),
    "wide": ("numeric(38,2)", ["-" + "9" * 36, "0.01", "9" * 36]),
    "ratio": ("real", ["-0", "0.1", "NaN", "-Infinity"]),
    "volts": ("double precision", ["-0", "0", "206.9", "230.1", "NaN", "Infinity", "-Infinity"]),
    "status": ("text", ["", "ok", "outage", "größe ✓", "x" * 300]),
    "tag": ("uuid", [uuid.UUID(int=0), uuid.UUID(int=2**127), uuid.UUID(int=2**128 - 1)]),
    "doc": ("jsonb", ["null", '{"a": 1.50, "b": {"c": [1]}}', '{"a": 1.5}', '{"a": null}', "[]", '"s"']),
    "day": ("date", ["1969-12-31", "2026-02-28"]),
    "clock": ("time", ["00:00", "06:30:00.5", "24:00"]),
    "raw": ("bytea", ["", "\\x00", "\\xff5c", "\\x" + bytes(range(256)).hex()]),
    "seen": ("timestamptz", ["1960-01-01 00:00:00.000001Z", "2030-01-01Z"]),
}
VALUES = [*COLUMNS, "kw * 2 + feeder", "kw / 3", "coalesce(status, 'none') || r.meter", "doc ->> 'a'",
          "doc -> 'b' -> 'c'", "r.ts - seen", "CASE WHEN flag THEN tag END", "r.ts + INTERVAL '1 hour'", "7"]
TERMS = ["flag", "volts < 207", "kw > 0", "status <> 'ok'", "feeder IN (1, 2)", "tag IS NOT NULL",
         "r.meter % 2 = 0", "doc ->> 'a' = '1.5'", "(feeder <> 0 AND 6 / nullif(feeder, 0) > 2)",
         "big IS NULL"]
# A dimension, its key, the record's value for that, and its column.
JOINS = [("places", "meter", "r.meter", "site"), ("feeders", "id", "r.feeder", "cap")]
Row = tuple[str | None, ...]


@dataclass
class View:
    name: str
    create: str
    oracle: str
    columns: str  # As text, beginning with the key.


def draw_view(rng: Random, name: str) -> View:
    values = rng.sample(VALUES, rng.choice([0, 2, 5, len(VALUES)]))
    terms = rng.sample(TERMS, rng.randrange(3))
    ours, theirs = "readings r", "readings r"
    if rng.random() < 0.3:
        closed, lag = rng.choice([("left", 0), ("right", 1)])
        ours = f"TUMBLE(readings, ts, '5 seconds', closed => '{closed}') r"
        theirs = (f"(SELECT *, date_bin('5 seconds', ts - INTERVAL '{lag} us', '1970-01-01Z') "
                  "AS window_start FROM readings) r")
        values.append("window_start")
    for table, key, value, column in (join for join in JOINS if rng.random() < 0.35):
        kind, (closed, before) = rng.choice(["", "LEFT"]), rng.choice([("left", "<="), ("right", "<")])
        ours += f" {kind} JOIN AS_OF({table}, r.ts, closed => '{closed}') {table} ON {table}.{key} = {value}"
        theirs += (f" {kind} JOIN LATERAL (SELECT * FROM {table} WHERE {key} = {value} "
                   f"AND since {before} r.ts ORDER BY since DESC LIMIT 1) {table} ON true")
        values.append(column)
        terms += [f"{column} IS DISTINCT FROM '1'"] * rng.randrange(2)
    select = ", ".join(["r.meter", "r.ts", *(f"{value} AS c{i}" for i, value in enumerate(values))])
    where = rng.choice([" AND ", " OR "]).join(terms) or "true"
    options = "WITH (retention = '1 year')" if rng.random() < 0.3 else ""
    columns = ["meter", "ts", *(f"c{i}" for i in range(len(values)))]
    return View(name,
                f"CREATE MATERIALIZED VIEW {name} {options} AS SELECT {select} FROM {ours} WHERE {where}",
                f"(SELECT {select} FROM {theirs} WHERE {where}) v",
                ", ".join(f"{column}::text" for column in columns))


class Follower:
    """Keeps a copy of a view's closed windows, as the manual says."""

    def __init__(self, connection: Connection, view: View) -> None:
        self.windows: dict[Any, dict[Row, Row]] = {}
        self.thread = threading.Thread(target=self.follow, args=(connection, view))
        self.thread.start()

    def follow(self, connection: Connection, view: View) -> None:
        query = (f"SELECT window_end, whole, removed, cursor, {view.columns} "
                 f"FROM subscribe('{view.name}', emit => 'changes', since => '{at(-10)}')")
        window = None
        with suppress(psycopg.errors.QueryCanceled):
            for end, is_whole, is_removed, cursor, *row in connection.cursor().stream(query.encode()):
                if window is None:
                    window = {} if is_whole else dict(self.windows.get(end, {}))
                window.pop(tuple(row[:2]), None)
                if not is_removed:
                    window[tuple(row[:2])] = tuple(row)
                if cursor:
                    self.windows[end], window = window, None

    def rows(self) -> set[Row]:
        return {row for window in list(self.windows.values()) for row in window.values()}


@contextmanager
def following(node: Node, view: View) -> Iterator[Follower]:
    with node.connect() as connection:
        follower = Follower(connection, view)
        try:
            yield follower
        finally:
            while follower.thread.is_alive():
                connection.cancel()
                follower.thread.join(0.1)


class Clerk:
    """Makes each change in both databases."""

    def __init__(self, rng: Random, millrace: Connection, postgres: Connection) -> None:
        self.rng, self.millrace, self.postgres = rng, millrace, postgres
        self.keys = [(meter, at(tick / 4)) for meter in range(METERS) for tick in range(4 * SECONDS)]
        rng.shuffle(self.keys)
        self.moves = rng.sample(range(2 * SECONDS), 2 * SECONDS)
        columns = ", ".join(f"{name} {kind}" for name, (kind, _) in COLUMNS.items())
        self.both(f"CREATE TABLE readings (meter int, ts timestamptz, {columns}, PRIMARY KEY (meter, ts))",
                  "WITH (event_time = 'ts', partitions = 3)")
        self.both("CREATE TABLE places (meter int, since timestamptz, site text, PRIMARY KEY (meter, since))",
                  "WITH (valid_from = 'since', colocate_with = 'readings')")
        self.both("CREATE TABLE feeders (id int, since timestamptz, cap int, PRIMARY KEY (id, since))",
                  "WITH (valid_from = 'since')")

    def both(self, statement: str, millrace_only: str = "") -> None:
        self.postgres.execute(statement.encode())
        self.millrace.execute(f"{statement} {millrace_only}".encode())

    def value(self, column: str) -> str:
        value = self.rng.choice([None, *COLUMNS[column][1]])
        return "NULL" if value is None else f"'{value}'"

    def insert(self, count: int) -> None:
        keys = [self.keys.pop() for _ in range(count)]
        rows = (f"({meter}, '{time}', {', '.join(map(self.value, COLUMNS))})" for meter, time in keys)
        self.both(f"INSERT INTO readings VALUES {', '.join(rows)}")

    def move(self) -> None:
        table, ids = self.rng.choice([("places", METERS), ("feeders", 4)])
        row = self.rng.randrange(ids), at(self.moves.pop() / 2 - 10), str(self.rng.randrange(3))
        self.both(f"INSERT INTO {table} VALUES {row}")

    def change(self) -> None:
        rng = self.rng
        meter, begin = rng.randrange(METERS), rng.randrange(SECONDS)
        some = f"WHERE meter >= {meter} AND ts BETWEEN '{at(begin)}' AND '{at(begin + 3)}'"
        self.insert(10)
        self.move()
        values = ", ".join(f"{column} = {self.value(column)}" for column in rng.sample([*COLUMNS], 5))
        self.both(f"UPDATE readings SET {values} {some}")
        self.both(f"DELETE FROM readings {some} AND feeder = {rng.randrange(4)}")

    def erase(self) -> None:
        meter = self.rng.randrange(METERS)
        self.keys = [key for key in self.keys if key[0] != meter]
        self.millrace.execute(f"""CALL erase('readings', '{{"meter": {meter}}}')""".encode())
        for table in ("readings", "places"):
            self.postgres.execute(f"DELETE FROM {table} WHERE meter = {meter}".encode())


@pytest.mark.parametrize("seed", SEEDS)
def test_random_views_of_rows_agree(cluster: Cluster, seed: int) -> None:
    rng = Random(seed)
    views = [draw_view(rng, f"v{number}") for number in range(12)]
    with ExitStack() as stack:
        server = stack.enter_context(running_postgres())
        postgres = stack.enter_context(psycopg.connect(server, autocommit=True))
        millrace = stack.enter_context(cluster[0].connect())
        clerk = Clerk(rng, millrace, postgres)
        for _ in range(25):
            clerk.move()
        clerk.insert(200)
        for view in views:
            millrace.execute(view.create.encode())
        followers = [stack.enter_context(following(rng.choice(cluster.nodes), view)) for view in views]

        def check(is_sealed: bool) -> None:
            since = f"WHERE ts >= '{at(rng.randrange(4 * SECONDS) / 4)}'"
            for view, follower in zip(views, followers):
                for condition in (since, ""):
                    query = f"SELECT {view.columns} FROM {view.oracle} {condition}"
                    wanted = set(postgres.execute(query.encode()))
                    # With its status, a row comes from its window, and otherwise from the table.
                    for status in ("window_status", "''"):
                        query = f"SELECT {view.columns}, {status} FROM {view.name} {condition}"
                        read = millrace.execute(query.encode()).fetchall()
                        assert (len(read), {row[:-1] for row in read}) == (len(wanted), wanted), view.create
                if is_sealed:
                    with suppress(AssertionError):
                        eventually(lambda: follower.rows() == wanted)
                    assert follower.rows() == wanted, view.create

        clerk.insert(200)
        clerk.change()
        check(is_sealed=False)
        millrace.execute(f"CALL seal('readings', '{at(SECONDS + 10)}')".encode())
        check(is_sealed=True)
        for _ in range(4):
            clerk.change()
        clerk.erase()
        check(is_sealed=True)

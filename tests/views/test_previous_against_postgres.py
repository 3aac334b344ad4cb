"""Random views that join PREVIOUS equal PostgreSQL's answer to a LATERAL subquery: as queries, read, and as
subscribers last heard them.

For a longer run, name more seeds, as in MILLRACE_SQL_SEEDS=100-200.
"""

import threading
from collections import Counter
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
from test_row_views_against_postgres import COLUMNS, JOINS, SECONDS, SEEDS, Clerk, Row

KEYS = ["r.meter", "p.meter", "r.feeder", "p.feeder", "p.status", "r.flag <> p.flag", "p.tag"]
AGGREGATES = ["count(*)", "count(p.ts)", "sum(r.kw - p.kw)", "sum(p.small * extract(epoch FROM r.ts - p.ts))",
              "max(r.kw - p.kw)", "min(p.ts)", "max(p.status)", "count(DISTINCT p.feeder)", "sum(p.big)",
              "sum(r.small) FILTER (WHERE p.flag)", "bool_or(p.doc ->> 'a' = '1.5')"]
VALUES = [*(f"p.{column}" for column in COLUMNS), "p.ts", "r.ts - p.ts", "r.kw - p.kw", "r.status"]
TERMS = ["r.flag", "r.kw > 0", "p.kw > 0", "r.status <> coalesce(p.status, 'ok')", "p.ts IS NULL",
         "r.meter % 2 = 0", "r.meter IN (1, 2, 7)", "r.meter > 3", "r.feeder = p.feeder"]


@dataclass
class View:
    name: str
    query: str
    oracle: str
    keys: int  # So many of its columns tell its rows apart.
    width: int
    options: str

    def rows_of(self, relation: str) -> str:
        return f"SELECT {', '.join(f'c{i}::text' for i in range(self.width))} FROM {relation} v"


def draw_windows(rng: Random) -> tuple[str, str]:
    slide, (closed, lag) = rng.choice([2, 5, 10]), rng.choice([("left", 0), ("right", 1)])
    size = slide * rng.choice([1, 1, 3])
    last_start = f"date_bin('{slide} s', ts - INTERVAL '{lag} us', '1970-01-01Z')"
    return (f"HOP(readings, ts, '{slide} seconds', '{size} seconds', closed => '{closed}') r",
            f"(SELECT readings.*, {last_start} + n * INTERVAL '1 s' AS window_end "
            f"FROM readings, generate_series({slide}, {size}, {slide}) n) r")


def draw_view(rng: Random, name: str) -> View:
    is_of_rows = rng.random() < 0.3
    ours, theirs = ("readings r", "readings r") if is_of_rows else draw_windows(rng)
    within, kind = rng.choice(["250 ms", "1 s", "3 s", "12 s", "1 hour"]), rng.choice(["", "LEFT"])
    also = rng.choice(["true", "true", "p.small >= 0"])
    joins = [(f" {kind} JOIN PREVIOUS(readings, r.ts, within => '{within}') p"
              f" ON p.meter = r.meter AND {also}",
              f" {kind} JOIN LATERAL (SELECT * FROM readings p WHERE p.meter = r.meter AND p.ts < r.ts "
              f"AND p.ts >= r.ts - INTERVAL '{within}' ORDER BY p.ts DESC LIMIT 1) p ON {also}")]
    joined = []
    for table, key, value, column in (join for join in JOINS if rng.random() < 0.3):
        by_previous = table == "feeders" and rng.random() < 0.5
        value, kind = "p.feeder" if by_previous else value, rng.choice(["", "LEFT"])
        joins.insert(len(joins) if by_previous else rng.randrange(len(joins) + 1), (
            f" {kind} JOIN AS_OF({table}, r.ts, closed => 'left') {table} ON {table}.{key} = {value}",
            f" {kind} JOIN LATERAL (SELECT * FROM {table} WHERE {key} = {value} AND since <= r.ts "
            f"ORDER BY since DESC LIMIT 1) {table} ON true"))
        joined.append(column)
    if is_of_rows:
        keys, values = ["r.meter", "r.ts"], rng.sample(VALUES, rng.choice([1, 4, len(VALUES)])) + joined
    else:
        keys = ["window_end", *rng.sample(KEYS, rng.randrange(3)), *joined]
        values = rng.sample(AGGREGATES, rng.choice([1, 2, 5]))
    rest = f" WHERE {' AND '.join(rng.sample(TERMS, rng.randrange(3))) or 'true'}"
    if not is_of_rows:
        rest += f" GROUP BY {', '.join(keys)} HAVING count(*) >= {rng.choice([1, 1, 2])}"
    select = "SELECT " + ", ".join(f"{value} AS c{i}" for i, value in enumerate(keys + values))
    return View(name, f"{select} FROM {ours}{''.join(join[0] for join in joins)}{rest}",
                f"{select} FROM {theirs}{''.join(join[1] for join in joins)}{rest}", len(keys),
                len(keys + values), "WITH (retention = '1 year')" if rng.random() < 0.4 else "")


@contextmanager
def following(node: Node, view: View) -> Iterator[dict[Any, dict[Row, Row]]]:
    """Keeps a copy of the view's closed windows."""
    windows: dict[Any, dict[Row, Row]] = {}

    def follow(connection: Connection) -> None:
        query = view.rows_of(f"subscribe('{view.name}', emit => 'changes', since => '{at(-40)}')")
        query = query.replace("SELECT", "SELECT window_end, whole, removed, cursor,")
        window = None
        with suppress(psycopg.errors.QueryCanceled):
            for end, is_whole, is_removed, cursor, *row in connection.cursor().stream(query.encode()):
                if window is None:
                    window = {} if is_whole else dict(windows.get(end, {}))
                window.pop(tuple(row[:view.keys]), None)
                if not is_removed and row[0] is not None:
                    window[tuple(row[:view.keys])] = tuple(row)
                if cursor:
                    windows[end], window = window, None

    with node.connect() as connection:
        thread = threading.Thread(target=follow, args=(connection,))
        thread.start()
        try:
            yield windows
        finally:
            while thread.is_alive():
                connection.cancel()
                thread.join(0.1)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_views_of_the_previous_record_agree(cluster: Cluster, seed: int) -> None:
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
            millrace.execute(f"CREATE MATERIALIZED VIEW {view.name} {view.options} AS {view.query}".encode())
        copies = [stack.enter_context(following(rng.choice(cluster.nodes), view)) for view in views]

        def check(is_sealed: bool = False) -> None:
            for view, copy in zip(views, copies):
                def rows(connection: Connection, relation: str) -> Counter[Row]:
                    return Counter(connection.execute(view.rows_of(relation).encode()))

                def heard() -> Counter[Row]:
                    return Counter(row for window in list(copy.values()) for row in window.values())

                wanted = rows(postgres, f"({view.oracle})")
                assert rows(millrace, f"({view.query})") == wanted, view.query
                # An open window is shown only once the records have come near its end.
                shown = "true" if is_sealed or "HOP" not in view.query else f"c0 <= '{at(SECONDS - 1)}'"
                read = rows(millrace, f"(SELECT * FROM {view.name} WHERE window_status <> '' AND {shown})")
                assert read == rows(postgres, f"(SELECT * FROM ({view.oracle}) v WHERE {shown})"), view.query
                if is_sealed:
                    with suppress(AssertionError):
                        eventually(lambda: heard() == wanted)
                    assert heard() == wanted, view.query

        # Each seal goes on from the last records of the one before, which have changed since.
        for second in range(10, SECONDS, 10):
            clerk.insert(60)
            clerk.change()
            millrace.execute(f"CALL seal('readings', '{at(second)}')".encode())
            clerk.change()
            check()
        millrace.execute(f"CALL seal('readings', '{at(SECONDS + 40)}')".encode())
        check(is_sealed=True)
        for _ in range(4):
            clerk.change()
        clerk.erase()
        check(is_sealed=True)

"""Random queries over subscribe() are refused, or leave a copy that equals the same query over the view."""

import random
from contextlib import ExitStack, closing
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster
from harness.meters import Meters, at, reading

QUERIES = 40
STEPS = 4
METERS = range(1, 6)
COLUMNS = "window_end, meter, kw, window_status, revision, removed, whole, cursor"
# The view, with the columns that subscribe() adds.
STORED = "(SELECT *, 1 AS revision, false AS removed, true AS whole, NULL::text AS cursor FROM {view})"
JOINS = ["JOIN {limits} USING (meter)", "LEFT JOIN {limits} USING (meter)",
         "JOIN AS_OF({places}, s.window_end) p USING (meter)",
         "JOIN (VALUES (2), (1), (2), (4)) v (meter) USING (meter)",
         "CROSS JOIN jsonb_array_elements('[1, 2]') e",
         "CROSS JOIN jsonb_array_elements(CASE WHEN meter % 2 = 0 THEN '[1, 2]' ELSE '[]' END::jsonb) e",
         "CROSS JOIN jsonb_array_elements(CASE WHEN kw > 40 THEN '[1]' ELSE '[]' END::jsonb) e"]
CONDITIONS = ["kw > 30", "meter <> 5", "kw < 70 OR meter = 1", "meter < 4 OR removed", "kw > 30 OR removed",
              "meter IN (SELECT meter FROM {limits})", "meter NOT IN (SELECT meter + 2 FROM {limits})",
              "EXISTS (SELECT FROM {limits} l WHERE l.meter = s.meter)",
              "EXISTS (SELECT FROM {limits} l WHERE l.most < s.kw)",
              "meter <= (SELECT max(meter) FROM {limits})", "kw > (SELECT min(most) FROM {limits})",
              f"window_end > '{at(10)}'", "kw > 30 OR window_status = 'changed'"]


def draw_query(draw: random.Random) -> str:
    query = "{source}"
    for _ in range(draw.randint(1, 3)):
        join = draw.choice(JOINS) if draw.random() < 0.5 else ""
        terms = [f"({term})" for term in draw.sample(CONDITIONS, draw.choice([0, 1, 1, 2]))]
        ending = draw.choice(["OFFSET 0", "LIMIT 100000"]) if draw.random() < 0.2 else ""
        select = "SELECT DISTINCT" if draw.random() < 0.1 else "SELECT"
        query = f"({select} {COLUMNS} FROM {query} s {join} WHERE {' AND '.join(terms) or 'true'} {ending})"
    return query


class Client:
    """It keeps a copy by the rules of the manual, and applies a message once that has ended with a cursor."""

    def __init__(self, cluster: Cluster, draw: random.Random, **names: str) -> None:
        self.cluster, self.draw, self.names = cluster, draw, names
        self.query, self.emit = draw_query(draw), draw.choice(["all", "changes", "final"])
        self.start = f"since => '{at(0)}'"
        self.copy: dict[tuple[Any, int], set[Any]] = {}   # By window and meter.
        self.closed: set[Any] = set()
        self.connection: psycopg.Connection[Any] | None = None

    def close(self) -> None:
        if self.connection:
            self.connection.close()

    def connect(self) -> None:
        self.close()
        self.copy = {key: loads for key, loads in self.copy.items() if key[0] in self.closed}
        source = f"subscribe({self.names['view']}, emit => '{self.emit}', {self.start})"
        self.connection = self.draw.choice(self.cluster.nodes).connect()
        self.connection.execute("SET statement_timeout = '60s'")
        query = self.query.format(source=source, **self.names)
        self.connection.execute(f"DECLARE news CURSOR FOR {query}".encode())

    def is_accepted(self) -> bool:
        try:
            self.connect()
        except psycopg.errors.FeatureNotSupported:
            return False
        return True

    def take_message(self) -> None:
        assert self.connection
        rows = self.connection.execute("FETCH news").fetchall()
        while rows[-1][-1] is None:
            rows += self.connection.execute("FETCH news").fetchall()
        [(end, status, _, whole)] = {(row[0], row[3], row[4], row[6]) for row in rows}
        assert status != "final" or end not in self.closed
        if status in ("final", "restated"):
            self.closed.add(end)
        named = {row[1] for row in rows}
        self.copy = {key: loads for key, loads in self.copy.items()
                     if key[0] != end or not (whole or key[1] in named)}
        for _, meter, kw, _, _, removed, _, _ in rows:
            if not removed:
                self.copy.setdefault((end, meter), set()).add(kw)
        self.start = f"after => '{rows[-1][-1]}'"

    def catch_up(self) -> None:
        query = self.query.format(source=STORED.format(**self.names), **self.names)
        wanted = {(end, meter): {kw} for end, meter, kw, *_ in self.cluster[0].sql(query)}
        try:
            while self.copy != wanted or not self.closed >= {end for end, _ in wanted}:
                self.take_message()
                if self.draw.random() < 0.3:
                    self.connect()
        except (psycopg.Error, AssertionError, ValueError) as error:
            pytest.fail(f"{error!r} under {self.emit} in {self.query}: {self.copy} should be {wanted}")


@pytest.mark.parametrize("seed", [1, 2])
def test_a_copy_equals_the_query_over_the_view(shared_cluster: Cluster, seed: int) -> None:
    draw, meters = random.Random(seed), Meters(shared_cluster[0], ", allowed_lateness = 'forever'")
    table, limits, places = meters.table, f"{meters.table}_limits", f"{meters.table}_places"
    meters.node.sql(f"""CREATE TABLE {limits} (meter bigint PRIMARY KEY, most int);
                        INSERT INTO {limits} VALUES (1, 50), (2, 20), (3, 80);
                        CREATE TABLE {places} (meter bigint, since timestamptz, PRIMARY KEY (meter, since))
                        WITH (valid_from = since)""")
    meters.node.sql(f"INSERT INTO {places} VALUES (2, '{at(0)}'), (4, '{at(15)}')")
    with ExitStack() as stack:
        drawn = [stack.enter_context(closing(Client(shared_cluster, random.Random(draw.random()),
                                                    view=meters.view, limits=limits, places=places)))
                 for _ in range(QUERIES)]
        clients = [client for client in drawn if client.is_accepted()]
        assert len(clients) > QUERIES / 3
        for now in range(20, 20 * (STEPS + 1), 20):
            meters.save(*(reading(meter, second, draw.randrange(100)) for second in (now - 15, now - 5)
                          for meter in draw.sample(METERS, 4)), progress=at(now))
            for client in clients:
                client.catch_up()
            # Each window changes only once, since it comes whole again at most every 30 s.
            emptied, changed = (at(second) for second in draw.sample([now - 15, now - 5], 2))
            meters.node.sql(f"DELETE FROM {table} WHERE ts = '{emptied}' AND meter <= {draw.choice([3, 5])}")
            meters.node.sql(f"UPDATE {table} SET kw = 99 - kw WHERE ts = '{changed}'")
            for client in clients:
                client.catch_up()
    meters.node.sql(f"DROP TABLE {table}, {limits}, {places} CASCADE")

"""With a version_column the highest version of a key wins, by every way in, and every result follows."""

import itertools
import os
import random
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.logins import basic
from harness.meters import at, ndjson, next_with, subscribe

_numbers = itertools.count()


class Versioned:
    def __init__(self, node: Node, options: str = "", version_type: str = "int") -> None:
        self.node = node
        self.table = f"versioned_{next(_numbers)}"
        node.sql(f"""CREATE TABLE {self.table} (meter int, ts timestamptz, feeder int, kw int,
                                                version {version_type} NOT NULL, PRIMARY KEY (meter, ts))
                     WITH (event_time = 'ts', version_column = 'version', partitions = 2 {options})""")

    def send(self, *records: object, query: str = "", **headers: str) -> Any:
        response = self.node.http(f"/v1/tables/{self.table}/records?{query}", ndjson(records),
                                  {"Content-Type": "application/x-ndjson", **headers})
        return response.json()

    def rows(self, columns: str = "kw, version") -> list[tuple[Any, ...]]:
        return self.node.sql(f"SELECT {columns} FROM {self.table} ORDER BY meter, ts")

    def aside(self) -> list[tuple[Any, ...]]:
        return self.node.sql(f"SELECT kw, aside_reason FROM {self.table}_aside ORDER BY aside_at")


def record(kw: int, version: object, meter: int = 1, seconds: float = 1,
           feeder: int = 0) -> dict[str, object]:
    return {"meter": meter, "ts": at(seconds), "feeder": feeder, "kw": kw, "version": version}


def counts(reply: Any) -> dict[str, int]:
    return {name: reply[name] for name in ("saved", "duplicate", "corrected", "superseded") if reply[name]}


@pytest.fixture
def versioned(shared_cluster: Cluster) -> Iterator[Versioned]:
    table = Versioned(shared_cluster[0])
    yield table
    table.node.sql(f"DROP TABLE {table.table} CASCADE")


def test_each_version_has_its_outcome(versioned: Versioned) -> None:
    assert counts(versioned.send(record(5, 2))) == {"saved": 1}
    assert counts(versioned.send(record(3, 4))) == {"corrected": 1}
    assert counts(versioned.send(record(3, 4), record(5, 2), record(9, 3))) == {
        "duplicate": 1, "superseded": 2}
    assert versioned.send(record(7, 4))["aside"] == [{"row": 1, "reason": "conflict"}]
    assert versioned.rows() == [(3, 4)]
    assert versioned.aside() == [(5, "replaced"), (7, "conflict")]


def test_any_order_within_one_request_gives_one_result(versioned: Versioned) -> None:
    orders = list(itertools.permutations(range(1, 5)))
    records = [record(10 * version, version, meter)
               for meter, order in enumerate(orders) for version in order]
    for _ in range(2):
        assert sum(counts(versioned.send(*records)).values()) == len(records)
        assert versioned.rows() == [(40, 4)] * len(orders)
    stored = f"SELECT records FROM millrace.tables WHERE table_name = '{versioned.table}'"
    assert versioned.node.sql(stored) == [(len(orders),)]


def test_sql_and_files_correct_too(shared_cluster: Cluster, versioned: Versioned, tmp_path: Path) -> None:
    with versioned.node.connect() as connection:
        values = ", ".join(f"(1, '{at(1)}', 0, {version}, {version})" for version in (1, 3, 2))
        assert connection.execute(f"INSERT INTO {versioned.table} VALUES {values}").rowcount == 3
        with connection.cursor().copy(f"COPY {versioned.table} FROM STDIN") as copy:
            copy.write_row((1, at(1), 0, 4, 4))
    (tmp_path / "new.ndjson").write_text(ndjson([record(5, 5), record(1, 1)]))
    report = shared_cluster.run("feed", versioned.table, tmp_path / "new.ndjson").stdout
    assert "0 saved, 0 duplicate, 1 corrected, 1 superseded, 0 set aside" in report
    assert versioned.rows() == [(5, 5)]
    assert versioned.aside() == [(1, "replaced"), (3, "replaced"), (4, "replaced")]


def test_a_version_that_is_a_time_obeys_max_ahead(shared_cluster: Cluster) -> None:
    versioned = Versioned(shared_cluster[0], version_type="timestamptz")
    tomorrow = at(86400)
    assert counts(versioned.send(record(1, at(5)), record(2, at(6)))) == {"saved": 1, "corrected": 1}
    reply = versioned.send(record(3, tomorrow), record(4, tomorrow, meter=2))
    assert [row["reason"] for row in reply["aside"]] == ["future"] * 2
    assert versioned.rows("kw") == [(2,)]


def test_closed_time_takes_no_correction_until_it_is_restated(shared_cluster: Cluster) -> None:
    versioned = Versioned(shared_cluster[0], ", allowed_lateness = '0'")
    versioned.send(record(1, 2), record(1, 2, seconds=15))
    versioned.node.sql(f"CALL seal('{versioned.table}', '{at(20)}')")
    versioned.node.sql(f"ALTER TABLE {versioned.table} SET (frozen_before = '{at(10)}')")
    reply = versioned.send(record(2, 3), record(2, 3, seconds=15), record(0, 1))
    assert (counts(reply), [row["reason"] for row in reply["aside"]]) == ({"superseded": 1}, ["late"] * 2)
    versioned.node.sql(f"CALL restate('{versioned.table}', '{at(10)}', '{at(20)}')")
    assert versioned.rows() == [(1, 2), (2, 3)]


def test_correcting_needs_the_right_to_update(cluster: Cluster, tmp_path: Path) -> None:
    versioned, node = Versioned(cluster[0]), cluster[0]
    node.sql("CREATE USER boss PASSWORD 'b0ss'; CREATE USER ana PASSWORD 'hers'; "
             f"GRANT INSERT ON {versioned.table} TO ana")

    def insert(version: int) -> None:
        node.sql(f"INSERT INTO {versioned.table} VALUES (1, '{at(1)}', 0, {version}, {version})",
                 user="ana", password="hers")

    insert(2)
    insert(1)
    with pytest.raises(psycopg.DataError, match="1 conflict"):
        insert(3)
    assert versioned.send(record(4, 4), **basic("ana", "hers"))["aside"] == [{"row": 1, "reason": "conflict"}]
    (tmp_path / "new.ndjson").write_text(ndjson([record(5, 5)]))
    for user, password, report in ("ana", "hers", "1 set aside"), ("boss", "b0ss", "1 corrected"):
        fed = cluster.run("feed", versioned.table, tmp_path / "new.ndjson", "--user", user, check=False,
                          env=os.environ | {"MILLRACE_PASSWORD": password})
        assert report in fed.stdout


@pytest.mark.parametrize("column, message", [
    ("v text NOT NULL, PRIMARY KEY (ts)", "an integer or a timestamptz"),
    ("v int, PRIMARY KEY (ts)", "NOT NULL"),
    ("v int, PRIMARY KEY (ts, v)", "cannot be in the primary key"),
    ("w int, PRIMARY KEY (ts)", '"v"')])
def test_a_column_that_cannot_order_versions_is_refused(
        shared_cluster: Cluster, column: str, message: str) -> None:
    with pytest.raises(psycopg.Error, match=message):
        shared_cluster[0].sql(f"""CREATE TABLE unordered (ts timestamptz, {column})
                                  WITH (event_time = 'ts', version_column = 'v')""")


def test_a_revision_follows_a_correction_that_leaves_the_count_alone(versioned: Versioned) -> None:
    view = f"{versioned.table}_load"
    versioned.node.sql(f"""CREATE MATERIALIZED VIEW {view} WITH (revise_every = '1 second') AS
                           SELECT window_end, sum(kw)
                           FROM TUMBLE({versioned.table}, ts, '1 minute') GROUP BY 1""")
    with subscribe(versioned.node, view=view, emit="all") as messages:
        for version in (1, 2, 3):
            versioned.send(record(version, version), query=f"feed=north&progress={at(0)}")
            assert next_with(messages, window_end=at(60))["rows"][0]["sum"] == version


AGGREGATES = """count(*) AS n, sum(kw) AS total, min(kw), max(kw), count(DISTINCT kw) AS kinds,
                approx_count_distinct(kw) AS about, first(kw), last(kw)"""


def test_every_aggregate_follows_in_open_and_closed_windows(cluster: Cluster) -> None:
    versioned = Versioned(cluster[0])
    node, draw = versioned.node, random.Random(1)
    windows = f"FROM HOP({versioned.table}, ts, '10 seconds', '30 seconds') GROUP BY 1, 2"
    queries = {
        "every": f"SELECT window_end, feeder, {AGGREGATES} {windows}",
        "saved": f"SELECT window_end, feeder, {AGGREGATES} "
                 f"FROM TUMBLE({versioned.table}, ts, '20 s') GROUP BY 1, 2",
        "top": f"""SELECT * FROM (SELECT window_end, feeder, sum(kw) AS total, row_number() OVER
                     (PARTITION BY window_end ORDER BY sum(kw) DESC, feeder) AS place {windows}) AS ranked
                   WHERE place <= 2"""}
    for name, query in queries.items():
        options = "WITH (retention = 'forever')" if name == "saved" else ""
        node.sql(f"CREATE MATERIALIZED VIEW {name} {options} AS {query}")

    expected: dict[int, tuple[int, int]] = {}
    for version in range(1, 9):
        changed = {second: (draw.randrange(12), draw.randrange(100))
                   for second in draw.sample(range(100), 60)}
        records = [record(kw, version, second, second, feeder) for second, (feeder, kw) in changed.items()]
        eventually(
            lambda: "error" not in versioned.send(*records, query=f"feed=north&progress={at(10 * version)}"))
        expected |= changed
        if version == 5:
            cluster.restart()
        assert versioned.rows("feeder, kw") == [expected[second] for second in sorted(expected)]
        for name, query in queries.items():
            recomputed = sorted(node.sql(f"SELECT * FROM ({query}) AS q WHERE window_end <= '{at(100)}'"))
            assert sorted(row[:len(recomputed[0])] for row in node.sql(f"SELECT * FROM {name}")) == recomputed

"""Dimensions take rows by every way in, and colocated ones survive all that their table's records do."""

import itertools
import json
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from harness.broker import Broker
from harness.cluster import Cluster, Node, eventually
from harness.files import files_under
from harness.meters import at, ndjson

_numbers = itertools.count()
LONG_AGO = "1900-01-01T00:00:00Z"


class Topology:
    def __init__(self, node: Node, is_colocated: bool = True, options: str = "", of_readings: str = "",
                 partitions: int = 3) -> None:
        number = next(_numbers)
        self.node, self.readings, self.table = node, f"readings_{number}", f"topology_{number}"
        colocation = f", colocate_with = '{self.readings}'" if is_colocated else ""
        node.sql(f"""CREATE TABLE {self.readings} (meter bigint, ts timestamptz, kw int,
                                                   PRIMARY KEY (meter, ts))
                     WITH (event_time = 'ts', partitions = {partitions} {of_readings});
                     CREATE TABLE {self.table} (meter bigint, since timestamptz, feeder int NOT NULL,
                                                PRIMARY KEY (meter, since))
                     WITH (valid_from = 'since' {colocation} {options})""")

    def send(self, *rows: tuple[int, str, int]) -> dict[str, int]:
        body = ndjson({"meter": meter, "since": since, "feeder": feeder} for meter, since, feeder in rows)
        reply = self.node.http(f"/v1/tables/{self.table}/records", body,
                               {"Content-Type": "application/x-ndjson"}).json()
        outcomes = ("saved", "duplicate", "corrected", "superseded")
        return {name: reply[name] for name in outcomes if reply.get(name)}

    def fill(self, meters: int) -> None:
        """Each meter has been on its feeder since another minute, and has one reading."""
        self.node.sql(f"""INSERT INTO {self.table}
                          SELECT m, timestamptz '{LONG_AGO}' + m * interval '1 minute', m % 7
                          FROM generate_series(1, {meters}) m;
                          INSERT INTO {self.readings}
                          SELECT m, '{at(0)}', 1 FROM generate_series(1, {meters}) m""")

    def edit(self, remainder: int) -> None:
        self.node.sql(f"""UPDATE {self.table} SET feeder = feeder + 1 WHERE meter % 100 = {remainder};
                          DELETE FROM {self.table} WHERE meter % 100 = {remainder + 50}""")

    def rows(self) -> list[tuple[Any, ...]]:
        return self.node.sql(f"SELECT meter, feeder FROM {self.table} ORDER BY meter, since")

    def totals(self) -> list[tuple[Any, ...]]:
        """By a scan, and likewise by looking each reading up."""
        sums = "SELECT count(*), sum(t.meter * feeder) FROM"
        scanned = self.node.sql(f"{sums} {self.table} t")
        assert self.node.sql(
            f"{sums} {self.readings} r JOIN AS_OF({self.table}, r.ts) t ON t.meter = r.meter") == scanned
        return scanned


@pytest.fixture(params=[True, False], ids=["colocated", "small"])
def topology(shared_cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[Topology]:
    made = Topology(shared_cluster[0], request.param, of_readings=", retention = '1 day'")
    yield made
    made.node.sql(f"DROP TABLE {made.readings}, {made.table} CASCADE")


def test_every_way_in(shared_cluster: Cluster, topology: Topology) -> None:
    node, table = topology.node, topology.table
    node.sql(f"INSERT INTO {table} VALUES (1, '{LONG_AGO}', 10), (1, '2999-01-01Z', 11)")
    assert topology.send((1, LONG_AGO, 10), (1, LONG_AGO, 99), (2, at(0), 20)) == {
        "saved": 1, "duplicate": 1}
    with node.connect() as connection, connection.cursor().copy(f"COPY {table} FROM STDIN".encode()) as copy:
        copy.write_row((3, LONG_AGO, 30))
    for name in "", "--name gis":
        shared_cluster.run("feed", table, *name.split(), input=f"meter,since,feeder\n4,{LONG_AGO},40\n")
    with closing(Broker()) as broker:
        broker.create_topic(table, 1)
        broker.produce(table, 0, [json.dumps({"meter": 5, "since": LONG_AGO, "feeder": 50})])
        node.sql(f"CREATE SUBSCRIPTION {table} CONNECTION 'bootstrap.servers={broker.address}' "
                 f"PUBLICATION {table} WITH (table = '{table}')")
        eventually(lambda: len(topology.rows()) == 6)
        node.sql(f"DROP SUBSCRIPTION {table}")
    assert topology.rows() == [(1, 10), (1, 11), (2, 20), (3, 30), (4, 40), (5, 50)]
    assert node.sql(f"SELECT feeder, aside_reason FROM {table}_aside") == [(99, "conflict")]
    assert node.sql(f"""SELECT watermark, records FROM millrace.tables
                        WHERE table_name IN ('{topology.readings}', '{table}')
                        ORDER BY 2""") == [(None, 0), (None, 6)]


def test_the_highest_version_wins(shared_cluster: Cluster) -> None:
    topology = Topology(shared_cluster[0], options=", version_column = 'feeder'")
    topology.node = shared_cluster[1]
    assert topology.send((1, LONG_AGO, 2)) == {"saved": 1}
    assert topology.send((1, LONG_AGO, 3)) == {"corrected": 1}
    assert topology.send((1, LONG_AGO, 1), (1, LONG_AGO, 3)) == {"superseded": 1, "duplicate": 1}
    assert topology.rows() == [(1, 3)]


def test_scattered_times_make_few_files(cluster: Cluster) -> None:
    topology = Topology(cluster[0])
    topology.fill(1_000_000)
    eventually(lambda: 1 <= cluster[0].sql(
        f"SELECT components FROM millrace.tables WHERE table_name = '{topology.table}'")[0][0] <= 12)


def test_rows_survive_kills_a_rebuild_and_a_move(cluster: Cluster) -> None:
    topology = Topology(cluster[1])
    topology.fill(100_000)
    topology.edit(1)
    before = topology.totals()
    cluster.restart()
    assert topology.totals() == before

    cluster[0].kill()
    assert topology.totals() == before
    topology.edit(2)
    after = topology.totals()
    assert after[0][0] == 98_000
    cluster[0].wipe()
    cluster[0].start()
    cluster.await_health()
    topology.node = cluster.add_node()
    cluster.await_health()
    cluster.run("drain", cluster[1].address)
    cluster[2].kill()
    assert topology.totals() == after


def test_a_dropped_one_leaves_no_files(cluster: Cluster, tmp_path: Path) -> None:
    topology = Topology(cluster[0])
    topology.fill(1000)
    cluster.run("backup", tmp_path / "backup")   # It has idle partitions write their files.
    assert any(files_under(node.data, "tables/*/[0-9].*") for node in cluster.nodes)
    cluster[0].sql(f"DROP TABLE {topology.table}")
    eventually(lambda: not any(files_under(node.data, "tables/*/[0-9].*") for node in cluster.nodes))
    cluster.restart()
    assert cluster[0].sql(f"SELECT count(*) FROM {topology.readings}") == [(1000,)]


def test_a_restore_brings_it_back_with_its_table(cluster: Cluster, make_cluster: Callable[..., Cluster],
                                                 tmp_path: Path) -> None:
    Topology(cluster[0], is_colocated=False)
    topology = Topology(cluster[0])
    readings, table, backup = topology.readings, topology.table, tmp_path / "backup"
    cluster[0].sql(f"""CREATE MATERIALIZED VIEW wired AS SELECT window_end, count(*) AS n
                       FROM TUMBLE({readings}, ts, '1 minute') r
                       JOIN AS_OF({table}, r.ts) t ON t.meter = r.meter
                       GROUP BY 1""")
    topology.fill(60_000)
    cluster.run("backup", backup)
    topology.edit(1)
    cluster.run("backup", backup)
    before = topology.totals()

    target = make_cluster()
    target.form()
    topology.node = target[0]
    assert readings in target.run("restore", backup, "--table", table, check=False).stderr
    target.run("restore", backup, "--table", readings, "--as", "alone")
    target.run("restore", backup)
    target.restart()
    assert topology.totals() == before
    assert target[0].sql(f"SELECT count(*) FROM {table}_aside") == [(1200,)]
    target[0].sql(f"CALL seal('{readings}', '{at(60)}')")
    assert target[0].sql("SELECT n FROM wired") == [(59_400,)]
    topology.edit(2)
    assert target[0].sql("SELECT n FROM wired") == [(58_800,)]
    assert target[0].sql("SELECT count(*) FROM alone") == [(60_000,)]


def test_one_that_outgrows_memory_is_read_from_disk(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(3, ["--memory", "256MB"])
    cluster.form()
    topology = Topology(cluster[0], partitions=1)
    topology.fill(30_000)
    before = topology.totals()
    cluster[0].sql(f"""ALTER TABLE {topology.table} ADD COLUMN note text;
                       INSERT INTO {topology.table} SELECT -m, '{LONG_AGO}', 0, repeat('x', 2000) || m
                       FROM generate_series(1, 40000) m""")
    eventually(lambda: all(node.metric("millrace_dimension_index_bytes") == 0 for node in cluster.nodes)
               and any(node.metric("millrace_dimension_indexes_refused_total") for node in cluster.nodes))
    assert cluster[0].sql(f"""SELECT count(*), sum(t.meter * feeder) FROM {topology.readings} r
                              JOIN AS_OF({topology.table}, r.ts) t ON t.meter = r.meter""") == before

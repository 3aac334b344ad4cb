"""Partitions follow a small dimension through failures, and no window is final without it."""

import json

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import at, next_with, subscribe

COSTS = "SELECT cost FROM costs ORDER BY window_end"


def create(node: Node) -> None:
    """Three windows, with 100 kWh each at a price of 1."""
    node.sql("""CREATE TABLE r (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts))
                WITH (event_time = 'ts', partitions = 6)""")
    node.sql("CREATE TABLE prices (since timestamptz PRIMARY KEY, price int) WITH (valid_from = 'since')")
    node.sql("INSERT INTO prices VALUES ('2000-01-01Z', 1)")
    node.sql("""CREATE MATERIALIZED VIEW costs WITH (retention = 'forever') AS
                SELECT window_end, sum(kwh * price) AS cost
                FROM TUMBLE(r, ts, '10 seconds') JOIN AS_OF(prices, ts) p ON true GROUP BY 1""")
    for second in 5, 15, 25:
        node.sql(f"INSERT INTO r SELECT g, '{at(second)}', 1 FROM generate_series(1, 100) g")
    node.sql(f"CALL seal('r', '{at(30)}')")
    eventually(lambda: node.sql(f"SELECT saved_through >= '{at(30)}' FROM millrace.views") == [(True,)])


def test_a_change_restates_just_the_time_for_which_it_holds(cluster: Cluster) -> None:
    node = cluster[0]
    create(node)
    node.sql(f"INSERT INTO prices VALUES ('{at(10)}', 1), ('{at(20)}', 1)")
    with subscribe(cluster[1], view="costs", emit="changes", since=at(0)) as messages:
        next_with(messages, window_end=at(30))
        node.sql(f"UPDATE prices SET price = 3 WHERE since = '{at(10)}'")
        assert cluster[2].sql(COSTS) == [(100,), (300,), (100,)]
        told = next_with(messages, status="restated", window_end=at(20))
        while told["rows"][0]["cost"] == 100:
            told = next_with(messages, status="restated", window_end=at(20))
        assert told["rows"][0]["cost"] == 300


@pytest.mark.slow
def test_every_read_counts_the_changes_before_it_though_nodes_restart(cluster: Cluster) -> None:
    create(cluster[0])
    for price, victims in enumerate([[0], [1], [2], [0, 1, 2]], 2):
        cluster[0].sql(f"INSERT INTO r VALUES ({100 + price}, '{at(15)}', 1)")
        cluster[0].sql(f"""INSERT INTO prices VALUES ('{at(10)}', {price})
                           ON CONFLICT (since) DO UPDATE SET price = excluded.price""")
        for number in victims:
            cluster[number].kill()
        for number in victims:
            cluster[number].start()
        cluster.await_health()
        for node in cluster.nodes:
            assert node.sql(COSTS) == [(100,), ((99 + price) * price,), (100 * price,)]
    assert "3 of 3 final windows" in cluster.run("verify", "costs").stdout


def test_one_that_is_full_takes_only_deletions(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("""CREATE TABLE notes (id int, since timestamptz, note text, PRIMARY KEY (id, since))
                WITH (valid_from = 'since')""")
    add = """INSERT INTO notes SELECT g, '{0}-01-01Z', g || ' {0}' || repeat('x', 4000)
             FROM generate_series(1, 1000) g"""
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="32 MiB.*colocate_with"):
        for year in range(2000, 2030):
            node.sql(add.format(year))
    assert year >= 2008
    refusal = node.http("/v1/tables/notes/records", json.dumps({"id": 1, "since": at(0)}),
                        {"Content-Type": "application/x-ndjson"})
    assert "colocate_with" in json.dumps(refusal.json())
    node.sql("DELETE FROM notes WHERE since < '2003-01-01Z'")
    node.sql(add.format(2030))

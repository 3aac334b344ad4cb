"""A row whose records are gone leaves its window, be that open or closed, and reaches no new subscriber."""

import itertools
from collections.abc import Iterator
from typing import Any

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, at, next_with, reading, subscribe


def next_removed(messages: Iterator[Any]) -> list[int]:
    """Progress comes every 2 s at the least, so this gives up after about a minute."""
    removing = (message for message in itertools.islice(messages, 40) if message.get("removed"))
    return [row["meter"] for row in next(removing, {"removed": []})["removed"]]


def seldom_revised(node: Node, every: str, where: str = "true") -> Meters:
    meters = Meters(node, ", allowed_lateness = 'forever'", view=False)
    node.sql(f"CREATE MATERIALIZED VIEW {meters.view} WITH (revise_every = '{every}') AS "
             + meters.select(f"TUMBLE({{table}}, ts, '10 seconds') WHERE {where}"))
    return meters


def test_an_open_window_loses_its_last_row(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], ", allowed_lateness = 'forever'")
    meters.save(reading(1, 3), feed="f", progress=at(2))
    with subscribe(meters.node, view=meters.view) as messages:
        next_with(messages, status="provisional")
        meters.node.sql(f"DELETE FROM {meters.table}")
        assert next_removed(messages) == [1]


def test_a_new_merger_takes_back_the_rows_of_an_emptied_window(cluster: Cluster) -> None:
    meters = seldom_revised(cluster[0], "10 seconds")
    meters.save(reading(1, 3), feed="f", progress=at(2))
    [(address,)] = eventually(lambda: cluster[0].sql("SELECT merger FROM millrace.views WHERE merger <> ''"))
    merger, meters.node, _ = sorted(cluster.nodes, key=lambda node: node.address != address)
    with subscribe(meters.node, view=meters.view) as messages:
        next_with(messages, status="provisional")
        meters.node.sql(f"DELETE FROM {meters.table}")
        merger.kill()
        assert next_removed(messages) == [1]


@pytest.mark.parametrize("aggregate, value", [("min", 2**63 - 1), ("max", -2**63)])
def test_a_group_leaves_though_its_only_value_was_the_last_of_its_type(shared_cluster: Cluster,
                                                                       aggregate: str, value: int) -> None:
    meters = Meters(shared_cluster[0], ", allowed_lateness = 'forever'", view=False)
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN x bigint")
    meters.node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} AS SELECT window_end, meter, {aggregate}(x)
                        FROM TUMBLE({meters.table}, ts, '10 seconds') GROUP BY 1, 2""")
    with subscribe(meters.node, view=meters.view, emit="changes", since=at(0)) as messages:
        meters.save(reading(1, 1, x=value), reading(2, 1, x=value), progress=at(10))
        next_with(messages, status="final")
        meters.node.sql(f"DELETE FROM {meters.table} WHERE meter = 2")
        assert meters.node.sql(f"SELECT meter FROM {meters.view}") == [(1,)]


@pytest.mark.parametrize("where", ["true", "ts >= window_start"], ids=["panes", "no_panes"])
def test_a_new_subscriber_gets_no_erased_key(shared_cluster: Cluster, where: str) -> None:
    meters = seldom_revised(shared_cluster[0], "15 minutes", where)
    meters.save(reading(1, 3), reading(2, 3), feed="f", progress=at(2))
    with subscribe(meters.node, view=meters.view) as earlier:
        assert len(next_with(earlier, status="provisional")["rows"]) == 2
        meters.node.sql(f"""CALL erase('{meters.table}', '{{"meter": 1}}')""")
        with subscribe(meters.node, view=meters.view) as later:
            rows = next_with(later, status="provisional")["rows"]
        assert [row["meter"] for row in rows] == [2]
        assert next_removed(earlier) == [1]

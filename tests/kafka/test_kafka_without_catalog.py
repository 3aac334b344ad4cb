"""Kafka is still read while the catalog has no majority."""

import json
import re
from collections.abc import Callable
from contextlib import closing

import pytest

from harness.changing_broker import ChangingBroker
from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, reading


def table_apart_from_two_keepers(cluster: Cluster) -> tuple[Meters, list[Node]]:
    keepers = set(re.findall(r"(\S+) +- +up +1 ", cluster.run("status", "--wait", 120).stdout))
    node = next(node for node in cluster.nodes if node.address not in keepers)
    for _ in range(30):
        meters = Meters(node, view=False, partitions=1)
        cluster.await_health()
        holders = node.sql(f"SELECT node FROM millrace.replicas WHERE table_name = '{meters.table}'")
        spare = [each for each in cluster.nodes if each.address in keepers and (each.address,) not in holders]
        if len(spare) >= 2:
            return meters, spare[:2]
    raise AssertionError("no table was placed so")


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True], ids=["same reader", "next reader"])
def test_no_partition_waits_and_a_refresh_finds_what_was_set_aside(make_cluster: Callable[..., Cluster],
                                                                   restarts: bool) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters, keepers = table_apart_from_two_keepers(cluster)
    table, sql = meters.table, meters.node.sql
    busy: list[str] = [json.dumps(reading(1, 0))]
    silent: list[str] = []
    sql(f"ALTER TABLE {table} DROP COLUMN extra")
    with closing(ChangingBroker()) as broker:
        broker.topics[table] = [busy, silent]
        sql(f"""CREATE SUBSCRIPTION s CONNECTION 'bootstrap.servers={broker.address}' PUBLICATION {table}
                WITH (table = '{table}')""")
        eventually(lambda: meters.count() == 1)
        for keeper in keepers:
            keeper.kill()
        silent += [json.dumps(reading(4, 0, phase=1)), json.dumps(reading(2, 0))]
        eventually(lambda: meters.count() == 2)
        silent.append(json.dumps(reading(3, 0)))
        eventually(lambda: meters.count() == 3)
        assert meters.aside() == [("invalid",)]
        if restarts:
            for node in cluster.nodes:
                node.kill()
        for node in cluster.nodes if restarts else keepers:
            node.start()
        cluster.await_health()
        eventually(lambda: sql("SELECT state, lag FROM millrace.subscriptions") == [("running", 0)])
        sql(f"ALTER TABLE {table} ADD COLUMN phase integer")
        sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
        eventually(lambda: meters.count() == 4)

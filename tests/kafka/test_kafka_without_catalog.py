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
@pytest.mark.parametrize("invalid", [["{"], []], ids=["invalid", "valid"])
def test_only_a_partition_with_its_first_invalid_message_waits(make_cluster: Callable[..., Cluster],
                                                               invalid: list[str]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters, keepers = table_apart_from_two_keepers(cluster)
    table, sql = meters.table, meters.node.sql
    busy: list[str] = [json.dumps(reading(1, 0))]
    silent: list[str] = []
    waiting = [("failing", f"s/{table}/1: waiting for the catalog, which has no majority")]
    with closing(ChangingBroker()) as broker:
        broker.topics[table] = [busy, silent]
        sql(f"""CREATE SUBSCRIPTION s CONNECTION 'bootstrap.servers={broker.address}' PUBLICATION {table}
                WITH (table = '{table}')""")
        eventually(lambda: meters.count() == 1)
        for keeper in keepers:
            keeper.kill()
        silent += [*invalid, json.dumps(reading(2, 0))]
        eventually(lambda: meters.count() == 2
                   or sql("SELECT state, error FROM millrace.subscriptions") == waiting)
        busy.append(json.dumps(reading(3, 0)))
        eventually(lambda: sql(f"SELECT 1 FROM {table} WHERE meter = 3"))
        has_waited = meters.count() == 2
        for keeper in keepers:
            keeper.start()
        eventually(lambda: meters.count() == 3)
        assert meters.aside() == [("invalid",)] * len(invalid)
        eventually(lambda: sql("SELECT state, lag FROM millrace.subscriptions") == [("running", 0)])
    assert has_waited == bool(invalid)

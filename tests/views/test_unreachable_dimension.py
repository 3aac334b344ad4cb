"""A small dimension that has lost its majority holds up no view that does not join it."""

import re
from collections.abc import Callable
from itertools import combinations

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, at, next_with, reading, subscribe


def holders(cluster: Cluster, table: str) -> list[set[str]]:
    groups: dict[int, set[str]] = {}
    for group, node in cluster[0].sql(f"""SELECT partition_id, node FROM millrace.replicas
                                          WHERE table_name = '{table}'"""):
        groups.setdefault(group, set()).add(node)
    return list(groups.values())


def form(cluster: Cluster) -> set[str]:
    """Returns the nodes that keep the catalog."""
    cluster.form()
    keepers = set(re.findall(r"(\S+) +- +up +1 ", cluster.run("status", "--wait", 120).stdout))
    assert len(keepers) >= 3
    return keepers


def join_a_dimension(cluster: Cluster, keepers: set[str], meters: Meters) -> tuple[int, list[Node]]:
    """Creates the view `joined`. Returns its dimension's number, and two nodes that only that needs."""
    cluster.await_health()
    shards = cluster[0].sql("SELECT merger, followers FROM millrace.shards")
    needed = [keepers, *holders(cluster, meters.table),
              *({merger, *followers.split(",")} for merger, followers in shards)]
    for number in range(12):
        cluster[0].sql(f"""CREATE TABLE d{number} (since timestamptz PRIMARY KEY, x int)
                           WITH (valid_from = 'since')""")
        cluster.await_health()
        pairs = [pair for pair in combinations(holders(cluster, f"d{number}")[0], 2)
                 if all(len(group - set(pair)) > len(group) / 2 for group in needed)]
        if pairs:
            break
    cluster[0].sql(f"""CREATE MATERIALIZED VIEW joined WITH (revise_every = '1 second')
                       AS SELECT window_end, meter, max(x)
                       FROM TUMBLE({meters.table}, ts, '10 seconds') LEFT JOIN AS_OF(d{number}, ts) d ON true
                       GROUP BY 1, 2""")
    meters.node = next(node for node in cluster.nodes if node.address not in pairs[0])
    return number, [node for node in cluster.nodes if node.address in pairs[0]]


@pytest.mark.slow
@pytest.mark.parametrize("joins_another", [False, True])
def test_other_views_get_their_finals_and_can_be_read(make_cluster: Callable[..., Cluster],
                                                      joins_another: bool) -> None:
    cluster = make_cluster(6)
    keepers = form(cluster)
    meters = Meters(cluster[0], ", allowed_lateness = '1 day'", view=not joins_another, partitions=2)
    if joins_another:
        cluster[0].sql(f"""CREATE TABLE homes (meter bigint, since timestamptz, town int,
                                               PRIMARY KEY (meter, since))
                           WITH (valid_from = 'since', colocate_with = '{meters.table}')""")
        meters.create_view(meters.view, """TUMBLE({table}, ts, '10 seconds') r
                                           LEFT JOIN AS_OF(homes, r.ts) h USING (meter) WHERE town IS NULL""")
    number, doomed = join_a_dimension(cluster, keepers, meters)
    with subscribe(meters.node, view=meters.view, since=at(0), emit="final") as messages:
        meters.save(reading(1, 1), progress=at(10))
        next_with(messages, window_end=at(10))
        cluster.await_health()
        for node in doomed:
            node.kill()
        if joins_another:   # Until then, the dimension's leader may still answer.
            led = f"SELECT 1 FROM millrace.replicas WHERE table_name = 'd{number}' AND role = 'leader'"
            eventually(lambda: not meters.node.sql(led))
        meters.save(reading(1, 11), progress=at(20))
        next_with((next(messages) for _ in range(25)), window_end=at(20))
    assert meters.finals() == [(at(10), 1, 1), (at(20), 1, 1)]


@pytest.mark.slow
def test_only_the_views_that_join_it_wait_and_they_name_it(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    keepers = form(cluster)
    meters = Meters(cluster[0], ", allowed_lateness = '1 day'", partitions=2)
    number, doomed = join_a_dimension(cluster, keepers, meters)
    meters.save(reading(1, 1), reading(1, 11), progress=at(10))

    def refusal() -> str:
        with pytest.raises(psycopg.errors.CannotConnectNow) as error:
            meters.node.sql("SELECT * FROM joined")
        return str(error.value)

    with subscribe(meters.node, view="joined", since=at(0), emit="all") as joined:
        next_with(joined, window_end=at(20), status="provisional")
        cluster.await_health()
        for node in doomed:
            node.kill()
        next_with(joined, waiting_for=[f"dimension d{number}"], type="progress")
        eventually(lambda: f'"d{number}" has no majority' in refusal())
        with subscribe(meters.node, view=meters.view, since=at(0), emit="all") as others:
            next_with(others, window_end=at(20), status="provisional")
            next_with(others, waiting_for=[], type="progress")
        for node in doomed:
            node.start()
        next_with(joined, waiting_for=[], type="progress")

"""Single links between nodes are cut, and every group keeps a majority."""

import re
import time
from collections.abc import Callable, Iterator
from itertools import combinations

import pytest

from harness.cluster import Cluster, eventually
from faults.network import Link
from harness.meters import Meters, at, next_with, reading, subscribe
from harness.proxies import behind_proxies

SIZE = 5


def ways_to_part_a_merger_from_a_leader(cluster: Cluster) -> Iterator[tuple[set[Link], int]]:
    """Links to cut, so that no node reaches both; and a node that still reaches a majority of each group."""
    number = {node.address: index for index, node in enumerate(cluster.nodes)}
    groups: dict[int, set[int]] = {}
    leaders: dict[int, int] = {}
    for group, node, role in cluster[0].sql("SELECT partition_id, node, role FROM millrace.replicas"):
        groups.setdefault(group, set()).add(number[node])
        if role == "leader":
            leaders[group] = number[node]
    address, followers = cluster[0].sql("SELECT merger, followers FROM millrace.shards")[0]
    merger, mates = number[address], {number[node] for node in re.findall(r"[\d.]+:\d+", followers)}

    for pairs in combinations(combinations(range(SIZE), 2), 4):
        cut = {link for a, b in pairs for link in [(a, b), (b, a)]}
        near = [{other for other in range(SIZE) if (node, other) not in cut} for node in range(SIZE)]
        if near[merger] & mates and any(len(near[leader] & groups[group]) > 1 and
                                        not near[leader] & near[merger] for group, leader in leaders.items()):
            yield from ((cut, here) for here in range(SIZE) if all(
                any(b in near[a] for a, b in combinations(group & near[here], 2))
                for group in groups.values()))


@pytest.mark.slow
def test_finals_come_from_a_merger_three_hops_from_a_leader(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(SIZE)
    with behind_proxies(cluster) as network:
        cluster.form()
        meters = Meters(cluster[0], partitions=8)
        cluster.await_health()
        cut, here = next(ways_to_part_a_merger_from_a_leader(cluster))
        meters.node = cluster[here]
        with subscribe(meters.node, view=meters.view, since=at(0), emit="final") as messages:
            meters.save(reading(1, 1), progress=at(10))
            next_with(messages, status="final")
            network.cuts.append(cut)
            try:
                meters.save(*(reading(meter, 11) for meter in range(100)), progress=at(20))
                deadline = time.monotonic() + 10
                while next(messages).get("status") != "final":
                    assert time.monotonic() < deadline, "no final"
            finally:
                network.cuts.clear()


@pytest.mark.parametrize("ends", [(0, 1), (1, 2)])
def test_a_large_reference_table_is_changed_at_both_ends_of_a_cut(make_cluster: Callable[..., Cluster],
                                                                  ends: Link) -> None:
    cluster = make_cluster()
    with behind_proxies(cluster) as network:
        cluster.form()
        cluster[0].sql("CREATE TABLE t AS SELECT id, md5(id::text) FROM generate_series(0, 5000) id")
        network.cuts.append({ends, (ends[1], ends[0])})
        try:
            for end in ends:
                change = f"DELETE FROM t WHERE id = {end}"
                eventually(lambda: cluster[end].http("/v1/sql", change).status == 200, 30)
        finally:
            network.cuts.clear()

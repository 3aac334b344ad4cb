"""An edit that cannot be saved ends as soon as any other write."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.cluster import Cluster
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, reading
from harness.postgres import ask
from harness.shims import form_with_shims, set_shims


@pytest.mark.slow
@known_issue("busy-2: the one leader with room passes for busy, so an edit waits for minutes", repeats=False)
def test_an_update_ends_while_two_disks_are_full(make_cluster: Callable[..., Cluster]) -> None:
    form_with_shims(cluster := make_cluster())
    meters = Meters(cluster[0], view=False, partitions=6)
    meters.save(*(reading(meter, 0) for meter in range(200)))
    set_shims(cluster.nodes[1:], "free_bytes", 100 << 20)
    time.sleep(4)  # The full nodes hand their partitions to the third.
    with meters.node.connect() as session, ThreadPoolExecutor(1) as pool:
        update = pool.submit(ask, session, f"UPDATE {meters.table} SET kw = 2")
        has_ended = bool(wait([update], 15).done)
        set_shims(cluster.nodes, "free_bytes", 20 << 30)
    with where_it_shows():
        assert has_ended

"""Writers that outrun the disks: cases that users of other stream systems have reported."""

import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster, eventually
from harness.meters import Meters, StrictMeters, at, reading

MEMORY_BYTES = 256 << 20
ROWS_A_BATCH = 2000


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    made = make_cluster(arguments=["--memory", MEMORY_BYTES])
    made.slow_down_disks()
    made.form()
    return made


def flood(meters: Meters, writer: int, until: Callable[[], bool]) -> int:
    """Sends batches as fast as they are taken, and returns how many rows were acknowledged."""
    for batch in itertools.count():
        if until():
            break
        meter_ids = range(writer * ROWS_A_BATCH, (writer + 1) * ROWS_A_BATCH)
        time_text = at(batch * 5)
        body = "meter,ts,kw,note\n" + "".join(f"{meter},{time_text},1,{hash((meter, batch))}\n"
                                              for meter in meter_ids)
        while (reply := meters.post(body, "text/csv", feed=f"writer {writer}")).status != 200:
            assert reply.status == 503 and "Retry-After" in reply.headers, reply.body
    return batch * ROWS_A_BATCH


def test_writers_are_slowed_and_nothing_acknowledged_is_lost(cluster: Cluster) -> None:
    meters = Meters(cluster[0])
    for writer in range(16):
        meters.node.sql(f"CALL open_feed('{meters.table}', 'writer {writer}')")
    end = time.monotonic() + 8
    with ThreadPoolExecutor(16) as pool:
        rows = sum(pool.map(lambda writer: flood(meters, writer, lambda: time.monotonic() > end), range(16)))
    assert all(node.metric("process_resident_memory_bytes") < MEMORY_BYTES for node in cluster.nodes)
    cluster.restart()
    assert meters.count() == rows


def test_an_acknowledged_row_is_seen_at_once_on_another_node_while_storage_lags(cluster: Cluster) -> None:
    meters = StrictMeters(cluster[0], partitions=1)
    meters.node.sql(f"CALL open_feed('{meters.table}', 'probe')")
    done = False
    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(flood, meters, writer, lambda: done) for writer in range(4)]
        try:
            for meter in range(-1, -21, -1):
                eventually(lambda: meters.send(reading(meter, 0), feed="probe").status == 200)
                for node, source in zip(cluster.nodes[1:], [meters.table, meters.view]):
                    assert node.sql(f"SELECT kw FROM {source} WHERE meter = {meter}") == [(1,)]
        finally:
            done = True
        assert all(writer.result() > 0 for writer in writers)

"""Kafka's clients divide a part of the node's memory, however many they are."""

import gzip
import json
import struct
import time
from collections.abc import Callable
from contextlib import closing

import pytest

from harness.changing_broker import FETCH, ChangingBroker, Request, batch
from harness.checksum import crc32c
from harness.cluster import Cluster, eventually
from harness.memory import LIMIT_MIB, within_memory
from harness.meters import Meters, reading
from harness.published import Alarms, Destinations

PER_BATCH, END = 1000, 1_000_000


class CompressedBacklog(ChangingBroker):
    """Each partition has one batch over and over."""

    def __init__(self) -> None:
        super().__init__(PER_BATCH)
        plain = batch(0, *(json.dumps(reading(meter, 0)) for meter in range(PER_BATCH)))
        body = b"\0\1" + plain[23:61] + gzip.compress(plain[61:])
        self.batch = struct.pack(">iibI", len(body) + 9, 0, 2, crc32c(body)) + body

    def fetch(self, request: Request) -> bytes:
        def answer(topic: str, number: int) -> bytes:
            offset, bytes_max = request.numbers("qi")
            starts = range(offset - offset % PER_BATCH, END, PER_BATCH)
            data = b"".join(struct.pack(">q", start) + self.batch
                            for start in starts[:max(min(bytes_max, room) // len(self.batch), 1)])
            return struct.pack(">hqqii", 0, END, END, 0, len(data)) + data

        *_, room, _ = request.numbers("iiiib")
        time.sleep(0.01)
        return bytes(4) + request.by_partition(answer)

    def list_offsets(self, request: Request) -> bytes:
        request.numbers("ib")
        return bytes(4) + request.by_partition(
            lambda *_: struct.pack(">hqq", 0, -1, END if request.numbers("q") == (-1,) else 0))


@pytest.mark.slow
def test_many_readers_with_backlogs(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    node, table = cluster[0], Meters(cluster[0], view=False, partitions=3).table
    with closing(CompressedBacklog()) as broker:
        broker.topics["t"] = [[]] * 3
        for number in range(40):
            node.sql(f"""CREATE SUBSCRIPTION s{number} CONNECTION 'bootstrap.servers={broker.address}'
                         PUBLICATION t WITH (table = '{table}')""")
        reading_on = "SELECT count(*) FROM millrace.subscriptions WHERE duplicate > 5000"
        within_memory(cluster.nodes, lambda: eventually(lambda: node.sql(reading_on) == [(120,)], 240))


def test_a_publication_among_many_reads_its_topic_back_in_small_fetches(
        make_cluster: Callable[..., Cluster], destinations: Destinations) -> None:
    """Filling so many topics that a node passes its memory would take a minute."""
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    alarms, broker = Alarms(cluster[0]), destinations.broker
    version, fetch = broker.answers[FETCH]

    def note_size(request: Request) -> bytes:
        broker.fetch_bytes_asked.add(struct.unpack_from(">4i", request.getvalue(), request.tell())[3])
        return fetch(request)

    for number in range(99):
        alarms.node.sql(f"""CREATE PUBLICATION p{number} FOR TABLE {alarms.view}
                            WITH ({destinations.kafka}, enabled = false)""")
    broker.answers[FETCH] = version, note_size
    alarms.publish(destinations.kafka)
    alarms.close_window(10, {1: 10})
    eventually(destinations.in_topic)
    cluster.restart()
    # A queue takes 32 fetches.
    assert 100 * 32 * max(eventually(lambda: {*broker.fetch_bytes_asked})) <= (LIMIT_MIB << 20) / 16

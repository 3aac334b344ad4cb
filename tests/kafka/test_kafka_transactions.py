"""Neither a producer's aborted messages nor its open transaction hold up a reader."""

import json
import struct
import time
from collections.abc import Iterator
from contextlib import closing

import pytest

from harness.changing_broker import FETCH, Request, batch
from harness.checksum import crc32c
from harness.cluster import Cluster, eventually
from harness.meters import Meters, reading
from harness.transactional_broker import Producer, TransactionalBroker


class Job(TransactionalBroker):
    """A broker with one partition, and the transactional producer that fills it."""

    def __init__(self) -> None:
        super().__init__()
        self.create_topic("t", 1)
        self.producer = self._producers["job"] = Producer(1, epoch=0)
        self.meters = 0
        self.fetched: list[int] = []  # The offset of each fetch.
        self.slow = range(0)          # A fetch of these takes half a second.
        version, self.plain_fetch = self.answers[FETCH]
        self.answers[FETCH] = version, self.watch_fetch

    def watch_fetch(self, request: Request) -> bytes:
        if not request.getvalue()[:-20].endswith(b"\0\1t"):
            return self.plain_fetch(request)
        self.fetched.append(offset := struct.unpack(">qi", request.getvalue()[-12:])[0])
        if offset in self.slow:
            time.sleep(0.5)
        request.getbuffer()[-4:] = struct.pack(">i", 1)  # So it gets one batch.
        return self.plain_fetch(request)

    def write(self, batches: int, size: int, commits: bool | None) -> range:
        """A transaction, which stays open for None. Gives its offsets."""
        with self._changed:
            first = self.producer.partitions["t", 0] = self._logs["t", 0].end
            for _ in range(batches):
                self.meters += size
                plain = batch(0, *(json.dumps(reading(self.meters - n, 0)) for n in range(size)))
                body = struct.pack(">h", 0x10) + plain[23:43] + struct.pack(">qh", 1, 0) + plain[53:]
                self._append(("t", 0), plain[:17] + struct.pack(">I", crc32c(body)) + body)
            if commits is not None:
                self._finish(self.producer, commits)
            return range(first, self._logs["t", 0].end)


@pytest.fixture
def job() -> Iterator[Job]:
    with closing(Job()) as made:
        yield made


def subscribed(cluster: Cluster, job: Job) -> Meters:
    meters = Meters(cluster[0], view=False)
    meters.node.sql(f"""CREATE SUBSCRIPTION s CONNECTION 'bootstrap.servers={job.address}' PUBLICATION t
                        WITH (table = '{meters.table}', readers = 1)""")
    return meters


@pytest.mark.slow
def test_an_aborted_run_that_takes_long_to_skip_is_no_silence(cluster: Cluster, job: Job) -> None:
    """It is too short for a beacon, and so is skipped twice."""
    job.write(1, 10, commits=True)
    meters = subscribed(cluster, job)
    eventually(lambda: meters.count() == 10)
    with job._changed:
        job.slow = job.write(18, 1, commits=False)
        job.write(1, 10, commits=True)
    errors = set()

    def is_read() -> bool:
        errors.update(meters.node.sql("SELECT error FROM millrace.subscriptions WHERE error ~ 's/t/0'"))
        return meters.count() == 20

    eventually(is_read, 120)
    assert not errors


@pytest.mark.parametrize("commits", [None, False], ids=["open", "aborted"])
def test_a_backlog_gets_its_beacon_before_the_last_transaction(cluster: Cluster, job: Job,
                                                               commits: bool | None) -> None:
    committed = job.write(40, 100, commits=True)
    last = job.write(1, 100, commits)
    meters = subscribed(cluster, job)
    eventually(lambda: meters.count() == 4000)
    before_backlog = job.fetched[:job.fetched.index(0)]
    assert set(before_backlog) & set(committed)
    assert commits is not None or max(job.fetched) <= last.start

"""What loads and reads share."""

import time
from collections.abc import Callable

from harness.cluster import Cluster, eventually, millrace

START = "2024-01-01 00:00:00Z"
FLUSHES_START_WITHIN_SECONDS = 5


def generate(*arguments: object) -> bytes:
    return millrace("gen", "--clean", "--seed", 1, "--from", START, *arguments).stdout.encode()


class Site:
    def __init__(self, cluster: Cluster, records: int) -> None:
        self.cluster = cluster
        self.node = cluster[0]
        self.records = records

    def new_table(self, *shape: object) -> None:
        self.node.sql("DROP TABLE IF EXISTS readings CASCADE")
        # With few partitions, each has as many records as in a far larger load.
        create = generate("--format", "sql", "--queries", 0, *shape).decode()
        self.node.sql(create.replace("WITH (", "WITH (partitions = 6, "))
        self.cluster.await_health()

    def post(self, body: bytes) -> None:
        reply = self.node.http("/v1/tables/readings/records", body)
        assert reply.status == 200, reply.body[-500:]

    def store_all(self) -> None:
        """Returns once the records are in components, and no merge is due."""
        self.node.sql("CALL seal('readings', now())")
        time.sleep(FLUSHES_START_WITHIN_SECONDS)
        eventually(lambda: self.cpu_ns(lambda: time.sleep(1)) < 0.1e9
                   and self.node.sql("SELECT merge_backlog_bytes FROM millrace.tables") == [(0,)])

    def cpu_ns(self, action: Callable[[], object]) -> float:
        """What all nodes use meanwhile."""
        def used() -> int:
            return sum(node.metric("millrace_process_cpu_micros_total") for node in self.cluster.nodes)

        before = used()
        action()
        return 1000.0 * (used() - before)

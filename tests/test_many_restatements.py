"""Restatements that have ended leave no cost behind."""

import pytest

from cluster import Cluster


@pytest.mark.xfail(reason="K26: a partition's header keeps each restated period", raises=AssertionError,
                   strict=False)
def test_a_seal_sends_no_more_after_many_restatements(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1)""")
    node.sql("CALL open_feed('t', 'behind')")  # Only a seal moves the watermark.

    def bytes_sent() -> int:
        return sum(each.metric("millrace_network_sent_bytes_total") for each in cluster.nodes)

    def bytes_per_seal(first: int) -> int:
        """The least of several, since other messages may fall between."""
        sent = []
        for second in range(first, first + 20):
            before = bytes_sent()
            node.sql(f"CALL seal('t', to_timestamp({second}))")
            node.sql(f"INSERT INTO t VALUES (1, to_timestamp({second}))")
            sent.append(bytes_sent() - before)
        return min(sent)

    at_first = bytes_per_seal(1000)
    node.sql("INSERT INTO t SELECT 1, to_timestamp(2 * g) FROM generate_series(1, 100) g",
             options="-c millrace.on_error=aside")
    for second in range(2, 202, 2):
        node.sql(f"CALL restate('t', to_timestamp({second}), to_timestamp({second + 1}))")
    assert bytes_per_seal(2000) < at_first + 2000

"""Restatements that have ended leave no cost behind."""

import re

from harness.cluster import Cluster, eventually


def test_a_seal_sends_no_more_after_many_restatements(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1, allowed_lateness = '0')""")
    node.sql("CALL open_feed('t', 'behind')")  # Only a seal moves the watermark.

    def bytes_sent() -> int:
        return sum(each.metric("millrace_network_sent_bytes_total") for each in cluster.nodes)

    def bytes_per_seal(first: int) -> int:
        """The least of several, since other messages may fall between."""
        # More is sent unless the node leads all of its three groups.
        eventually(lambda: re.search(rf"{node.address} +- +up +3 +3 ", cluster.run("status").stdout))
        sent = []
        for second in range(first, first + 20):
            before = bytes_sent()
            node.sql(f"CALL seal('t', to_timestamp({second}))")
            node.sql(f"INSERT INTO t VALUES (1, to_timestamp({second}))")
            sent.append(bytes_sent() - before)
        return min(sent)

    def restate(first: int, end: int) -> None:
        """A microsecond each, so that the clock's bounded list of what changed is full after 64."""
        time = "to_timestamp(1) + {} * interval '1 microsecond'"
        node.sql(f"INSERT INTO t SELECT 1, {time.format('g')} FROM generate_series({first}, {end - 1}) g",
                 options="-c millrace.on_error=aside")
        for micros in range(first, end):
            node.sql(f"CALL restate('t', {time.format(micros)}, {time.format(micros + 1)})")

    node.sql("CALL seal('t', to_timestamp(900))")
    restate(0, 70)
    at_first = bytes_per_seal(1000)
    restate(70, 170)
    assert bytes_per_seal(2000) < at_first + 2000


def test_late_records_beside_restated_periods_stay_aside(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1, allowed_lateness = '0')""")
    node.sql("CALL seal('t', to_timestamp(100))")

    def send(*seconds: int) -> None:
        values = ", ".join(f"({second}, to_timestamp({second}))" for second in seconds)
        node.sql(f"INSERT INTO t VALUES {values}", options="-c millrace.on_error=aside")

    def left_after_restating(second: int) -> list[int]:
        node.sql(f"CALL restate('t', to_timestamp({second}), to_timestamp({second + 1}))")
        return [number for number, in node.sql("SELECT id FROM t_aside ORDER BY 1")]

    send(1, 2, 3, 4, 5)
    assert left_after_restating(2) == [1, 3, 4, 5]
    assert left_after_restating(4) == [1, 3, 5]
    assert left_after_restating(5) == [1, 3]
    send(9)
    assert left_after_restating(3) == [1, 9]
    assert left_after_restating(9) == [1]
    assert node.sql("SELECT id FROM t ORDER BY 1") == [(2,), (3,), (4,), (5,), (9,)]

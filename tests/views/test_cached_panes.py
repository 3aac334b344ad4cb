"""Long windows after every node restarts."""

from harness.cluster import Cluster, eventually

MINUTES = 20


def test_a_long_window_goes_on_from_panes_on_disk(cluster: Cluster) -> None:
    def write(first: int, last: int) -> None:
        rows = ", ".join(f"({key}, '2026-01-05 10:{minute:02}:30Z')"
                         for minute in range(first, last) for key in range(100))
        cluster[0].sql(f"INSERT INTO t VALUES {rows}")
        cluster[0].sql(f"CALL seal('t', '2026-01-05 10:{last:02}:00Z')")

    def total(name: str) -> int:
        return sum(node.metric(f"millrace_window_{name}_total") for node in cluster.nodes)

    cluster[0].sql("CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts')")
    cluster[0].sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) AS n
                      FROM HOP(t, ts, INTERVAL '1 minute', INTERVAL '1 hour') GROUP BY window_end""")
    write(0, MINUTES)
    eventually(lambda: sum(any(node.data.glob("panes/*/*.panes")) for node in cluster.nodes) >= 2)

    cluster.restart()
    eventually(lambda: total("pane_sets_loaded") > 0)
    write(MINUTES, MINUTES + 1)
    final = f"SELECT n, window_status FROM v WHERE window_end = '2026-01-05 10:{MINUTES + 1}:00Z'"
    assert cluster[1].sql(final) == [(100 * (MINUTES + 1), "final")]

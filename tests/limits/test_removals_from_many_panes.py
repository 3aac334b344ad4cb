"""Deleting records that held the extremes of many panes keeps every node within its --memory."""

from collections.abc import Callable

from harness.cluster import Cluster, eventually
from harness.memory import LIMIT_MIB, within_memory

VIEWS = 60
SECONDS = 3600


def test_deleting_a_faulty_meter_under_many_long_windows(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, site int, kw int, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts')""")
    for view in range(VIEWS):
        node.sql(f"""CREATE MATERIALIZED VIEW v{view} AS
                     SELECT window_end, (site + {view}) % {view + 2} AS part, max(kw), min(kw), count(*)
                     FROM HOP(t, ts, '10 seconds', '1 hour') WHERE kw <> -{view} GROUP BY 1, 2""")

    def final_through(second: int) -> None:
        node.sql(f"CALL seal('t', to_timestamp({second}))")
        eventually(lambda: node.sql(f"""SELECT count(*) FROM millrace.views
                                        WHERE final_through >= to_timestamp({second})""") == [(VIEWS,)], 120)

    final_through(0)
    node.sql(f"""INSERT INTO t SELECT id, to_timestamp(s), 0, id * id
                 FROM generate_series(1, 3) id, generate_series(0, {SECONDS - 1}, 5) s""")
    final_through(SECONDS - 10)

    def delete() -> None:
        node.sql("DELETE FROM t WHERE id = 3")
        final_through(SECONDS)
        eventually(lambda: any(n.metric("millrace_window_cells_read_again_total") for n in cluster.nodes))

    within_memory(cluster.nodes, delete)
    for view in 0, VIEWS - 1:
        last = f"SELECT max, count FROM v{view} WHERE window_end = to_timestamp({SECONDS})"
        assert node.sql(last) == [(4, 2 * SECONDS // 5)]

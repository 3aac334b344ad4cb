"""What `millrace.views` says that a view costs."""

import pytest

from harness.cluster import Cluster, eventually
from harness.meters import Meters, at, next_with, subscribe


@pytest.mark.parametrize("is_stacked", [False, True])
def test_a_view_without_panes_is_charged_for_its_windows(cluster: Cluster, is_stacked: bool) -> None:
    node = cluster[0]
    table = Meters(node, view=False).table
    node.sql(f"""CREATE MATERIALIZED VIEW source AS SELECT window_start, meter, count(*)
                 FROM TUMBLE({table}, ts, '10 seconds') GROUP BY 1, 2""")
    query = ("count(*) FROM TUMBLE(source, window_start, '10 seconds')" if is_stacked else
             f"count(*) FILTER (WHERE ts > window_start) FROM TUMBLE({table}, ts, '10 seconds')")
    node.sql(f"CREATE MATERIALIZED VIEW v AS SELECT window_end, {query} GROUP BY 1")
    figures = """SELECT pane_set, extract(epoch FROM finals_behind), cpu_seconds > 0
                 FROM millrace.views WHERE view_name = 'v'"""
    eventually(lambda: node.sql(figures) == [("none", 0, False)])
    with subscribe(node, view="v", emit="final", since=at(0)) as messages:
        node.sql(f"INSERT INTO {table} (meter, ts) SELECT g, '{at(1)}' FROM generate_series(1, 50000) g")
        node.sql(f"CALL seal('{table}', '{at(10)}')")
        assert next_with(messages, window_end=at(10))["rows"][0]["count"] == 50_000
    eventually(lambda: node.sql(figures) == [("none", 0, True)])

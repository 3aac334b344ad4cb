"""What `millrace.views` says that a view costs."""

from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, at, next_with, subscribe


def test_a_view_without_panes_is_not_said_to_cost_nothing(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql(f"""CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) FILTER (WHERE ts > window_start)
                 FROM TUMBLE({Meters(node, view=False).table}, ts, '10 seconds') GROUP BY 1""")
    figures = "SELECT pane_set, finals_behind, cpu_seconds, memory_bytes FROM millrace.views"
    eventually(lambda: node.sql(figures) == [("none", None, None, None)])


@known_issue("console-3: a view without panes shows no cost")
def test_a_view_without_panes_is_charged_for_its_windows(cluster: Cluster) -> None:
    node = cluster[0]
    table = Meters(node, view=False).table
    node.sql(f"""CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) FILTER (WHERE ts > window_start)
                 FROM TUMBLE({table}, ts, '10 seconds') GROUP BY 1""")
    with subscribe(node, view="v", emit="final", since=at(0)) as messages:
        node.sql(f"INSERT INTO {table} (meter, ts) SELECT g, '{at(1)}' FROM generate_series(1, 500000) g")
        node.sql(f"CALL seal('{table}', '{at(10)}')")
        assert next_with(messages, window_end=at(10))["rows"][0]["count"] == 500_000
    with where_it_shows():
        eventually(lambda: node.sql("SELECT cpu_seconds FROM millrace.views")[0][0], 3)

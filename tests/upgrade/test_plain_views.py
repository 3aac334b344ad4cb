"""A `*` in a plain view means the columns of the release that defined it."""

from collections.abc import Callable

from harness.cluster import Cluster
from harness.programs import PREVIOUS


def test_no_column_moves_in_a_view_of_the_systems_relations(make_cluster: Callable[..., Cluster]) -> None:
    """If one does, add the relation's old columns to src/query/bind/former_columns.cpp."""
    cluster = make_cluster()
    for node in cluster.nodes:
        node.program = PREVIOUS
    cluster.form()
    node.sql("CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)")
    relations = [name for (name,) in node.sql("""
        SELECT nspname || '.' || relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind <> 'i'""")]
    assert {"millrace.nodes", "public.t_aside"} <= set(relations)
    for name in relations:
        node.sql(f"""CREATE VIEW "{name}" AS
                     SELECT r.*, 'last' AS mark FROM (SELECT 1) one LEFT JOIN {name} r ON false""")
    for node in cluster.nodes:
        node.program = None
    cluster.restart()
    assert [name for name in relations if node.sql(f'SELECT mark::text FROM "{name}"') != [("last",)]] == []

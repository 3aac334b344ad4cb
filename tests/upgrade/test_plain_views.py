"""A `*` in a plain view means the columns of the release that defined it."""

from collections.abc import Callable
from functools import partial

import pytest

from harness.cluster import Cluster
from harness.erasure import previous_release, release_0_5_0, upgrade
from harness.programs import PREVIEW


@pytest.mark.parametrize("form", [release_0_5_0, previous_release,
                                  partial(previous_release, program=PREVIEW)],
                         ids=["0.5.0", "0.5.1", "preview"])
def test_no_column_moves_in_a_view_of_the_systems_relations(make_cluster: Callable[..., Cluster],
                                                            form: Callable[[Cluster], Cluster]) -> None:
    """If one does, add the relation's old columns to src/query/bind/former_columns.cpp."""
    cluster = form(make_cluster())
    node = cluster[0]
    node.sql("CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)")
    relations = [name for (name,) in node.sql("""
        SELECT nspname || '.' || relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind <> 'i'""")]
    assert {"millrace.nodes", "public.t_aside"} <= set(relations)
    for name in relations:
        node.sql(f"""CREATE VIEW "{name}" AS
                     SELECT r.*, 'last' AS mark FROM (SELECT 1) one LEFT JOIN {name} r ON false""")
    upgrade(cluster)
    assert [name for name in relations if node.sql(f'SELECT mark::text FROM "{name}"') != [("last",)]] == []

"""What holds a table's retention back, and what lets it go."""

import psycopg
import pytest

from cluster import Cluster, eventually
from meters import Meters


def test_only_present_views_hold_retention(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node, ", retention = '2 seconds'", view=False)
    meters.create_view("yearly", "TUMBLE({table}, ts, INTERVAL '365 days')")
    node.sql(f"INSERT INTO {meters.table} (meter, ts) VALUES (1, now())")
    node.sql(f"CALL seal('{meters.table}', now())")
    held_by = "SELECT retention_held_by FROM millrace.tables"
    eventually(lambda: node.sql("SELECT now() - max(ts) > '5 seconds' FROM " + meters.table) == [(True,)])
    assert node.sql(held_by)[0][0].startswith("view yearly")

    cluster[1].sql("DROP MATERIALIZED VIEW yearly")
    with pytest.raises(psycopg.errors.DuplicateTable):
        meters.create_view(meters.table, "TUMBLE({table}, ts, INTERVAL '365 days')")
    eventually(lambda: meters.count() == 0)
    assert node.sql(held_by) == [(None,)]

"""Which windows a dimension's change labels, and which stacks are refused."""

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.meters import Meters, at, reading, subscribe


def test_a_change_of_a_dimension_leaves_other_views_final(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], ", allowed_lateness = 'forever'")
    node, table = meters.node, meters.table
    node.sql(f"""CREATE TABLE homes (meter bigint, since timestamptz, town int, PRIMARY KEY (meter, since))
                 WITH (valid_from = 'since', colocate_with = '{table}')""")
    node.sql(f"""CREATE MATERIALIZED VIEW towns AS SELECT window_end, town, count(*)
                 FROM TUMBLE({table}, ts, '10 seconds') r JOIN AS_OF(homes, r.ts) h USING (meter)
                 GROUP BY 1, 2""")
    meters.save(reading(1, 0))
    node.sql(f"CALL seal('{table}', '{at(10)}')")
    node.sql("INSERT INTO homes VALUES (1, '2020-01-01Z', 7)")
    assert node.sql("SELECT window_status FROM towns") == [("restated",)]
    assert node.sql(f"SELECT window_status FROM {meters.view}") == [("final",)]

    def status_for_subscriber(view: str) -> object:
        with subscribe(node, view=view, **{"from": at(0)}) as stream:
            return next(message["status"] for message in stream if message.get("rows"))

    eventually(lambda: status_for_subscriber("towns") == "restated")
    assert status_for_subscriber(meters.view) == "final"
    assert node.sql(f"SELECT window_status FROM {meters.view}") == [("final",)]
    meters.save(reading(2, 0))
    assert node.sql(f"SELECT DISTINCT window_status FROM {meters.view}") == [("restated",)]


def test_a_stack_is_refused_if_it_would_cut_the_windows_of_old_records(shared_cluster: Cluster) -> None:
    """Mexico City had summer time until 2022."""
    meters = Meters(shared_cluster[0], ", allowed_lateness = 'forever'", view=False)
    meters.create_view(meters.view, "TUMBLE({table}, ts, '6 hours')")
    days = f"""SELECT window_start, sum(kw)
               FROM TUMBLE({meters.view}, window_start, '1 day', zone => 'America/Mexico_City') GROUP BY 1"""
    meters.node.sql(f"INSERT INTO {meters.table} VALUES (1, '2023-07-01Z', 1)")
    meters.node.sql(f"CREATE MATERIALIZED VIEW fits AS {days}")
    meters.node.sql(f"INSERT INTO {meters.table} VALUES (1, '2022-07-01Z', 1)")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="from 2022-.* would be cut"):
        meters.node.sql(f"CREATE MATERIALIZED VIEW cuts AS {days}")
    assert meters.node.sql("SELECT 1 FROM millrace.views WHERE view_name = 'cuts'") == []

"""Which windows a dimension's change labels, and which stacks are refused."""

from contextlib import suppress

import psycopg

from harness.cluster import Cluster
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, at, reading


@known_issue("joins-2: a dimension's change labels the windows of views that do not join it as restated")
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
    with where_it_shows():
        assert node.sql(f"SELECT window_status FROM {meters.view}") == [("final",)]


@known_issue("stack-1: whether a stack cuts the windows of its source is checked only from 2024 on")
def test_a_stack_is_refused_if_it_would_cut_the_windows_of_old_records(shared_cluster: Cluster) -> None:
    """Mexico City had summer time until 2022."""
    meters = Meters(shared_cluster[0], ", allowed_lateness = 'forever'", view=False)
    meters.create_view(meters.view, "TUMBLE({table}, ts, '6 hours')")
    days = f"""SELECT window_start, sum(kw)
               FROM TUMBLE({meters.view}, window_start, '1 day', zone => 'America/Mexico_City') GROUP BY 1"""
    meters.node.sql(f"INSERT INTO {meters.table} VALUES (1, '2023-07-01Z', 1)")
    meters.node.sql(f"CREATE MATERIALIZED VIEW fits AS {days}")
    meters.node.sql(f"INSERT INTO {meters.table} VALUES (1, '2022-07-01Z', 1)")
    with suppress(psycopg.errors.InvalidParameterValue):
        meters.node.sql(f"CREATE MATERIALIZED VIEW cuts AS {days}")
    with where_it_shows():
        assert meters.node.sql("SELECT 1 FROM millrace.views WHERE view_name = 'cuts'") == []

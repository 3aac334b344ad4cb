"""A subscriber whose rows are rare can resume, though retention has taken the last of them."""

from contextlib import ExitStack
from datetime import datetime, timedelta, timezone
from typing import Any

import psycopg

from harness.cluster import Cluster, eventually
from harness.staff import Staff

# Each gets only the rows of meter 1: by a policy, a condition or a join.
SUBSCRIBERS = [("ann", ""), ("root", "WHERE meter = 1"),
               ("root", "JOIN (VALUES (1)) v (meter) USING (meter)")]


def fetch(connection: psycopg.Connection[Any]) -> Any:
    return connection.execute("FETCH news").fetchone()


def test_a_cursor_is_renewed_while_only_others_have_rows(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("""DROP MATERIALIZED VIEW total; ALTER TABLE readings SET (retention = '100 hours');
                 CREATE MATERIALIZED VIEW load AS
                 SELECT window_end, meter, count(*) FROM TUMBLE(readings, ts, '1 hour') GROUP BY 1, 2;
                 GRANT SELECT ON load TO ann; ALTER MATERIALIZED VIEW load ENABLE ROW LEVEL SECURITY;
                 CREATE POLICY own ON load USING (meter = 1)""")
    now = datetime.now(timezone.utc).replace(minute=0, second=0, microsecond=0)

    def ago(hours: int) -> datetime:
        return now - timedelta(hours=hours)

    def close_hours(meter: int, *ages: int) -> None:
        staff.run("INSERT INTO readings VALUES " + ", ".join(f"({meter}, '{ago(age)}', 1)" for age in ages))
        staff.run(f"CALL seal('readings', '{ago(ages[-1] - 1)}')")

    def follow(user: str, choice: str, start: str) -> psycopg.Connection[Any]:
        connection = stack.enter_context(staff.connect(user))
        connection.execute(f"""SET statement_timeout = '30s'; DECLARE news CURSOR FOR
            SELECT window_end, meter, cursor FROM subscribe('load', 'final', {start}) {choice}""".encode())
        return connection

    close_hours(1, 90)
    cursors = []
    with ExitStack() as stack:
        connections = [follow(*subscriber, f"since => '{ago(91)}'") for subscriber in SUBSCRIBERS]
        assert [fetch(connection)[:2] for connection in connections] == [(ago(89), 1)] * len(SUBSCRIBERS)
        close_hours(2, *range(89, 9, -1))
        for connection in connections:
            end = ago(89)
            while end < ago(60):
                end, meter, cursor = fetch(connection)
                assert meter is None
            cursors.append(cursor)

    staff.run("ALTER TABLE readings SET (retention = '70 hours')")
    eventually(lambda: staff.run("SELECT count(*) FROM readings WHERE meter = 1") == [(0,)], 120)
    close_hours(1, 5)
    with ExitStack() as stack:
        for subscriber, cursor in zip(SUBSCRIBERS, cursors):
            connection = follow(*subscriber, f"after => '{cursor}'")
            while (row := fetch(connection))[1] is None:
                pass
            assert row[:2] == (ago(4), 1)

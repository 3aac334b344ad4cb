"""Views of rows, with everything that other views can do."""

import json
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.erasure import previous_release, upgrade
from harness.meters import Meters, at, next_with, reading, subscribe
from harness.published import Destinations
from harness.staff import Staff


def with_row_view(node: Node, options: str = "") -> Meters:
    """Its view has the readings of 10 kW or more."""
    meters = Meters(node, view=False)
    node.sql(f"CREATE MATERIALIZED VIEW {meters.view} {options} "
             f"AS SELECT * FROM {meters.table} WHERE kw >= 10")
    return meters


def loads(rows: list[Any]) -> list[tuple[int, float]]:
    return [(row["meter"], row["kw"]) for row in rows]


def test_a_row_comes_as_provisional_then_as_final_and_then_its_changes(shared_cluster: Cluster) -> None:
    meters = with_row_view(shared_cluster[0])
    with (subscribe(meters.node, view=meters.view) as everything,
          subscribe(shared_cluster[1], view=meters.view, emit="changes", since=at(0)) as changes):
        meters.save(reading(2, 3, 12), reading(1, 3, 11, extra={"a": [1]}), reading(3, 3, 9),
                    feed="f", progress=at(3))
        revision = next_with(everything, status="provisional")
        assert (revision["window_start"], revision["window_end"]) == (at(3), at(4))
        assert sorted(loads(revision["rows"])) == [(1, 11), (2, 12)]
        meters.save(feed="f", progress=at(2000))
        for messages in (everything, changes):
            assert next_with(messages, status="final")["rows"] == [
                reading(1, 3, 11, note=None, extra={"a": [1]}), reading(2, 3, 12, note=None, extra=None)]
        meters.await_watermark(at(2000))

        # Far more than 360 windows have passed.
        for statement, rows, removed in [(f"INSERT INTO {{}} VALUES (4, '{at(3)}', 14)", [(4, 14)], []),
                                         ("UPDATE {} SET kw = 10 WHERE meter = 2", [(2, 10)], []),
                                         ("UPDATE {} SET kw = 5 WHERE meter = 1", [], [(1, 11)])]:
            meters.node.sql(statement.format(meters.table))
            change = next_with(changes, status="restated")
            if not change["whole"]:
                assert (loads(change["rows"]), loads(change["removed"])) == (rows, removed)
        meters.node.sql(f"INSERT INTO {meters.table} VALUES (5, '{at(-86_000)}', 15)")
    with subscribe(meters.node, view=meters.view, emit="changes", since=at(-100_000)) as changes:
        next_with(changes, window_end=at(4))
        meters.node.sql(f"INSERT INTO {meters.table} VALUES (6, '{at(-86_000)}', 15)")
        next_with(changes, type="changed")


def test_a_row_that_leaves_a_subscribers_filter_is_removed(shared_cluster: Cluster) -> None:
    meters = with_row_view(shared_cluster[0])
    with subscribe(meters.node, view=meters.view, emit="changes", since=at(0), where="note = 'a'") as changes:
        meters.save(reading(1, 1, 10, note="a"), reading(2, 1, 10, note="b"), feed="f", progress=at(5))
        assert loads(next_with(changes, status="final")["rows"]) == [(1, 10)]
        meters.node.sql(f"UPDATE {meters.table} SET note = 'c'")
        change = next_with(changes, status="restated")
        assert change["rows"] == [] and (change["whole"] or loads(change["removed"]) == [(1, 10)])


def test_a_topic_gets_rows_and_tombstones(shared_cluster: Cluster, destinations: Destinations) -> None:
    meters = with_row_view(shared_cluster[0])
    meters.node.sql(f"CREATE PUBLICATION {meters.view} FOR TABLE {meters.view} "
                    f"WITH ({destinations.kafka}, mode = upsert, from = '{at(0)}')")

    def in_topic() -> dict[tuple[int, str], Any]:
        messages = ((json.loads(one.key), json.loads(one.value or "{}"))
                    for one in destinations.broker.delivered)
        return {(key["meter"], key["ts"]): value.get("kw") for key, value in messages}

    meters.save(reading(1, 1, 10), reading(1, 2, 11), reading(2, 2, 12), feed="f", progress=at(5))
    eventually(lambda: in_topic() == {(1, at(1)): 10, (1, at(2)): 11, (2, at(2)): 12})
    meters.node.sql(f"UPDATE {meters.table} SET kw = 2 * kw - 11 WHERE meter = 1 AND kw = 10")
    meters.node.sql(f"""CALL erase('{meters.table}', '{{"meter": 2}}')""")
    eventually(lambda: in_topic() == {(1, at(1)): None, (1, at(2)): 11, (2, at(2)): None})
    meters.node.sql(f"DROP PUBLICATION {meters.view}")


@pytest.mark.slow
def test_kept_rows_outlive_the_table_and_go_through_erasure_and_a_restore(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    meters = with_row_view(cluster[0], "WITH (retention = '1 year')")
    sql = cluster[0].sql
    sql(f"CREATE MATERIALIZED VIEW minutes WITH (retention = '1 year') AS SELECT window_end, sum(kw) AS kw "
        f"FROM TUMBLE({meters.view}, ts, '1 minute') GROUP BY 1")
    meters.save(*(reading(meter, second, 9 + meter, note=f"n{meter}", extra=[meter])
                  for meter in range(4) for second in (1, 61.5)), feed="f", progress=at(1500))
    sql(f"ALTER TABLE {meters.table} ADD COLUMN later int")
    sql(f"ALTER TABLE {meters.table} SET (retention = '2 seconds')")
    eventually(lambda: meters.count() == 0)
    sql(f"""CALL erase('{meters.table}', '{{"meter": 2}}')""")
    sql(f"""CALL erase('{meters.table}', '{{"meter": 3}}', before => '{at(60)}')""")

    def check(node: Node) -> None:
        assert node.sql(f"SELECT meter, kw, note, extra FROM {meters.view} ORDER BY ts, meter") == [
            (1, 10, "n1", [1]), (1, 10, "n1", [1]), (3, 12, "n3", [3])]
        assert node.sql("SELECT kw FROM minutes ORDER BY window_end") == [(10,), (22,)]

    check(cluster[1])
    cluster.run("backup", tmp_path)
    restored = make_cluster()
    restored.form()
    restored.run("restore", tmp_path)
    check(restored[0])


@pytest.mark.slow
def test_both_kinds_of_read_agree_where_retention_has_stopped(shared_cluster: Cluster) -> None:
    """A view by the second equals its query, and any other leaves out the window that has been cut."""
    meters = with_row_view(shared_cluster[0])
    sql, table = meters.node.sql, meters.table
    sql(f"CREATE MATERIALIZED VIEW {table}_minutes AS SELECT * FROM TUMBLE({table}, ts, '1 minute')")
    sql(f"""CREATE MATERIALIZED VIEW {table}_pairs AS SELECT r.meter, r.ts, p.kw FROM {table} r
            LEFT JOIN PREVIOUS({table}, r.ts, within => '10 seconds') p USING (meter)""")
    meters.save(reading(1, 1.25, 10), feed="f", progress=at(1500))
    sql(f"ALTER TABLE {table} SET (retention = '2 seconds')")
    eventually(lambda: meters.count() == 0)
    # While the cutoff can move, only a read by windows notices that it has taken a predecessor.
    for view, scans in [(meters.view, True), (f"{table}_pairs", False), (f"{table}_minutes", False)]:
        assert (f"Scan {table} " in str(sql(f"EXPLAIN SELECT meter FROM {view}"))) == scans, view
    sql(f"ALTER TABLE {table} SET (retention = 'forever')")
    assert "Filter" not in str(sql(f"EXPLAIN SELECT meter FROM {table}_pairs"))
    later = [reading(3, 2, 10), reading(4, 12, 10), reading(5, 60, 10)]
    eventually(lambda: meters.send(*later, reading(2, 1.5, 10)) and meters.count() >= len(later))
    assert sql(f"SELECT meter FROM {table} ORDER BY 1") == [(3,), (4,), (5,)]
    for view, shown in [(meters.view, [3, 4, 5]), (f"{table}_pairs", [4, 5]), (f"{table}_minutes", [5])]:
        for status in ("'any'", "window_status"):
            rows = sql(f"SELECT meter FROM {view} WHERE {status} <> '' ORDER BY 1")
            assert [meter for meter, in rows] == shown, (view, status)


@pytest.mark.slow
def test_a_scan_for_a_view_fails_if_a_new_retention_overtakes_it(shared_cluster: Cluster) -> None:
    """Its rows could lack predecessors, or be part of a window. Each cursor stands for a slow read."""
    meters = with_row_view(shared_cluster[0])
    sql, table = meters.node.sql, meters.table
    sql(f"CREATE MATERIALIZED VIEW {table}_minutes AS SELECT * FROM TUMBLE({table}, ts, '1 minute')")
    sql(f"""CREATE MATERIALIZED VIEW {table}_pairs AS SELECT r.meter, r.ts, p.kw FROM {table} r
            LEFT JOIN PREVIOUS({table}, r.ts, within => '10 seconds') p USING (meter)""")
    meters.save(reading(1, 1, 10), reading(1, 2, 10), feed="f", progress=at(1500))
    with meters.node.connect() as pairs, meters.node.connect() as minutes:
        for connection, view in [(pairs, f"{table}_pairs"), (minutes, f"{table}_minutes")]:
            connection.execute("BEGIN")
            connection.execute(
                f"DECLARE slow CURSOR FOR SELECT meter FROM {view}, generate_series(1, 1000000)")
            assert connection.execute("FETCH 1 FROM slow").fetchall() == [(1,)]
        sql(f"ALTER TABLE {table} SET (retention = '2 seconds')")
        eventually(lambda: meters.count() == 0)
        for connection in (pairs, minutes):
            with pytest.raises(psycopg.errors.CannotConnectNow, match="while it was being read"):
                connection.execute("FETCH ALL FROM slow")
    assert sql(f"SELECT meter FROM {table}_pairs") == []


def test_scattered_changes_of_kept_rows_are_read_together(shared_cluster: Cluster) -> None:
    meters = with_row_view(shared_cluster[0], "WITH (retention = '1 year')")
    meters.save(reading(1, -9000, 10), feed="f", progress=at(0))
    saved = f"SELECT saved_through >= '{at(0)}' FROM millrace.views WHERE view_name = '{meters.view}'"
    eventually(lambda: meters.node.sql(saved) == [(True,)])
    meters.save(*(reading(2, -17 * number, 10) for number in range(1, 501)))
    before = meters.node.metric("millrace_window_recomputations_total")
    for order in ("ASC", "DESC"):
        times = meters.node.sql(f"SELECT ts FROM {meters.view} ORDER BY ts {order} LIMIT 1000")
        assert len(times) == 501 and times == sorted(set(times), reverse=order == "DESC")
    assert meters.node.metric("millrace_window_recomputations_total") - before < 150


@pytest.mark.parametrize("has_policy", [False, True])
def test_a_reader_of_the_view_learns_nothing_of_other_records(cluster: Cluster, has_policy: bool) -> None:
    staff = Staff(cluster)
    staff.run(f"INSERT INTO readings VALUES (1, '{at(0)}', 10), (2, '{at(0)}', 777)")
    staff.run("""CREATE MATERIALIZED VIEW low AS SELECT * FROM readings WHERE kw < 100;
                 CREATE MATERIALIZED VIEW bad AS SELECT * FROM readings WHERE (kw || 'x')::int < 100;
                 GRANT read ON low, bad TO ann""")
    assert staff.refusal("SELECT meter FROM readings", "ann") == "42501"
    if has_policy:
        staff.run("""GRANT read ON readings TO ann; ALTER TABLE readings ENABLE ROW LEVEL SECURITY;
                     CREATE POLICY nothing ON readings TO ann USING (meter = 0)""")
    for columns in ("meter", "meter, window_status"):
        assert staff.run(f"SELECT {columns} FROM low WHERE 1 / (kw - 777) < 1", "ann")[0][0] == 1
        with pytest.raises(psycopg.errors.InvalidTextRepresentation) as failure:
            staff.run(f"SELECT {columns} FROM bad WHERE meter = 2", "ann")
        assert not re.search(r"\dx", str(failure.value))
    assert staff.refusal("SELECT meter FROM low", "bob") == "42501"


def test_the_schema_rebuilds_them(cluster: Cluster) -> None:
    meters = with_row_view(cluster[0], "WITH (retention = '1 year', restate_within = '2 days')")
    cluster[0].sql(f"ALTER TABLE {meters.table} ADD COLUMN later int")
    cluster[0].sql(f"CREATE MATERIALIZED VIEW above AS SELECT * FROM {meters.view} WHERE note = 'a'")
    script = cluster.run("schema").stdout
    cluster[0].sql(f"DROP TABLE {meters.table} CASCADE")
    cluster[0].sql(script)
    assert cluster.run("schema").stdout.count("later") == 1
    assert cluster[0].sql("SELECT view_name, source_view FROM millrace.views ORDER BY 1") == [
        ("above", meters.view), (meters.view, None)]


def test_the_schema_leaves_out_what_a_dimension_has_gained(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node, view=False)
    node.sql("""CREATE TABLE sites (meter bigint, since timestamptz, site text, PRIMARY KEY (meter, since))
                WITH (valid_from = 'since')""")
    query = f"SELECT * FROM {meters.table} r LEFT JOIN AS_OF(sites, r.ts) s USING (meter) WHERE kw > 0"
    node.sql(f"CREATE MATERIALIZED VIEW placed AS {query}")
    node.sql(f"CREATE MATERIALIZED VIEW renamed (id, at) AS {query}")
    node.sql(f"ALTER TABLE sites ADD COLUMN owner text; ALTER TABLE {meters.table} ADD COLUMN later int")

    def contents() -> list[tuple[Any, ...]]:
        node.sql(f"INSERT INTO sites VALUES (1, '{at(0)}', 'north', 'ann')")
        meters.save(reading(1, 1, 5))
        return [row[:-1] for view in ("placed", "renamed") for row in node.sql(f"SELECT * FROM {view}")]

    before = contents()
    script = cluster.run("schema").stdout
    node.sql(f"DROP TABLE {meters.table}, sites CASCADE")
    node.sql(script)
    assert len(before) == 2 and contents() == before


def test_following_a_table_shows_the_view_to_make(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    message = meters.node.http(f"/v1/subscribe?view={meters.table}").json()["error"]["message"]
    assert message in shared_cluster.run("watch", meters.table, check=False).stderr
    meters.node.sql(re.findall("CREATE MATERIALIZED VIEW .*", message)[0])
    with subscribe(meters.node, view=f"{meters.table}_rows", since=at(0), emit="final") as messages:
        meters.save(reading(1, 1), feed="f", progress=at(5))
        assert loads(next_with(messages, status="final")["rows"]) == [(1, 1)]


def test_they_wait_for_the_upgrade(make_cluster: Callable[..., Cluster]) -> None:
    cluster = previous_release(make_cluster())
    meters = Meters(cluster[0], view=False)
    cluster[0].program = None
    cluster[0].restart()
    create = f"CREATE MATERIALIZED VIEW everything AS SELECT * FROM {meters.table}"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="--finalize"):
        cluster[0].sql(create)
    upgrade(cluster)
    cluster[0].sql(create)
    meters.save(reading(1, 1))
    assert cluster[1].sql("SELECT meter, window_status FROM everything") == [(1, "provisional")]

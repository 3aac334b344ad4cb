"""Two ways of asking for the same thing give the same answer."""

import random

import pytest

from harness.cluster import Cluster
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, at, reading
from harness.parquet import MEDIA_TYPE
from harness.postgres import ask

# Nights on which the clocks change by an hour, by half an hour, and at midnight.
NIGHTS = [("Europe/Berlin", "2025-10-26"), ("Europe/Berlin", "2025-03-30"),
          ("America/New_York", "2025-11-02"), ("Australia/Lord_Howe", "2025-04-06"),
          ("Atlantic/Azores", "2025-10-26"), ("America/Havana", "2025-11-02")]


@pytest.mark.parametrize("zone, day", NIGHTS)
def test_time_bucket_has_the_edges_of_tumble(shared_cluster: Cluster, zone: str, day: str) -> None:
    table, draw = Meters(shared_cluster[0], view=False, partitions=1).table, random.Random(zone + day)
    with shared_cluster[0].connect() as session:
        session.execute(f"""
            INSERT INTO {table} (meter, ts) SELECT 1, timestamptz '{day}Z' + g * interval '5 minutes'
            FROM generate_series(-400, 600) g""".encode())
        for minutes in 15, 40, 45, 60, 90, 120, 420, 1440, 2880, None:
            for offset in 0, 30, 150, draw.randrange(1440), (int(day[-2:]) - 1) % 28 * 1440 + 150:
                width = f"'{minutes} minutes'" if minutes else "'1 month'"
                origin = f"(timestamp '1970-01-01' + interval '{offset} minutes') AT TIME ZONE '{zone}'"
                answer = ask(session, f"""
                    SELECT count(*), min(ts) FILTER (
                             WHERE time_bucket({width}, ts, '{zone}', {origin}) <> window_start)
                    FROM TUMBLE({table}, ts, {width}, zone => '{zone}', "offset" => '{offset} minutes')""")
                assert answer.rows == [("1001", "NULL")], (width, offset, answer.message)


def test_copy_of_a_relation_is_copy_of_its_select(shared_cluster: Cluster) -> None:
    meters, draw = Meters(shared_cluster[0], partitions=1), random.Random(1)
    meters.save(*(reading(meter, meter, meter * 2, note=f"n{meter}") for meter in range(5)))
    values = ["meter", "ts", "kw", "note", "kw * 2", "meter + 7", "upper(note)", "1"]
    relations = [meters.table, meters.view]
    with shared_cluster[0].connect() as session:
        def copied(source: str) -> list[bytes]:
            with session.cursor().copy(f"COPY {source} TO STDOUT (FORMAT csv, HEADER)".encode()) as copy:
                return sorted(map(bytes, copy))

        for number in range(12):
            chosen = draw.sample(values, draw.randint(1, len(values)))
            shown = ", ".join(f"{value} AS c{place}" for place, value in enumerate(chosen))
            relations.append(f"{meters.table}_{number}")
            session.execute(f"CREATE VIEW {relations[-1]} AS SELECT {shown} FROM {meters.table}".encode())
        for relation in relations:
            assert copied(relation) == copied(f"(SELECT * FROM {relation})")
            names = [name for name, _ in ask(session, f"TABLE {relation}").columns]
            listed = ", ".join(draw.sample(names, draw.randint(1, len(names))))
            assert copied(f"{relation} ({listed})") == copied(f"(SELECT {listed} FROM {relation})")


def test_a_shown_definition_gives_the_views_rows(cluster: Cluster) -> None:
    meters = Meters(cluster[0], partitions=1)
    meters.save(reading(1, 0, 5))
    typed = f"CREATE VIEW total AS SELECT sum(kw) FROM {meters.table}"
    shown = """SELECT definition FROM pg_views WHERE viewname = 'total' UNION ALL
               SELECT definition FROM pg_matviews UNION ALL SELECT definition FROM millrace.views"""
    with cluster[0].connect() as session:
        session.execute(typed.encode())
        assert ask(session, shown).rows[0] == (typed,)
        for change in (f"CREATE SCHEMA old; ALTER TABLE {meters.table} SET SCHEMA old",
                       f"CREATE TABLE {meters.table} (kw int); INSERT INTO {meters.table} VALUES (900)",
                       f"SET search_path = old, public; ALTER TABLE {meters.table} RENAME TO kept"):
            session.execute(change.encode())
            queries = [text[text.index("SELECT"):] for text, in ask(session, shown).rows]
            assert [ask(session, query).rows[0][-1] for query in queries] == ["5.000"] * 3, queries


@known_issue("connectors-4: the open column keeps a real by its shortest digits")
def test_a_file_of_reals_is_a_duplicate_after_its_field_has_become_a_column(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], ", open_column = extra", view=False, partitions=1)
    query = f"SELECT 1 AS meter, timestamptz '{at(0)}' AS ts, 1.1::real AS volts"
    file = meters.node.http("/v1/sql", query, {"Accept": MEDIA_TYPE}).body
    assert meters.post(file, MEDIA_TYPE).json()["saved"] == 1
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN volts float8")
    with where_it_shows():
        assert meters.post(file, MEDIA_TYPE).json().get("duplicate") == 1


@pytest.mark.parametrize("call", [
    "lag(n) OVER ()", "lead(n, 2) OVER ()", "row_number() OVER ()", "first_value(n) OVER ()",
    "sum(n) OVER (ROWS UNBOUNDED PRECEDING)", "max(n) OVER (ROWS BETWEEN 2 PRECEDING AND 3 FOLLOWING)",
    "last_value(n) OVER (ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING)"])
@pytest.mark.parametrize("step, rows", [("n * 2", 25), ("n + 1", 1500)])
def test_a_limit_ends_a_recursion_under_a_window_function(shared_cluster: Cluster, call: str, step: str,
                                                          rows: int) -> None:
    def first_rows(order: str, end: str) -> list[tuple[object, ...]]:
        return shared_cluster[0].sql(f"""
            WITH RECURSIVE t (i, n) AS (SELECT 1, 1 UNION ALL SELECT i + 1, {step} FROM t {end})
            SELECT {call.replace("OVER (", "OVER (" + order)} FROM t LIMIT {rows}""")

    assert first_rows("", "") == first_rows("ORDER BY i ", f"WHERE i < {rows + 5}")

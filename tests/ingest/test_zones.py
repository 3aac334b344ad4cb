"""A record's time without an offset is stored only if the load, the session or the table says where it is."""

from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import unfinalized
from harness.meters import Meters, StrictMeters

LOCAL = "2025-07-01 12:00:00"
BERLIN = ", zone = 'Europe/Berlin'"
Connection = psycopg.Connection[Any]

# What follows INSERT INTO t (meter, ts). The time takes the place of {}, or is the parameter.
SOURCES = {
    "literal": "VALUES (1, '{}')",
    "long": "VALUES " + ",".join(["(1, '{}')"] * 200),
    "cast": "VALUES (1, '{}'::timestamptz)",
    "timestamp": "VALUES (1, timestamp '{}')",
    "sum": "VALUES (1, timestamptz '{}' + interval '1 hour' - interval '60 minutes')",
    "template": "VALUES (1, to_timestamp('{}', 'YYYY-MM-DD HH24:MI:SS'))",
    "epoch": "VALUES (1, to_timestamp(floor(extract(epoch FROM timestamptz '{}') / 900) * 900))",
    "epoch column": "SELECT 1, to_timestamp(max(extract(epoch FROM t::timestamptz))) "
                    "FROM (VALUES ('{}'::text)) AS times(t)",
    "fields": "VALUES (1, make_timestamptz(2025, 7, 1, 12, 0, 0))",
    "selected": "SELECT 1, '{}'",
    "column": "SELECT 1, t FROM (VALUES (timestamp '{}')) AS times(t)",
    "text column": "SELECT 1, t::timestamptz FROM (VALUES ('{}'::text)) AS times(t)",
    "star": "SELECT * FROM (VALUES (1, timestamptz '{}')) AS r",
    "series": "SELECT 1, t FROM generate_series(timestamptz '{}', '2025-07-01 13:00Z', '1 day') AS t",
    "aggregate": "SELECT 1, max(t) FROM (VALUES (timestamptz '{}')) AS times(t)",
    "join": "SELECT * FROM generate_series(1, 1) AS m, (VALUES (timestamptz '{}')) AS times(t)",
    "subquery": "SELECT 1, (SELECT t FROM (VALUES (timestamptz '{}')) AS times(t))",
    "with": "WITH w AS MATERIALIZED (SELECT 1, timestamptz '{}') SELECT * FROM w UNION SELECT * FROM w",
    "over": "SELECT 1, first_value(t) OVER () FROM (VALUES (timestamptz '{}')) AS times(t)",
    "text parameter": "VALUES (1, %s)",
    "text parameter, selected": "SELECT 1, %s",
    "text parameter, batch": "VALUES (%s, %s)",
    "binary parameter": "VALUES (1, %b)",
    "binary parameter, batch": "VALUES (%s, %b)",
    "binary parameter, batch of expressions": "VALUES (%s + 0, %b)",
}


def write(connection: Connection, table: str, way: str, time: str = LOCAL) -> None:
    cursor, into = connection.cursor(), f"INSERT INTO {table} (meter, ts) "
    if way == "copy":
        with cursor.copy(f"COPY {table} (meter, ts) FROM STDIN CSV") as copy:
            copy.write(f"1,{time}\n")
    elif way == "execute":
        cursor.execute(f"DEALLOCATE ALL; PREPARE p AS {into} VALUES (1, $1); EXECUTE p('{time}')".encode())
    elif "parameter" in way:
        value = datetime.fromisoformat(time) if "binary" in way else time
        cursor.executemany((into + SOURCES[way]).encode(), [(1, value)] * 3 if "batch" in way else [(value,)])
    else:
        cursor.execute((into + SOURCES[way].replace("{}", time)).encode())


def hours(meters: Meters) -> list[int]:
    return [time.hour for time, in meters.node.sql(f"SELECT ts FROM {meters.table} ORDER BY 1")]


def assert_names_all_three(message: str) -> None:
    assert all(words in message for words in ("--zone", "SET TimeZone", "SET (zone = ")), message


@pytest.mark.parametrize("way", [*SOURCES, "copy", "execute"])
def test_sql_goes_by_the_session_and_then_by_the_table(shared_cluster: Cluster, way: str) -> None:
    meters = Meters(shared_cluster[0], view=False, partitions=1)
    with meters.node.connect() as connection:
        with pytest.raises(psycopg.errors.InvalidDatetimeFormat) as refusal:
            write(connection, meters.table, way)
        assert_names_all_three(str(refusal.value))
        assert hours(meters) == []
        connection.execute(f"ALTER TABLE {meters.table} SET (zone = 'Europe/Berlin')".encode())
        write(connection, meters.table, way)
        assert hours(meters) == [10]
        connection.execute("SET TimeZone = 'UTC'")
        write(connection, meters.table, way)
        assert hours(meters) == [10, 12]
        connection.execute(f"RESET TimeZone; ALTER TABLE {meters.table} RESET (zone)".encode())
        with pytest.raises(psycopg.errors.InvalidDatetimeFormat):
            write(connection, meters.table, way)


@pytest.mark.parametrize("way", ["literal", "long", "text column", "text parameter, batch", "copy",
                                 "execute"])
def test_a_time_with_an_offset_needs_no_zone_and_a_date_does(shared_cluster: Cluster, way: str) -> None:
    meters = Meters(shared_cluster[0], view=False, partitions=1)
    with meters.node.connect() as connection:
        write(connection, meters.table, way, LOCAL + "+03")
        write(connection, meters.table, way, LOCAL + " Europe/London")
        with pytest.raises(psycopg.errors.InvalidDatetimeFormat, match="has no offset"):
            write(connection, meters.table, way, "2025-07-01")
    assert hours(meters) == [9, 11]


@pytest.mark.parametrize("way", ["literal", "long", "timestamp", "text parameter, selected", "execute",
                                 "copy", "text parameter, batch", "binary parameter, batch"])
def test_a_time_that_the_tables_zone_has_twice_is_refused(shared_cluster: Cluster, way: str) -> None:
    meters = Meters(shared_cluster[0], BERLIN, view=False, partitions=1)
    with meters.node.connect() as connection, pytest.raises(psycopg.DataError, match="comes twice"):
        write(connection, meters.table, way, "2025-10-26 02:30:00")
    assert hours(meters) == []


@pytest.mark.parametrize("zone", ["", BERLIN])
def test_a_plain_view_does_not_make_a_local_time_utc(shared_cluster: Cluster, zone: str) -> None:
    meters = Meters(shared_cluster[0], zone, view=False, partitions=1)
    local = f"FROM (VALUES ('{LOCAL}'::text)) AS times(t)"
    with meters.node.connect() as connection:
        def create(query: str) -> None:
            connection.execute(f"CREATE OR REPLACE VIEW {meters.view} AS {query}".encode())

        def insert() -> None:
            connection.execute(f"INSERT INTO {meters.table} (meter, ts) TABLE {meters.view}".encode())

        create(f"SELECT 1 AS meter, t::timestamptz {local}")
        for setting in "DEFAULT", "'Asia/Tokyo'":
            connection.execute(f"SET TimeZone = {setting}".encode())
            with pytest.raises(psycopg.errors.InvalidDatetimeFormat, match="plain view.*AT TIME ZONE"):
                insert()
        assert hours(meters) == []
        connection.execute("SET TimeZone = 'UTC'")
        insert()
        connection.execute("SET TimeZone = 'Asia/Tokyo'")
        create(f"SELECT 1 AS meter, t::timestamptz {local}")
        connection.execute("RESET TimeZone")
        insert()
        create(f"""SELECT 1 AS meter, t::timestamp AT TIME ZONE 'Europe/Berlin' AS t {local}
                   WHERE t::timestamptz < now()""")
        insert()
    assert hours(meters) == [3, 10, 12]


def test_a_startup_parameter_gives_the_zone(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], BERLIN, view=False, partitions=1)
    with meters.node.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        connection.execute("RESET ALL")
        write(connection, meters.table, "literal")
    assert hours(meters) == [3]


def test_every_timestamp_column_needs_a_zone_and_no_condition_does(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False, partitions=1)
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN seen timestamptz")
    into, aware = f"INSERT INTO {meters.table} (meter, ts, seen) ", f"{LOCAL}Z"
    refusal = psycopg.errors.InvalidDatetimeFormat
    assert_names_all_three(meters.send({"meter": 1, "ts": aware, "seen": LOCAL}).json()["error"]["message"])
    with meters.node.connect() as connection:
        for source in ("VALUES (1, %s, %s)", "VALUES (1 + 0, %s, %s::timestamptz)",
                       "SELECT r.*, %s FROM (VALUES (1, %s::timestamptz)) AS r"):
            for local in LOCAL, datetime.fromisoformat(LOCAL):
                values = (local, aware) if "*" in source else (aware, local)
                with pytest.raises(refusal):
                    connection.cursor().executemany((into + source).encode(), [values] * 2)
        for source in (f"SELECT * FROM (VALUES (1, timestamptz '{aware}', timestamptz '{LOCAL}')) AS r",
                       f"VALUES (1, to_timestamp(1751371200), '{LOCAL}')",
                       "VALUES " + ",".join([f"(1, '{aware}', '{LOCAL}')"] * 200)):
            with pytest.raises(refusal):
                connection.execute((into + source).encode())
        with (pytest.raises(refusal),
              connection.cursor().copy(f"COPY {meters.table} (meter, ts, seen) FROM STDIN CSV") as copy):
            copy.write(f"1,{aware},{LOCAL}\n")
        assert hours(meters) == []
        for source in (f"VALUES (1, timestamp '{LOCAL}' AT TIME ZONE 'UTC', to_timestamp(1751371200))",
                       f"SELECT meter, ts, seen FROM {meters.table} WHERE ts >= '{LOCAL}'",
                       f"SELECT meter, ts, seen FROM {meters.table} WHERE ts IN ('{LOCAL}', '2025-01-01')",
                       f"SELECT meter, ts, seen FROM {meters.table} "
                       f"WHERE ts = ANY('{{{LOCAL},2025-01-01}}')"):
            connection.execute((into + source).encode())
        connection.execute(f"{into} VALUES (2, date_trunc('day', now()), NULL)".encode())
    assert meters.node.sql(f"SELECT seen = ts FROM {meters.table} ORDER BY meter") == [(True,), (None,)]


def test_other_columns_come_to_need_a_zone_when_an_upgrade_is_finalized(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = unfinalized(make_cluster())
    meters = Meters(cluster[0], view=False, partitions=1)
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN seen timestamptz")
    record = {"meter": 1, "ts": f"{LOCAL}Z", "seen": LOCAL}
    meters.save(record)
    assert f"tables {meters.table} have further timestamptz" in cluster.run(
        "upgrade", "--finalize", "--yes").stdout
    eventually(lambda: meters.send(record).status == 400)
    meters.node.sql(f"ALTER TABLE {meters.table} SET (zone = 'UTC')")
    assert meters.send(record).json()["duplicate"] == 1


def test_a_load_rounds_no_time_into_the_next_second(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], BERLIN, view=False, partitions=1)
    times: list[tuple[str, dict[str, Any]]] = [
        ("2025-07-01T23:59:59.9999999Z", {}), ("2025-07-02 01:59:59.999999999", {}),
        ("02.07.2025 01:59:59.9999995", {"date_order": "dmy"}), ("1751414399.9999998", {"epoch": "s"}),
        ("1.7514143999999998e9", {"epoch": "s"}), ("1751414399999.9999", {"epoch": "ms"}),
        ("1751414399999999.6", {"epoch": "us"}), ("2025-07-01T23:59:59.9999986Z", {})]
    for meter, (time, options) in enumerate(times):
        assert meters.post(f"meter,ts\n{meter},{time}\n", "text/csv", **options).json()["saved"] == 1
    with (meters.node.connect() as connection,
          connection.cursor().copy(f"COPY {meters.table} (meter, ts) FROM STDIN CSV") as copy):
        copy.write("8,2025-07-01T23:59:59.9999999Z\n")
    assert meters.node.sql(f"SELECT ts::text, count(*) FROM {meters.table} GROUP BY 1") == [
        ("2025-07-01 23:59:59.999999+00", 9)]


@pytest.mark.parametrize("way", ["feed", "http"])
def test_a_load_goes_by_its_option_and_then_by_the_table(shared_cluster: Cluster, way: str) -> None:
    meters = StrictMeters(shared_cluster[0], view=False, partitions=1)

    def load(time: str, **options: str) -> str:
        """Gives the error."""
        text = f"meter,ts\n1,{time}\n"
        if way == "http":
            return str(meters.post(text, "text/csv", **options).json().get("error", ""))
        flags = (f"--{name.replace('_', '-')}={value}" for name, value in options.items())
        done = shared_cluster.run("feed", meters.table, *flags, input=text, check=False)
        return done.stderr if done.returncode else ""

    for time in LOCAL, "2025-10-26 02:30", "2025-07-01", "1 Jul 2025 12:00":
        assert_names_all_three(load(time))
    assert_names_all_three(load(LOCAL, on_error="aside"))
    assert hours(meters) == meters.aside() == []
    assert load("1751331600", epoch="s") == ""
    meters.node.sql(f"ALTER TABLE {meters.table} SET (zone = 'Europe/Berlin')")
    assert load(LOCAL) == load(LOCAL, zone="UTC") == ""
    assert hours(meters) == [1, 10, 12]


def test_a_running_load_stops_when_the_tables_zone_changes(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], BERLIN, view=False, partitions=1)
    with (meters.node.connect() as connection, pytest.raises(psycopg.OperationalError, match="zone of"),
          connection.cursor().copy(f"COPY {meters.table} (meter, ts) FROM STDIN CSV") as copy):
        shared_cluster[1].sql(f"ALTER TABLE {meters.table} SET (zone = 'UTC')")
        copy.write(f"1,{LOCAL}\n")
    assert hours(meters) == []


def test_a_seal_is_in_the_tables_zone(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], BERLIN, partitions=1)
    with meters.node.connect() as connection:
        connection.execute(f"CALL seal('{meters.table}', '{LOCAL}')".encode())
        assert meters.watermark() == "2025-07-01T10:00:00Z"
        connection.execute(f"CALL seal('{meters.table}', %s)".encode(), ["2025-07-01 13:00"])
        assert meters.watermark() == "2025-07-01T11:00:00Z"


def test_a_stored_zone_is_no_bare_offset(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False, partitions=1)
    for zone in "+10:00", "-03", "10":
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="bare offset.*Etc/GMT-10"):
            meters.node.sql(f"ALTER TABLE {meters.table} SET (zone = '{zone}')")
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="bare offset.*Etc/GMT-10"):
            meters.create_view(meters.view, f"TUMBLE({{table}}, ts, '1 day', zone => '{zone}')")
    for zone in "UTC+2", "IST", "Nowhere/Land", "":
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            meters.node.sql(f"ALTER TABLE {meters.table} SET (zone = '{zone}')")
    meters.node.sql(f"ALTER TABLE {meters.table} SET (zone = 'Etc/GMT-10')")
    meters.save({"meter": 1, "ts": LOCAL})
    assert hours(meters) == [2]


def test_a_backup_keeps_the_zone(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    original, restored = make_cluster(), make_cluster()
    original.form()
    restored.form()
    meters = Meters(original[0], BERLIN, view=False, partitions=1)
    original.run("backup", tmp_path / "backup")
    restored.run("restore", tmp_path / "backup")
    meters.node = restored[0]
    meters.save({"meter": 1, "ts": LOCAL})
    assert hours(meters) == [10]

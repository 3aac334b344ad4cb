"""PostgreSQL's drivers, each run for real."""

import asyncio
import socket
import struct
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from itertools import islice
from pathlib import Path
from typing import Any

import asyncpg  # type: ignore
import psycopg
import pyodbc  # type: ignore
import pytest
from psycopg.pq import ExecStatus

from harness.cluster import Cluster, Node, eventually
from harness.meters import START, Meters, StrictMeters, at, reading
from harness.npm import environment_with

CLIENTS = Path(__file__).parent
TYPES = {
    "boolean": True,
    "smallint": -32768,
    "integer": 2**31 - 1,
    "bigint": -2**63,
    "numeric(9,3)": Decimal("-12.500"),
    "numeric(30,10)": Decimal("12345678901234567890.0000000001"),
    "real": 0.5,
    "double precision": 0.1 + 0.2,
    "text": "é\n'",
    "uuid": uuid.UUID("ffeeddcc-bbaa-9988-7766-554433221100"),
    "time": time(23, 59, 59, 999999),
    "bytea": b"\0\xff\\'\n",
    "timestamptz": datetime(1969, 7, 20, 20, 17, 40, 123456, timezone.utc),
}


@pytest.fixture
def node(shared_cluster: Cluster) -> Node:
    return shared_cluster[0]


def create_typed_table(node: Node, name: str) -> None:
    columns = ", ".join(f"c{index} {type_name}" for index, type_name in enumerate(TYPES))
    node.sql(f"CREATE TABLE {name} (id int, ts timestamptz, {columns}, PRIMARY KEY (id, ts)) "
             "WITH (event_time = 'ts', partitions = 2)")


ROWS: list[tuple[Any, ...]] = [(1, START, *TYPES.values()), (2, START, *[None] * len(TYPES))]


@pytest.mark.parametrize("mark", ["%t", "%b"])
def test_psycopg_carries_every_type(node: Node, mark: str) -> None:
    table = f"psycopg_{mark[1]}"
    create_typed_table(node, table)
    with node.connect(autocommit=False) as connection:
        cursor = connection.cursor(binary=mark == "%b")
        cursor.executemany(f"INSERT INTO {table} VALUES ({', '.join([mark] * len(ROWS[0]))})", ROWS)
        for _ in range(10):  # The driver prepares a statement once it has seen it five times.
            assert cursor.execute(f"SELECT * FROM {table} WHERE id < {mark} ORDER BY id",
                                  [3]).fetchall() == ROWS
        others = (date(2027, 1, 5), timedelta(-1, 5), Decimal("0.00012"), datetime(2027, 1, 5, 12))
        assert cursor.execute(f"SELECT {', '.join([mark] * 4)}", others).fetchone() == others


def test_psycopg_goes_on_after_errors_and_resets(node: Node) -> None:
    with node.connect(autocommit=False, options="-c TimeZone=Asia/Tokyo") as connection:
        assert connection.execute("SHOW TimeZone").fetchone() == ("Asia/Tokyo",)
        for reset in "DEALLOCATE ALL", "RESET ALL", "":
            assert connection.execute("SELECT %s + 1", [1], prepare=True).fetchone() == (2,)
            with pytest.raises(psycopg.errors.DivisionByZero):
                connection.execute("SELECT 1 / %s", [0])
            connection.rollback()
            connection.execute(reset)
    with pytest.raises(psycopg.OperationalError, match='"other" does not exist'):
        node.connect(dbname="other")


def test_iterating_a_psycopg_cursor_over_a_subscription_does_not_end(node: Node) -> None:
    meters = StrictMeters(node)
    meters.save(reading(0, 1), feed="north", progress=at(10))
    with (node.connect(autocommit=False) as connection, connection.cursor("finals") as cursor,
          ThreadPoolExecutor() as pool):
        cursor.itersize = 2
        cursor.execute(f"SELECT meter FROM subscribe('{meters.view}', 'final', since => '{at(0)}')".encode())
        rows = pool.submit(lambda: list(islice(cursor, 4)))
        eventually(lambda: node.sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'FETCH%\"finals\"'"))
        for meter in 1, 2, 3:
            meters.save(reading(meter, 10 * meter + 1), feed="north", progress=at(10 * meter + 10))
        assert rows.result() == [(0,), (1,), (2,), (3,)]


def test_client_min_messages_holds_back_notices(node: Node) -> None:
    heard: list[str | None] = []
    with node.connect() as connection:
        connection.add_notice_handler(lambda notice: heard.append(notice.severity))
        for level in "notice", "warning", "error":
            for statement in f"SET client_min_messages = {level}", "DROP TABLE IF EXISTS absent", "COMMIT":
                connection.execute(statement.encode())
    assert heard == ["NOTICE", "WARNING", "WARNING"]


def test_a_batch_of_inserts_is_answered_one_by_one(node: Node) -> None:
    meters = Meters(node, view=False)
    insert = f"INSERT INTO {meters.table} VALUES (%s, %s, 6 / %s)"
    with node.connect() as connection:
        cursor = connection.cursor()
        cursor.executemany(insert, [(meter, START, meter % 3 + 1) for meter in range(6000)])
        assert cursor.rowcount == 6000
        assert node.sql(f"SELECT count(*), sum(kw) FROM {meters.table}") == [(6000, 22_000)]
        for wrong, error in [((-1, START, 0), "division by zero"), ((0, START, 2), "1 conflict"),
                             (("x", START, 1), "bigint")]:
            with pytest.raises(psycopg.Error, match=error):
                cursor.executemany(insert, [(1, START, 2)] * 20 + [wrong] + [(1, START, 2)] * 20)
        counts = []
        with connection.pipeline():
            for meter in range(-3, 0):
                connection.execute(insert, (meter, START, 1), prepare=True)
                counts.append(connection.execute(f"SELECT count(*) FROM {meters.table}", prepare=True))
        assert [count.fetchone() for count in counts] == [(6001,), (6002,), (6003,)]


@pytest.mark.parametrize("type_name, literals", [
    ("int", ["-7", "+7", "1.5", "1e2", "'8'", "'8'::int4", "1-2", "3000000000",  "NULL", "nullif(1, 2)"]),
    ("float8", ["-0", "-0.0e1", "0.1", "1e400", "'NaN'", "'0.1'::float4", "--1\n2", "-.5e-1"]),
    ("numeric(4,2)", ["1.005", "-0.001", "100", "1.", "'1'"]),
    ("text", ["'it''s, ) \\'", "''", "1e2", "true", "'a'\n'b'", "E'\\n'"]),
    ("timestamptz", ["'2020-01-01 10:00'", "'2020-01-01'::timestamp", "'2020-01-01Z'::timestamptz", "5"]),
    ("boolean", ["TRUE", "false", "'yes'", "1"]),
])
def test_a_long_insert_means_what_a_short_one_does(node: Node, type_name: str, literals: list[str]) -> None:
    node.sql(f"DROP TABLE IF EXISTS literals; CREATE TABLE literals (id int, value {type_name})")

    def outcome(literal: str, padding: int) -> object:
        with node.connect(options="-c TimeZone=Asia/Tokyo") as connection:
            try:
                tag = connection.execute(f"INSERT INTO literals VALUES {' ' * padding}(1, {literal})")
            except psycopg.Error as error:
                return str(error)
            stored = connection.execute("SELECT value::text FROM literals; DELETE FROM literals")
            return tag.statusmessage, stored.fetchall()

    for literal in literals:
        assert outcome(literal, 10_000) == outcome(literal, 0), literal


def test_each_row_of_a_long_insert_means_what_it_does_in_a_short_one(node: Node) -> None:
    columns = "(id int, small int2, exact numeric(9,3), rough float8, at timestamptz, name text, truth bool)"
    node.sql(f"CREATE TABLE in_one {columns}; CREATE TABLE in_many {columns}")
    spellings = [
        ["7", "-32768", "' 8 '", "NULL", "+3"],
        ["1.5", "'-0.0005'", "12e1", "null", "-0", "999999.999"],
        ["0.1", "-0.0", "'-0.0'", "1e-3", "'NaN'", "230.7", "NULL"],
        ["'2020-01-01 10:00:00Z'", "'2020-01-01 10:00:00.25Z'", "'2020-01-01 11:00:00+02'", "NULL",
         "'2020-01-01 10:00:00'", "'2020-01-02 10:00:00Z'::timestamptz", "'2020-01-01'"],
        ["'ok'", "''", "'it''s'", "''''", "NULL", "'ok'::text", "'over sixteen bytes'", "'ok '", "'é'"],
        ["TRUE", "false", "'no'", "NULL"],
    ]
    rows = [f"({n}, {', '.join(some[n % len(some)] for some in spellings)})" for n in range(200)]
    with node.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        connection.execute(f"INSERT INTO in_one VALUES {', '.join(rows)}")
        for first in range(0, len(rows), 10):
            connection.execute(f"INSERT INTO in_many VALUES {', '.join(rows[first:first + 10])}")
    read = "SELECT id, small, exact, rough::text, at, name, truth FROM {} ORDER BY id"
    assert node.sql(read.format("in_one")) == node.sql(read.format("in_many"))


def test_a_failed_copy_names_its_line_and_leaves_the_connection_usable(node: Node) -> None:
    meters = StrictMeters(node, view=False)
    data = "".join(f"{meter},{at(0)}\n" for meter in [1, "x", *range(2, 100_000)])
    warnings: list[Any] = []
    with node.connect() as connection:
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))

        def copy() -> None:
            with connection.cursor().copy(f"COPY {meters.table} (meter, ts) FROM STDIN CSV") as target:
                target.write(data)

        with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='line 2, column "meter"'):
            copy()
        connection.execute("SET millrace.on_error = 'aside'")
        copy()
    assert "1 invalid" in warnings[0] and meters.count() == 99_999


def test_a_subscription_through_copy_runs_until_it_is_cancelled(node: Node) -> None:
    meters = StrictMeters(node)
    with node.connect() as connection, pytest.raises(psycopg.errors.QueryCanceled):
        query = f"""COPY (SELECT meter, kw, window_status FROM subscribe('{meters.view}', emit => 'final'))
                    TO STDOUT"""
        with connection.cursor().copy(query) as source:
            meters.send(reading(7, 1), feed="north", progress=at(10))
            assert source.read_row() == ("7", "1.000", "final")
            threading.Thread(target=connection.cancel).start()
            source.read_row()


def test_asyncpg_prepares_a_statement_again_after_a_new_column(node: Node) -> None:
    async def run() -> None:
        connection = await asyncpg.connect(host="127.0.0.1", port=node.sql_port, user="millrace",
                                           database="millrace")
        await connection.execute("CREATE TABLE widened (a int); INSERT INTO widened VALUES (1)")
        assert tuple(await connection.fetchrow("TABLE widened")) == (1,)
        await connection.execute("ALTER TABLE widened ADD COLUMN b int")
        assert tuple(await connection.fetchrow("TABLE widened")) == (1, None)
        await connection.close()

    asyncio.run(run())


def test_asyncpg(node: Node) -> None:
    create_typed_table(node, "asyncpg")
    meters = StrictMeters(node)
    meters.send(reading(7, 1, extra={"a": 1}), feed="north", progress=at(10))

    async def run() -> None:
        async with asyncpg.create_pool(host="127.0.0.1", port=node.sql_port, user="millrace",
                                       database="millrace", min_size=1, max_size=1) as pool:
            marks = ", ".join(f"${index + 1}" for index in range(len(ROWS[0])))
            await pool.executemany(f"INSERT INTO asyncpg VALUES ({marks})", ROWS)
            copied = [(row[0] + 2, *row[1:]) for row in ROWS]
            assert await pool.copy_records_to_table("asyncpg", records=copied) == "COPY 2"
            assert [tuple(row)
                    for row in await pool.fetch("SELECT * FROM asyncpg ORDER BY id")] == ROWS + copied
            assert await pool.fetchval(f"SELECT extra FROM {meters.table} WHERE ts >= $1",
                                       START) == '{"a": 1}'
            async with pool.acquire() as connection, connection.transaction():
                numbers = connection.cursor("SELECT n FROM generate_series(1, $1::int) AS n", 25, prefetch=10)
                assert [row["n"] async for row in numbers] == list(range(1, 26))
                finals = await connection.cursor(f"SELECT * FROM subscribe('{meters.view}', emit => 'final')")
                assert (await finals.fetchrow())["meter"] == 7
                with pytest.raises(asyncio.TimeoutError):
                    await finals.fetchrow(timeout=0.2)
            assert await pool.fetchval("SELECT 1") == 1

    asyncio.run(run())


def run_client(meters: Meters, *command: object, **options: Any) -> None:
    meters.send(reading(7, 1), reading(7, 11), feed="north", progress=at(20))
    done = subprocess.run([*map(str, command), str(meters.node.sql_port), meters.table, meters.view, at(0)],
                          capture_output=True, text=True, timeout=120, **options)
    assert done.returncode == 0, done.stdout + done.stderr


def test_regclass_takes_a_name_as_sql_spells_it(node: Node) -> None:
    node.sql('CREATE TABLE "Places" (a int PRIMARY KEY); CREATE TABLE feeds (b int PRIMARY KEY)')
    query = "SELECT attname FROM pg_attribute WHERE attrelid = %s::regclass"
    with node.connect() as connection:
        for name, column in {'"Places"': "a", 'public."Places"': "a", "PUBLIC.feeds": "b"}.items():
            assert connection.execute((query % f"'{name}'").encode()).fetchall() == [(column,)]
            assert connection.execute(query.encode(), [name]).fetchall() == [(column,)]


def test_a_table_that_is_named_like_a_system_relation_keeps_its_rows(cluster: Cluster) -> None:
    cluster[0].sql("CREATE TABLE pg_type (oid int); INSERT INTO pg_type VALUES (1), (2), (3)")
    cluster[0].sql("DELETE FROM pg_type WHERE oid = 1")
    cluster[0].sql("UPDATE pg_type SET oid = 4 WHERE pg_type.oid = 2")
    assert cluster[0].sql("SELECT * FROM public.pg_type ORDER BY 1") == [(3,), (4,)]


def test_a_view_tells_a_system_relation_from_a_table_of_its_name(cluster: Cluster) -> None:
    query = "SELECT (SELECT count(*) FROM pg_type) AS a, (SELECT count(*) FROM public.pg_type) AS b"
    cluster[0].sql("CREATE TABLE pg_type (a int); CREATE VIEW types AS SELECT * FROM pg_type")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="pg_catalog.pg_type"):
        cluster[0].sql(f"CREATE VIEW v AS {query}")
    for system in "pg_catalog.pg_type", "types":
        cluster[0].sql(f"CREATE OR REPLACE VIEW v AS {query.replace('FROM pg_type', f'FROM {system}')}")
        assert cluster[0].sql("SELECT * FROM v") == cluster[0].sql(query)


def test_regclass_of_a_missing_table_is_an_error(node: Node) -> None:
    with pytest.raises(psycopg.errors.UndefinedTable):
        node.sql("SELECT attname FROM pg_attribute WHERE attrelid = 'missing'::regclass")


@pytest.mark.parametrize("query", [
    'SELECT t.typname as "name", t.oid FROM pg_catalog.pg_type t',
    "SELECT pg_catalog.pg_type.typname AS name, 1 FROM pg_catalog.pg_type",
    "SELECT i.relname as relname, ix.indisunique, 1 FROM pg_class i JOIN pg_index ix ON indexrelid = i.oid",
    "SELECT pg_catalog.pg_index.indrelid, 1 FROM pg_catalog.pg_index",
    "SELECT cons.conname as name, 1 FROM pg_catalog.pg_constraint cons WHERE cons.contype = 'p'"])
def test_a_query_that_only_begins_like_sqlalchemys_has_its_rows(node: Node, query: str) -> None:
    Meters(node)
    assert node.sql(query)


def test_a_plain_view_may_have_a_negated_class_as_before(node: Node) -> None:
    node.sql("CREATE VIEW digits AS SELECT regexp_replace('a1-2', '[[:^digit:]]', '', 'g')")
    assert node.sql("SELECT * FROM digits") == [("12",)]


def test_jdbc(node: Node) -> None:
    run_client(Meters(node), "java", "-cp", "/usr/share/java/postgresql.jar", CLIENTS / "Jdbc.java")


@pytest.mark.parametrize("script, packages", [("node_pg", []), ("sequelize", ["sequelize@6.37.8"])])
def test_node(node: Node, script: str, packages: list[str]) -> None:
    run_client(Meters(node), "node", CLIENTS / f"{script}.js",
               env=environment_with(script, "pg@8.23.1", *packages))


def test_odbc(node: Node) -> None:
    meters = Meters(node)
    node.sql("CREATE TABLE tariffs (price numeric(9,3), band int, zone text, PRIMARY KEY (zone, band))")
    connection = pyodbc.connect(f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={node.sql_port};"
                                "Database=millrace;Uid=millrace", autocommit=True)
    cursor = connection.cursor()
    assert "tariffs" in [row.table_name for row in cursor.tables()]
    columns = cursor.columns("tariffs").fetchall()
    assert [(row.column_name, row.type_name, row.nullable) for row in columns] == [
        ("price", "numeric", 1), ("band", "int4", 0), ("zone", "text", 0)]
    assert (columns[0].column_size, columns[0].decimal_digits) == (9, 3)
    assert "window_end" in [row.column_name for row in cursor.columns(meters.view)]
    assert [row[3:5] for row in cursor.primaryKeys("tariffs")] == [("zone", 1), ("band", 2)]
    assert cursor.primaryKeys(meters.view).fetchall() == []
    assert cursor.foreignKeys("tariffs").fetchall() == []
    assert cursor.foreignKeys(foreignTable="tariffs").fetchall() == []
    cursor.execute("INSERT INTO tariffs VALUES (?, ?, ?)", Decimal("1.5"), 1, "é")
    assert cursor.execute("SELECT price FROM tariffs WHERE zone = ?", "é").fetchval() == Decimal("1.5")
    connection.close()


def test_the_catalog_has_what_npgsql_loads_types_from(node: Node) -> None:
    """Debian has no Npgsql. These queries use the relations, columns and constructs of its own."""
    types = node.sql("""
        SELECT t.typname, t.oid, t.typcategory, t.typnotnull,
               CASE WHEN proname = 'array_recv' THEN t.typelem
                    WHEN t.typtype = 'm' THEN (SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid)
                    ELSE coalesce(rngsubtype, nullif(t.typbasetype, 0)) END
        FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
        LEFT JOIN pg_proc p ON p.oid = t.typreceive LEFT JOIN pg_range ON rngtypid = t.oid
        LEFT JOIN pg_class c ON c.oid = t.typrelid
        WHERE nspname = 'pg_catalog' AND relkind IS NULL""")
    assert {("int8", 20, "N", False, None), ("_int8", 1016, "A", False, 20),
            ("timestamptz", 1184, "D", False, None), ("unknown", 705, "X", False, None)} <= set(types)
    assert node.sql("SELECT t.oid, enumlabel FROM pg_type t JOIN pg_enum ON enumtypid = t.oid "
                    "ORDER BY oid, enumsortorder") == []


# Grafana's PostgreSQL source limits its lists to the search path in this roundabout way.
IN_SEARCH_PATH = """quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
    FROM generate_series(array_lower(string_to_array(current_setting('search_path'),','),1),
                         array_upper(string_to_array(current_setting('search_path'),','),1)) as i,
         string_to_array(current_setting('search_path'),',') s)"""


def test_the_queries_that_grafana_sends(node: Node) -> None:
    meters = StrictMeters(node)
    meters.send(reading(7, 1, 2), reading(7, 61, 4), feed="north", progress=at(70))
    assert node.sql("SELECT current_setting('server_version_num')::int/100 as version") == [(1500,)]
    assert node.sql("SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'") == []

    tables = [name for (name,) in node.sql(f"""
        SELECT CASE WHEN {IN_SEARCH_PATH} THEN quote_ident(table_name)
                    ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
        FROM information_schema.tables
        WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
        ORDER BY CASE WHEN {IN_SEARCH_PATH} THEN 0 ELSE 1 END, 1""")]
    assert tables.index(meters.table) < tables.index(meters.view) < tables.index("millrace.nodes")
    for name in f"'{meters.view}'", f"'public.{meters.view}'":
        assert node.sql(f"""
            SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
            WHERE CASE WHEN array_length(parse_ident({name}),1) = 2
                       THEN quote_ident(table_schema) = (parse_ident({name}))[1]
                        AND quote_ident(table_name) = (parse_ident({name}))[2]
                       ELSE quote_ident(table_name) = {name} AND {IN_SEARCH_PATH} END""")[1:4] == [
            ("window_end", "timestamp with time zone"), ("meter", "bigint"), ("kw", "numeric")]

    # What $__timeGroupAlias and $__timeFilter become.
    assert node.sql(f"""SELECT floor(extract(epoch from window_end)/60)*60 AS "time", avg(kw)
                        FROM {meters.view}
                        WHERE window_end BETWEEN '{at(0)}' AND '{at(120)}' GROUP BY 1 ORDER BY 1""") == [
        (START.timestamp(), 2), (START.timestamp() + 60, 4)]


@pytest.mark.parametrize("logs_in, message", [
    (False, b"GET / HTTP/1.1\r\n\r\n"), (False, struct.pack(">II", 8, 2 << 16)), (True, b"Q\x7f\xff\xff\xff"),
    (True, b"Q\0\0\0\0"), (True, b"?\0\0\0\4"),
])
def test_a_client_that_breaks_the_protocol_is_sent_away(node: Node, logs_in: bool, message: bytes) -> None:
    startup = struct.pack(">II", 16, 3 << 16) + b"user\0a\0\0"
    with socket.create_connection(("127.0.0.1", node.sql_port), timeout=60) as client:
        client.sendall(startup * logs_in + message)
        assert b"SFATAL\0" in client.makefile("rb").read()


def test_startup_options_are_split_as_postgresql_does(shared_cluster: Cluster) -> None:
    options = r"-c millrace.feed=north\ east --statement-timeout=5s"
    with shared_cluster[0].connect(options=options) as connection:
        assert connection.execute("SHOW millrace.feed").fetchone() == ("north east",)
        assert connection.execute("SHOW statement_timeout").fetchone() == ("5s",)


def test_what_a_session_keeps_prepared_is_bounded(shared_cluster: Cluster) -> None:
    query = f"SELECT length('{'x' * 4_000_000}')"
    with shared_cluster[0].connect() as connection:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="too many prepared statements"):
            for number in range(20):
                connection.execute(f"PREPARE large{number} AS {query}".encode())
        connection.execute(f"DEALLOCATE ALL; PREPARE again AS {query}".encode())


def test_psycopg_reads_a_named_cursor(shared_cluster: Cluster) -> None:
    with shared_cluster[0].connect(autocommit=False) as connection, connection.cursor("numbers") as cursor:
        cursor.execute("SELECT n FROM generate_series(1, %s::int) AS n", [250])
        assert [column.name for column in cursor.description or []] == ["n"]
        assert list(cursor) == [(n,) for n in range(1, 251)]


def test_a_padded_parameter_loses_its_spaces(shared_cluster: Cluster) -> None:
    with shared_cluster[0].connect() as connection:
        result = connection.pgconn.exec_params(b"SELECT $1 = 'a'::text", [b"a  "], param_types=[1042])
        assert result.get_value(0, 0) == b"t"


def test_a_batch_converts_its_parameters_as_single_inserts_do(shared_cluster: Cluster) -> None:
    times = [datetime(2024, 3, 31, hour) for hour in range(24) if hour != 2]  # The clocks skip that one.
    rows = [(key, times[key % len(times)], Decimal(key) / 7, key / 3, None if key % 5 else str(key))
            for key in range(200)]
    with shared_cluster[0].connect() as connection:
        connection.execute("SET TimeZone = 'Europe/Berlin'")
        stored = []
        for name, groups in [("batched", [rows]), ("single", [[row] for row in rows])]:
            connection.execute(f"""CREATE TABLE {name} (
                e smallint, d numeric(9,2), c numeric(9,3), unlisted text, ts timestamptz, key bigint,
                PRIMARY KEY (key, ts)) WITH (event_time = 'ts', partitions = 1)""")
            for group in groups:
                connection.cursor().executemany(
                    f"INSERT INTO {name} (key, ts, c, d, e) VALUES (%s, %s, %s, %s, %s)", group)
            stored.append(connection.execute(f"SELECT * FROM {name} ORDER BY key").fetchall())
    assert stored[0] == stored[1] and len(stored[0]) == len(rows)


def test_a_null_in_a_batch_moves_no_other_rows_time(cluster: Cluster) -> None:
    cluster[0].sql("""CREATE TABLE outages (meter int, ts timestamptz, restored timestamptz,
                      PRIMARY KEY (meter, ts)) WITH (event_time = ts, partitions = 1)""")
    with cluster[0].connect() as connection:
        connection.cursor().executemany(
            "INSERT INTO outages VALUES (%s, '2026-01-05 08:00Z', %s AT TIME ZONE 'Europe/Berlin')",
            [(meter, None if meter % 3 == 1 else datetime(2026, 1, 5, 10)) for meter in range(300)])
    assert cluster[0].sql("SELECT restored, count(*) FROM outages GROUP BY 1 ORDER BY 1") == [
        (datetime(2026, 1, 5, 9, tzinfo=timezone.utc), 200), (None, 100)]


def test_numbers_of_any_types_share_a_batch(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    insert = f"INSERT INTO {meters.table} VALUES ($1, '2026-01-05Z', $1 / 2)".encode()
    numbers = [("int2", b"1"), ("float8", b"3"), ("int8", b"5"), ("numeric", b"7")]
    for batch, saved in [([*numbers, ("int4", b"100000000")], []), (numbers, [0, 1.5, 2, 3.5])]:
        with meters.node.connect() as connection:
            wire = connection.pgconn
            for name, _ in batch:
                wire.prepare(name.encode(), insert, [psycopg.postgres.types[name].oid])
            wire.enter_pipeline_mode()
            for name, number in batch:
                wire.send_query_prepared(name.encode(), [number])
            wire.pipeline_sync()   # Only this sends them.
            while (result := wire.get_result()) is None or result.status != ExecStatus.PIPELINE_SYNC:
                assert not connection.closed
            wire.exit_pipeline_mode()
        assert [kw for kw, in meters.node.sql(f"SELECT kw FROM {meters.table} ORDER BY meter")] == saved

"""Parquet in and out, against pyarrow, DuckDB and Polars."""

import gzip
import json
import random
import subprocess
from collections.abc import Callable
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from uuid import UUID

import psycopg
import pytest

from harness import parquet
from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters
from harness.parquet import MEDIA_TYPE, peers

pytestmark = pytest.mark.skipif(not parquet.IS_AVAILABLE, reason="see docs/internals/testing.md")

NOON = datetime(2026, 2, 2, 12, tzinfo=timezone.utc)
INSTANT = "timestamp('us', 'UTC')"

# Each column's type in SQL and in Arrow, and a way to draw its values.
COLUMNS: dict[str, tuple[str, str, Callable[[random.Random], object]]] = {
    "flag": ("boolean", "bool_()", lambda r: r.random() < 0.5),
    "small": ("smallint", "int16()", lambda r: r.choice([-32768, 32767, r.randrange(100)])),
    "whole": ("integer", "int32()", lambda r: r.choice([-2**31, 2**31 - 1, r.randrange(100)])),
    "big": ("bigint", "int64()", lambda r: r.randrange(-2**63, 2**63) >> r.choice([0, 3, 5, 40])),
    "kw": ("numeric(9,3)", "decimal128(9, 3)", lambda r: Decimal(r.randrange(1 - 10**9, 10**9)) / 1000),
    "kwh": ("numeric(18,2)", "decimal128(18, 2)", lambda r: Decimal(r.randrange(1 - 10**18, 10**18)) / 100),
    "vast": ("numeric(38,10)", "decimal128(38, 10)",
             lambda r: Decimal(f"{r.randrange(-10**37, 10**37)}e-10")),
    "single": ("real", "float32()", lambda r: r.randrange(-1000, 1000) / 8),
    "twice": ("float8", "float64()", lambda r: r.choice([r.random(), float("inf"), -1e300])),
    "kind": ("text", "string()", lambda r: r.choice(["", "ok", "größer", "a,b\n"])),
    "note": ("text", "string()", lambda r: f"note {r.random()}"),
    "day": ("date", "date32()", lambda r: date(1970, 1, 1) + timedelta(r.randrange(-50_000, 50_000))),
    "clock": ("time", "time64('us')", lambda r: (NOON + timedelta(r.random())).time()),
    "raw": ("bytea", "binary()", lambda r: r.choice([b"", b" ", b"\\x00", r.randbytes(r.randrange(9))])),
    "seen": ("timestamptz", INSTANT,
             lambda r: NOON + timedelta(microseconds=r.randrange(-4 * 10**15, 10**15))),
}
TYPES = {"id": "int64()", "ts": INSTANT} | {name: arrow for name, (_, arrow, _) in COLUMNS.items()}


def draw(count: int) -> list[tuple[Any, ...]]:
    r = random.Random(1)
    return [(number, NOON + timedelta(seconds=number),
             *(None if r.random() < 0.1 or 500 < number < 900 else make(r)
               for _, _, make in COLUMNS.values()))
            for number in range(count)]


def create(node: Node, table: str, more: str = "") -> None:
    columns = ", ".join(f"{name} {kind}" for name, (kind, _, _) in COLUMNS.items())
    node.sql(f"""CREATE TABLE {table} (id bigint, ts timestamptz, {columns} {more}, PRIMARY KEY (id, ts))
                 WITH (event_time = 'ts', partitions = 2)""")


def post(node: Node, table: str, data: bytes, **parameters: str) -> dict[str, Any]:
    reply: dict[str, Any] = node.http(f"/v1/tables/{table}/records?{urlencode(parameters)}", data,
                                      {"Content-Type": MEDIA_TYPE}).json()
    return reply


def copy_in(node: Node, target: str, data: bytes, options: str = "") -> None:
    with node.connect() as session:
        with session.cursor().copy(f"COPY {target} FROM STDIN (FORMAT parquet {options})".encode()) as copy:
            copy.write(data)


def export(node: Node, query: str) -> bytes:
    reply = node.http("/v1/sql", query, {"Accept": MEDIA_TYPE})
    assert (reply.status, reply.headers["Content-Type"]) == (200, MEDIA_TYPE), reply.body
    return reply.body


def test_every_writer_encoding_and_compression_gives_the_same_records(shared_cluster: Cluster) -> None:
    node, rows = shared_cluster[0], draw(3000)
    create(node, "written")
    small: dict[str, Any] = {"data_page_size": 2000, "write_batch_size": 100, "row_group_size": 1100}
    integers, strings = ["id", "ts", "small", "whole", "big", "day"], ["kind", "note", "vast", "raw"]
    ways: list[tuple[str, dict[str, Any]]] = [
        *(("by_pyarrow", {"compression": codec, "data_page_version": version, **small})
          for codec in ["none", "snappy", "gzip", "brotli", "lz4", "zstd"] for version in ["1.0", "2.0"]),
        ("by_pyarrow", {"dictionary_pagesize_limit": 3000, "write_page_checksum": True, **small}),
        ("by_pyarrow", {"use_deprecated_int96_timestamps": True, "store_decimal_as_integer": True}),
        ("by_pyarrow", {"use_dictionary": False, "version": "1.0", "row_group_size": 7}),
        ("by_pyarrow", {"use_dictionary": False, **small, "column_encoding": {
            **dict.fromkeys(integers, "DELTA_BINARY_PACKED"), **dict.fromkeys(strings, "DELTA_BYTE_ARRAY"),
            "flag": "RLE"}}),
        ("by_pyarrow", {"use_dictionary": False, **small, "column_encoding": {
            **dict.fromkeys([*integers, "single", "twice", "kw"], "BYTE_STREAM_SPLIT"),
            "note": "DELTA_LENGTH_BYTE_ARRAY"}}),
        ("by_duckdb", {}), ("by_duckdb", {"options": ", PARQUET_VERSION v2, COMPRESSION zstd"}),
        ("by_polars", {}), ("by_polars", {"compression": "lz4", "data_page_size": 2000})]
    assert post(node, "written", peers("by_pyarrow", TYPES, rows))["saved"] == len(rows)
    assert node.sql("SELECT * FROM written ORDER BY id") == rows
    # A record is a duplicate only if every value is the same.
    for writer, options in ways:
        reply = post(node, "written", peers(writer, TYPES, rows, **options))
        assert reply.get("duplicate") == len(rows), (writer, options, str(reply)[:500])


def test_types_that_tables_lack_and_fields_that_are_no_columns(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], ", open_column = 'extra'", view=False)
    fields = {
        "Meter": ("uint32()", 2**32 - 1), "ts": ("timestamp('ns', 'Asia/Tokyo')", 1_770_033_600_000_001_600),
        "kw": ("float32()", 1.1), "note": ("dictionary(int8(), string())", "x"),
        "huge": ("uint64()", 2**64 - 1), "half": ("float16()", -0.5), "tiny": ("int8()", -128),
        "long": ("decimal256(50, 5)", Decimal(f"-{10**44}.00005")),
        "clock": ("time32('ms')", time(1, 2, 3, 4000)),
        "local": ("timestamp('ms')", datetime(2026, 1, 2, 3)), "serial": ("uuid()", UUID(int=255).bytes),
        "json": ("json_()", '{"a": [1]}'), "bytes": ("binary(2)", b"ok"), "nothing": ("null()", None),
        "never": ("timestamp('ns')", 2**63 - 1)}
    data = peers("by_pyarrow", {name: kind for name, (kind, _) in fields.items()},
                 [tuple(value for _, value in fields.values())])
    copy_in(meters.node, meters.table, data)
    [(*columns, extra)] = meters.node.sql(f"SELECT meter, ts, kw, note, extra::text FROM {meters.table}")
    assert columns == [2**32 - 1, NOON + timedelta(microseconds=2), Decimal("1.1"), "x"]
    assert json.loads(extra, parse_float=Decimal) == {
        "huge": 2**64 - 1, "half": Decimal("-0.5"), "tiny": -128, "long": fields["long"][1],
        "clock": "01:02:03.004", "local": "2026-01-02T03:00:00", "serial": str(UUID(int=255)),
        "json": {"a": [1]}, "bytes": "ok", "never": "infinity"}
    assert post(meters.node, meters.table, data)["duplicate"] == 1


@pytest.mark.parametrize("options", [{}, {"flavor": "spark"}])
def test_a_days_last_local_nanosecond_stays_in_that_day(shared_cluster: Cluster,
                                                        options: dict[str, str]) -> None:
    meters = Meters(shared_cluster[0], view=False, partitions=1)
    data = peers("by_pyarrow", {"meter": "int64()", "ts": "timestamp('ns')"},
                 [(1, 1_751_414_399_999_999_999)], **options)
    assert "zone must be given" in str(post(meters.node, meters.table, data))
    assert post(meters.node, meters.table, data, zone="Europe/Berlin")["saved"] == 1
    assert meters.node.sql(f"SELECT ts::text FROM {meters.table}") == [("2025-07-01 21:59:59.999999+00",)]


def test_exports_are_read_back_exactly(shared_cluster: Cluster) -> None:
    node, rows = shared_cluster[0], draw(3000)
    create(node, "exported")
    copy_in(node, "exported", peers("by_pyarrow", TYPES, rows))
    query = "SELECT * FROM exported ORDER BY id"
    by_copy = subprocess.run(["psql", node.dsn, "-Xqc", f"COPY ({query}) TO STDOUT (FORMAT parquet)"],
                             capture_output=True, check=True).stdout
    for data in by_copy, export(node, query):
        assert peers("read_by_pyarrow", data) == peers("read_by_pyarrow", peers("by_pyarrow", TYPES, rows))
        assert peers("ask_duckdb", data, "FROM {}")[1] == rows
    subprocess.run(["psql", node.dsn, "-Xqc", "COPY exported FROM STDIN (FORMAT parquet)"], input=by_copy,
                   check=True)

    # A bound that was too narrow would make readers skip rows.
    for place, name in enumerate(TYPES):
        values = [row[place] for row in rows if row[place] is not None]
        bounds = f"""SELECT stats_null_count, stats_min_value = (SELECT min({name})::text FROM {{0}}),
                     stats_max_value IS NOT DISTINCT FROM
                       (SELECT CASE WHEN max({name})::text <> 'inf' THEN max({name})::text END FROM {{0}})
                     FROM parquet_metadata({{0}}) WHERE path_in_schema = '{name}'"""
        assert peers("ask_duckdb", by_copy, bounds)[1] == [(len(rows) - len(values), True, True)], name

    others = export(node, """SELECT '00000000-0000-0000-0000-0000000000ff'::uuid AS a, '{"b":1}'::jsonb AS b,
                             timestamp '2026-01-02 03:00' AS c, interval '-1 mon 1.000001 s' AS d,
                             avg(x) AS e, NULL AS f FROM (VALUES (1), (2)) v (x)""")
    assert peers("ask_duckdb", others, "FROM {}") == (
        ["UUID", "JSON", "TIMESTAMP", "VARCHAR", "VARCHAR", "VARCHAR"],
        [(str(UUID(int=255)), '{"b": 1}', datetime(2026, 1, 2, 3), "-1 mons +00:00:01.000001",
          "1.5000000000000000", None)])
    assert peers("read_by_pyarrow", export(node, "SELECT id FROM exported WHERE false")) == (["int64"], [])


def test_a_large_file_passes_every_way_and_leaves_nothing_behind(shared_cluster: Cluster) -> None:
    node, count = shared_cluster[0], 300_000
    meters = Meters(node, view=False)
    data = export(node, f"""SELECT g::bigint AS meter, timestamptz '{NOON}' AS ts, md5(g::text) AS note
                            FROM generate_series(1, {count}) g""")
    groups = "SELECT count(DISTINCT row_group_id) > 2, sum(num_values)::bigint FROM parquet_metadata({})"
    assert peers("ask_duckdb", data, groups)[1] == [(True, 3 * count)]
    file = shared_cluster.directory / "large.parquet"
    file.write_bytes(data)
    assert f"{count} saved" in shared_cluster.run("feed", meters.table, file).stdout
    piped = shared_cluster.run("feed", meters.table, input=data.decode("latin-1"), encoding="latin-1")
    assert f"{count} duplicate" in piped.stdout
    spilled = node.metric("millrace_query_spilled_bytes_total")
    assert node.http(meters.path(), gzip.compress(data, 1)).json()["duplicate"] == count
    copy_in(node, meters.table, data)
    assert node.metric("millrace_query_spilled_bytes_total") >= spilled + 2 * len(data)
    assert "cut short" in post(node, meters.table, data[:-1])["error"]["message"]
    eventually(lambda: node.metric("millrace_query_spill_bytes") == 0)
    assert node.sql(f"SELECT count(*) FROM {meters.table} WHERE note = md5(meter::text)") == [(count,)]


def test_local_times_follow_the_rules_of_any_load(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    walls = [datetime(2025, 10, 26, hour, 30) for hour in (1, 2, 2, 3)]
    data = peers("by_pyarrow", {"meter": "int64()", "ts": "timestamp('us')", "kw": "float64()"},
                 [(7, wall, number) for number, wall in enumerate(walls)])
    assert post(meters.node, meters.table, data, on_error="aside")["error"]["code"] == "22007"
    unclear = post(meters.node, meters.table, data, zone="Europe/Berlin")["error"]["message"]
    assert unclear.startswith('row 2, column "ts"') and "comes twice" in unclear
    meters.node.sql(f"ALTER TABLE {meters.table} SET (zone = 'Europe/Berlin')")
    copy_in(meters.node, meters.table, data, ", repeated_hour in_order")
    first = datetime(2025, 10, 25, 23, 30, tzinfo=timezone.utc)
    assert meters.node.sql(f"SELECT ts, kw FROM {meters.table} ORDER BY ts") == [
        (first + timedelta(hours=number), number) for number in range(4)]


def test_invalid_rows_and_nested_fields(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    node, table = meters.node, meters.table
    data = peers("by_pyarrow", {"tags": "map_(string(), int8())", "meter": "int64()", "ts": INSTANT,
                                "kw": "float64()"},
                 [({"a": 1}, 1, NOON, 1.5), ({}, 2, NOON, 1e6), (None, None, NOON, 1), (None, 4, NOON, None)])
    refusal = post(node, table, data, on_error="aside")["error"]
    assert refusal["code"] == "0A000" and '"tags" is nested' in refusal["message"]
    with pytest.raises(psycopg.errors.NumericValueOutOfRange, match='row 2, column "kw"'):
        copy_in(node, f"{table} (ts, kw, meter)", data)
    reply = post(node, table, data, on_error="aside", ignore="tags")
    assert (reply["saved"], [aside["row"] for aside in reply["aside"]]) == (2, [2, 3])
    assert sorted(node.sql(f"SELECT aside_raw FROM {table}_aside")) == [
        ('{"meter":2,"ts":"2026-02-02T12:00:00Z","kw":1000000}',),
        ('{"meter":null,"ts":"2026-02-02T12:00:00Z","kw":1}',)]

    node.sql("CREATE TABLE tariffs (name text PRIMARY KEY, rate float8 DEFAULT 2, since date)")
    copy_in(node, "tariffs", peers("by_duckdb", {"name": "string()"}, [("day",)]))
    assert node.sql("SELECT * FROM tariffs") == [("day", 2, None)]


def test_files_that_were_joined_are_refused(shared_cluster: Cluster) -> None:
    """As by `cat *.parquet`. The last one's footer fits the first one's pages."""
    meters = Meters(shared_cluster[0], view=False)
    types = {"meter": "int64()", "ts": INSTANT, "note": "string()"}
    for writer in "by_pyarrow", "by_duckdb", "by_polars":
        first, second, empty = (peers(writer, types, rows) for rows in ([(1, NOON, "")], [(2, NOON, "")], []))
        for data in (first + second, first + empty, first[:-20] + second,
                     gzip.compress(first) + gzip.compress(second)):
            assert "joined together" in str(post(meters.node, meters.table, data)), writer
    assert meters.count() == 0
    # In the file, this text is followed by the length of the next, which a page's header also begins with.
    alike = [(number, NOON, "x" * 17 + "PAR1") for number in range(100)]
    data = peers("by_pyarrow", dict(reversed(types.items())), [row[::-1] for row in alike],
                 compression="none", use_dictionary=False, write_page_index=True)
    assert post(meters.node, meters.table, data)["saved"] == len(alike)


def test_an_erasure_finds_an_invalid_row_whose_text_is_cut(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    data = peers("by_pyarrow", {"note": "string()", "meter": "string()", "ts": INSTANT},
                 [("x" * 9_000_000, meter, NOON) for meter in ("4711", "9")])
    assert len(post(meters.node, meters.table, data, on_error="aside")["aside"]) == 2
    meters.node.sql(f"""CALL erase('{meters.table}', '{{"meter": 4711}}')""")
    assert meters.aside("left(aside_raw, 12)") == [('{"meter":"9"',)]


def test_a_file_that_is_named_parquet_is_not_taken_for_csv(shared_cluster: Cluster, tmp_path: Path) -> None:
    meters = Meters(shared_cluster[0], view=False)
    (tmp_path / "day.parquet").touch()
    loaded = shared_cluster.run("feed", meters.table, str(tmp_path / "day.parquet"), check=False)
    assert loaded.returncode == 1 and "not Parquet: it is empty" in loaded.stderr
    meters.node.sql("CREATE TABLE sites (id int)")
    assert "is loaded with COPY" in shared_cluster.run("feed", "sites", "-", check=False).stderr


def test_what_is_refused(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0])
    for statement, code in [
            ("COPY (SELECT 1 AS a, 2 AS a) TO STDOUT (FORMAT parquet)", "42701"),
            ("COPY (SELECT 1) TO STDOUT (FORMAT parquet, HEADER)", "0A000")]:
        assert meters.node.http("/v1/sql", statement).json()["error"]["code"] == code, statement
    failed = meters.node.http("/v1/sql", "SELECT 1 / (g - 5) FROM generate_series(1, 9) g",
                              {"Accept": MEDIA_TYPE})
    assert (failed.status, failed.json()["error"]["code"]) == (400, "22012")
    assert "error" not in post(meters.node, meters.table, b"", feed="north", progress="now")
    assert "not Parquet" in post(meters.node, meters.table, b"meter,ts\n")["error"]["message"]

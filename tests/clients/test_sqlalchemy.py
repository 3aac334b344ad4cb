"""SQLAlchemy and pandas. These tests serve for SQLAlchemy 1.4 and 2, whose queries of the catalog differ."""

from collections.abc import Iterator
from datetime import datetime, timezone
from decimal import Decimal
from typing import Any

import pandas
import psycopg
import pytest
import sqlalchemy

from harness.cluster import ROOT, Cluster

DRIVERS = ["psycopg2"] if sqlalchemy.__version__.startswith("1.") else ["psycopg2", "psycopg"]
METER = "Meter, id"
TEN = datetime(2026, 1, 5, 10, tzinfo=timezone.utc)


@pytest.fixture(scope="module")
def filled(shared_cluster: Cluster) -> Cluster:
    shared_cluster[0].sql(f"""
        CREATE TABLE readings (ts timestamptz, "{METER}" bigint, kw numeric(9,3) NOT NULL, extra jsonb,
                               PRIMARY KEY ("{METER}", ts)) WITH (event_time = 'ts', partitions = 2);
        CREATE TABLE kinds (a boolean, b smallint, c int, d real, e double precision, f text, g uuid,
                            h timestamp, i date, j interval, k numeric, l time, m bytea);
        CREATE MATERIALIZED VIEW hourly AS
            SELECT window_start, sum(kw) AS kw FROM TUMBLE(readings, ts, INTERVAL '1 hour') GROUP BY 1;
        INSERT INTO readings SELECT '2026-01-05 10:00Z', g, g / 2.0, '{{"a": 1}}'
            FROM generate_series(1, 100) g""")
    return shared_cluster


@pytest.fixture(params=DRIVERS)
def engine(filled: Cluster, request: Any) -> Iterator[Any]:
    made = sqlalchemy.create_engine(f"postgresql+{request.param}://millrace@{filled[1].sql_address}/millrace")
    yield made
    made.dispose()


def test_reflection_finds_tables_views_types_and_keys(engine: Any) -> None:
    inspector = sqlalchemy.inspect(engine)
    assert "public" in inspector.get_schema_names()
    assert sorted(inspector.get_table_names()) == ["kinds", "readings", "readings_aside"]
    assert inspector.has_table("kinds", "public") and not inspector.has_table("nothing")
    assert "TUMBLE" in inspector.get_view_definition("hourly")

    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine, views=True)
    readings, kinds = metadata.tables["readings"], metadata.tables["kinds"]
    assert [column.name for column in readings.primary_key] == [METER, "ts"]
    assert [(column.type.compile(engine.dialect), column.nullable) for column in readings.columns] == [
        ("TIMESTAMP WITH TIME ZONE", False), ("BIGINT", False), ("NUMERIC(9, 3)", False), ("JSONB", True)]
    assert [column.type.compile(engine.dialect) for column in kinds.columns] == [
        "BOOLEAN", "SMALLINT", "INTEGER", "REAL", "DOUBLE PRECISION", "TEXT", "UUID",
        "TIMESTAMP WITHOUT TIME ZONE", "DATE", "INTERVAL", "NUMERIC", "TIME WITHOUT TIME ZONE", "BYTEA"]
    assert not kinds.primary_key and not readings.indexes and not readings.foreign_keys

    with engine.connect() as connection:
        chosen = readings.select().where(readings.c.ts >= TEN).order_by(readings.c.kw.desc()).limit(1)
        assert connection.execute(chosen).fetchall() == [(TEN, 100, Decimal(50), {"a": 1})]
        hourly = metadata.tables["hourly"].select()
        assert connection.execute(hourly).fetchall() == [(TEN, 2525, "provisional")]


def test_the_queries_of_sqlalchemy_2_are_answered(filled: Cluster) -> None:
    """Debian has only 1.4, so these are replayed."""
    lines = (ROOT / "tests/clients/sqlalchemy_2.sql").read_text().splitlines()
    answers = [filled[0].sql(line) for line in lines if not line.startswith("--")]
    assert [("hourly",)] in answers
    assert any([row[:2] for row in rows] == [("ts", "timestamp with time zone"), (METER, "bigint"),
                                             ("kw", "numeric(9,3)"), ("extra", "jsonb")] for rows in answers)
    assert any([row[1:3] for row in rows] == [([METER, "ts"], "readings_pkey")] for rows in answers)


def test_pandas_reads_tables_and_queries(engine: Any) -> None:
    frame = pandas.read_sql_table("readings", engine)
    assert (len(frame), frame.kw.sum(), frame.ts.max()) == (100, 2525, TEN)
    assert pandas.read_sql_table("hourly", engine).kw.tolist() == [2525]
    query = sqlalchemy.text("SELECT kw FROM readings WHERE kw > :least")
    with engine.connect().execution_options(stream_results=True) as connection:
        chunks = pandas.read_sql_query(query, connection, params={"least": 10}, chunksize=30)
        assert [len(chunk) for chunk in chunks] == [30, 30, 20]


def test_pandas_replaces_a_reference_table_in_one_transaction(engine: Any) -> None:
    frame = pandas.DataFrame({"meter": [1, 2], "district": ["north", None], "share": [0.5, 1.5]})
    frame.to_sql("topo", engine, index=False)
    with pytest.raises(ZeroDivisionError), engine.begin() as connection:
        frame.head(1).to_sql("topo", connection, index=False, if_exists="replace")
        assert len(pandas.read_sql_table("topo", connection)) == 1
        raise ZeroDivisionError
    pandas.testing.assert_frame_equal(pandas.read_sql_table("topo", engine), frame)
    sqlalchemy.Table("topo", sqlalchemy.MetaData(), autoload_with=engine).drop(engine)


def test_defaults_and_lengths_are_applied_and_reflected(engine: Any, filled: Cluster) -> None:
    table = sqlalchemy.Table("versions", sqlalchemy.MetaData(),
                             sqlalchemy.Column("version_num", sqlalchemy.String(4), nullable=False),
                             sqlalchemy.Column("state", sqlalchemy.Text, server_default="new"),
                             sqlalchemy.PrimaryKeyConstraint("version_num", name="versions_pkc"))
    table.create(engine)
    number, state = sqlalchemy.inspect(engine).get_columns("versions")
    assert (number["type"].length, number["default"], state["default"]) == (4, None, "'new'")
    with filled[0].connect() as connection, connection.cursor() as cursor:
        cursor.executemany("INSERT INTO versions VALUES (%s)", [("a",), ("b",), ("c",)])
        cursor.executemany("INSERT INTO versions VALUES (%s, DEFAULT)", [("d",), ("e",)])
        cursor.execute("INSERT INTO versions VALUES (%s) RETURNING versions.state", ["g"])
        assert (cursor.fetchall(), cursor.statusmessage) == ([("new",)], "INSERT 0 1")
        with cursor.copy("COPY versions (version_num) FROM STDIN") as copy:
            copy.write_row(("f",))
    with (pytest.raises(psycopg.errors.StringDataRightTruncation), filled[0].connect() as connection,
          connection.cursor().copy("COPY versions FROM STDIN") as copy):
        copy.write_row(("too long", "new"))
    assert filled[2].sql("SELECT state, string_agg(version_num, '') FROM versions GROUP BY 1") == [
        ("new", "abcdefg")]
    table.drop(engine)

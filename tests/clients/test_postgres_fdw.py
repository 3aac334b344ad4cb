"""PostgreSQL reads Millrace through postgres_fdw."""

import psycopg
import pytest

from harness.cluster import Cluster
from harness.meters import Meters, StrictMeters, at, reading
from harness.postgres import running_postgres


def test_a_schema_is_imported_and_read(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0])
    meters.save(*(reading(meter, 1, meter) for meter in range(1, 251)), feed="north", progress=at(10))
    with running_postgres() as dsn, psycopg.connect(dsn, autocommit=True) as postgres:
        postgres.execute(f"""
            CREATE EXTENSION postgres_fdw;
            CREATE SERVER millrace FOREIGN DATA WRAPPER postgres_fdw
              OPTIONS (host '127.0.0.1', port '{meters.node.sql_port}', dbname 'millrace');
            CREATE USER MAPPING FOR oracle SERVER millrace;
            IMPORT FOREIGN SCHEMA public FROM SERVER millrace INTO public""")
        for query, rows in {
            f"""SELECT format_type(atttypid, atttypmod), attnotnull FROM pg_attribute
                WHERE attrelid = '{meters.table}'::regclass AND attnum IN (1, 3) ORDER BY attnum""":
                [("bigint", True), ("numeric(9,3)", False)],
            f"SELECT meter FROM {meters.table} ORDER BY 1": [(meter,) for meter in range(1, 251)],
            f"SELECT sum(kw) FROM {meters.table} WHERE ts > '{at(0)}' AND meter IN (1, 2)": [(3,)],
            f"SELECT meter FROM {meters.table} WHERE kw > 248.5 ORDER BY kw LIMIT 1": [(249,)],
            f"SELECT meter FROM {meters.table} WHERE note LIKE 'a%' OR meter = (SELECT 5::bigint)": [(5,)],
            f"""SELECT v.kw, window_status FROM {meters.view} v JOIN {meters.table} r USING (meter)
                WHERE r.kw = 7""": [(7, "final")],
        }.items():
            assert postgres.execute(query).fetchall() == rows
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="writing"):
            postgres.execute(f"INSERT INTO {meters.table} VALUES (1, '{at(11)}')")


def test_repeatable_read_allows_one_read_and_no_write(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0])
    read, write = f"SELECT count(*) FROM {meters.table}", f"INSERT INTO {meters.table} VALUES (1, '{at(1)}')"
    with meters.node.connect() as connection:
        for refused in (read, f"RESET ALL; {read}", f"SELECT * FROM {meters.view}", write,
                        f"SELECT * FROM {meters.table}_aside", "CREATE TABLE made (a int PRIMARY KEY)"):
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            assert connection.execute(read, prepare=True).fetchall() == [(0,)]
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="under REPEATABLE READ"):
                connection.execute(refused)
            connection.execute("ROLLBACK")
        connection.execute(f"BEGIN; {read}; {read}; {write}; COMMIT")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="whole session"):
            connection.execute("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ")


def test_a_search_path_of_pg_catalog_alone_needs_whole_names(shared_cluster: Cluster) -> None:
    table = Meters(shared_cluster[0], view=False).table
    with shared_cluster[0].connect() as connection:
        connection.execute(f"CREATE VIEW counted AS SELECT count(*) FROM {table}")
        connection.execute("SET search_path = pg_catalog")
        assert connection.execute("SELECT *, current_schema FROM public.counted").fetchall() == [
            (0, "pg_catalog")]
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute(f"SELECT * FROM {table}")
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("DROP VIEW counted")

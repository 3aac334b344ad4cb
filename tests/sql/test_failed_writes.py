"""An error says what its statement or transaction has done to records, and invites only a harmless retry."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from random import Random

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.meters import Meters, at
from harness.postgres import Connection, ask

OPEN = ", allowed_lateness = 'forever'"
NEW = f"SELECT i, '{at(10)}', {{one}} FROM generate_series(1, 30) AS new(i)"
ADDING = "ON CONFLICT (meter, ts) DO UPDATE SET kw = r.kw + excluded.kw"
# {one} is an expression of i, the meter's number.
WRITES = [f"INSERT INTO {{r}} {NEW} WHERE i > 20 OR i = 7",
          f"INSERT INTO {{r}} {NEW} ON CONFLICT DO NOTHING",
          f"INSERT INTO {{r}} AS r {NEW} {ADDING}",
          f"INSERT INTO {{r}} AS r {NEW} UNION ALL SELECT 99, timestamptz '{at(1)}', 1 {ADDING}",
          "INSERT INTO {r} SELECT i, ts + interval '1 second', {one} FROM {r} AS r(i)",
          "UPDATE {r} SET kw = kw * 10 * {one} FROM generate_series(0, 20) AS chosen(i) WHERE i = meter",
          "DELETE FROM {r} USING generate_series(0, 9) AS chosen(i) WHERE i = meter AND {one} = 1",
          "DELETE FROM {r} WHERE meter < (SELECT avg(i * {one}) FROM {r} AS r(i))"]
FAILURES = ["expression", "closed time", "later error", "conflict", "repeated key"]
SETTINGS = ["alone", "text", "batch", "block"]


def sent(connection: Connection, statements: list[str], setting: str) -> str | None:
    """Gives the first error's code."""
    if setting != "batch":
        texts = ["; ".join(statements)] if setting == "text" else statements
        return next(filter(None, (ask(connection, text).error for text in texts)), None)
    try:
        with connection.pipeline():
            for statement in statements:
                connection.execute(statement.encode(), prepare=False)
    except psycopg.Error as error:
        return error.sqlstate
    return None


@pytest.mark.parametrize("seed", range(len(WRITES)))
def test_a_client_that_does_as_errors_say_runs_a_write_once(shared_cluster: Cluster, seed: int) -> None:
    """It removes the cause and starts again, unless it is told that records stay changed."""
    node, rng, codes = shared_cluster[0], Random(seed), Counter[str | None]()
    rows = ", ".join(f"({i}, '{at(10 if i else 1)}', {1 if i == 7 else rng.randrange(99)})"
                     for i in range(21))

    def filled() -> str:
        table = Meters(node, OPEN, view=False, partitions=rng.randint(1, 3)).table
        node.sql(f"INSERT INTO {table} VALUES {rows}; CREATE TABLE {table}_log (n int PRIMARY KEY)")
        node.sql(f"INSERT INTO {table}_log VALUES (0)")
        return table

    table = filled()
    before = node.sql(f"TABLE {table} ORDER BY 1, 2")
    node.sql(WRITES[seed].format(r=table, one=1))
    once = node.sql(f"TABLE {table} ORDER BY 1, 2")
    for failure, setting in product(FAILURES, SETTINGS):
        at_commit = failure in ("conflict", "repeated key")
        if (at_commit and setting != "block") or (failure, setting) == ("later error", "alone"):
            continue
        node.sql(f"DROP TABLE {table}, {table}_log")
        table = filled()
        one = "(i - 7) / (i - 7)" if failure == "expression" else 1
        statements = ["BEGIN"] * (setting == "block") + [WRITES[seed].format(r=table, one=one)]
        statements += {"later error": ["SELECT 1 / 0"], "conflict": [f"UPDATE {table}_log SET n = 2"],
                       "repeated key": [f"INSERT INTO {table}_log VALUES (1)"]}.get(failure, [])
        if failure == "closed time":
            node.sql(f"ALTER TABLE {table} SET (frozen_before = '{at(5)}')")
        with node.connect() as client:
            code = sent(client, statements, setting)
            if at_commit:
                node.sql(f"INSERT INTO {table}_log VALUES (1)")
            if setting == "block":
                code = ask(client, "ROLLBACK" if code else "COMMIT").error or code
        codes[code] += 1
        if failure == "expression" or code == "55000":
            assert code in ("22012", "55000") and node.sql(f"TABLE {table} ORDER BY 1, 2") == before
        if code in ("40003", "0A000"):
            assert node.sql(f"TABLE {table} ORDER BY 1, 2") != before, (failure, setting)
            continue
        if code:
            node.sql(f"ALTER TABLE {table} RESET (frozen_before)")
            node.sql(WRITES[seed].format(r=table, one=1))
        assert node.sql(f"TABLE {table} ORDER BY 1, 2") == once, (failure, setting, code)
    assert codes["22012"] >= 4 and codes["0A000"] and (codes["40001"] or codes["40003"])


def test_a_failed_commit_that_moved_records_away_invites_no_retry(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    table = Meters(node, OPEN, view=False).table
    node.sql(f"INSERT INTO {table} VALUES (1, '{at(1)}', 5); CREATE TABLE {table}_sum AS SELECT 0.0 AS kw")
    with node.connect() as client:
        moving = [f"UPDATE {table}_sum SET kw = (SELECT sum(kw) FROM {table})", f"DELETE FROM {table}"]
        assert not sent(client, ["BEGIN", *moving], "block")
        node.sql(f"UPDATE {table}_sum SET kw = 1")
        assert ask(client, "COMMIT").error == "40003"
        assert ask(client, "SELEC").error == "42601"


def test_an_insert_that_ignores_conflicts_computes_all_rows_first(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], OPEN, view=False)
    with pytest.raises(psycopg.errors.DivisionByZero):
        meters.node.sql(f"""INSERT INTO {meters.table} SELECT i, '{at(1)}', 1 / (200000 - i)
                            FROM generate_series(1, 200000) i ON CONFLICT DO NOTHING""")
    assert meters.count() == 0


def test_records_beyond_a_lowered_max_ahead_can_be_changed(shared_cluster: Cluster) -> None:
    table = Meters(shared_cluster[0], OPEN + ", max_ahead = '2 days'", view=False).table
    tomorrow = at(86400)
    with shared_cluster[0].connect() as client:
        assert not sent(client, [f"INSERT INTO {table} VALUES (1, '{at(1)}', 1), (1, '{tomorrow}', 1)",
                                 f"ALTER TABLE {table} RESET (max_ahead)"], "alone")
        assert ask(client, f"UPDATE {table} SET kw = kw * 10").message == "UPDATE 2"
        upsert = f"INSERT INTO {table} AS r VALUES (1, '{at(1)}', 1), (2, '{tomorrow}', 1) {ADDING}"
        assert ask(client, upsert).error == "23514"
        assert ask(client, f"DELETE FROM {table} WHERE kw = 10").message == "DELETE 2"
        client.execute("SET millrace.on_error = aside")
        assert ask(client, upsert).message == "INSERT 0 1"


@pytest.mark.slow
def test_a_saved_window_that_has_lost_records_refuses_an_update_whole(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    meters = Meters(node, OPEN, view=False, partitions=1)
    table = meters.table
    node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} WITH (retention = '1 year') AS
                 {meters.select("TUMBLE({table}, ts, '1 day')")}""")
    noon = "date_trunc('day', now()) - interval '36 hours'"
    node.sql(f"""INSERT INTO {table} SELECT 1, t, 1
                 FROM generate_series({noon} - interval '30 hours', now(), '1 hour') t""")
    stored = meters.count()
    [(hours,)] = node.sql(f"SELECT (extract(epoch FROM now() - ({noon})) / 3600)::int")
    node.sql(f"CALL seal('{table}', now()); ALTER TABLE {table} SET (retention = '{hours} hours')")
    eventually(lambda: meters.count() < stored)
    node.sql(f"ALTER TABLE {table} SET (retention = '30 days')")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        node.sql(f"UPDATE {table} SET kw = kw * 10")
    assert node.sql(f"SELECT max(kw) FROM {table}") == [(1,)]


def test_a_copy_within_a_table_that_stops_half_way_invites_no_retry(shared_cluster: Cluster) -> None:
    meters, rows = Meters(shared_cluster[0], OPEN, view=False, partitions=1), 1_000_000
    table = meters.table
    with meters.node.connect() as client, meters.node.connect() as other, ThreadPoolExecutor(1) as pool:
        def copy_amid_a_rename() -> str | None:
            client.execute(f"ALTER TABLE IF EXISTS {table}_old RENAME TO {table}".encode())
            [(last,)] = ask(other, f"SELECT max(ts) FROM {table} WHERE meter = 1").rows
            copying = pool.submit(ask, client, f"""INSERT INTO {table} SELECT meter, ts + interval '1 s'
                                                   FROM {table} WHERE ts >= '{last}'""")
            a_copy = f"SELECT FROM {table} WHERE ts > '{last}' LIMIT 1"
            while not copying.done() and not ask(other, a_copy).rows:
                pass
            other.execute(f"ALTER TABLE {table} RENAME TO {table}_old".encode())
            return copying.result().error

        client.execute(f"INSERT INTO {table} SELECT i, '{at(1)}' FROM generate_series(1, {rows}) i".encode())
        assert eventually(copy_amid_a_rename) == "40003"


def test_a_record_that_is_too_large_to_edit_refuses_an_update_whole(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], OPEN, view=False)
    meters.node.sql(f"INSERT INTO {meters.table} SELECT i, '{at(1)}', 1 FROM generate_series(1, 9) i")
    huge = " || ".join(["repeat('x', (meter / 9)::int * 12000000)"] * 3)
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        meters.node.sql(f"UPDATE {meters.table} SET kw = 2, note = {huge}")
    assert meters.node.sql(f"SELECT max(kw) FROM {meters.table}") == [(1,)]

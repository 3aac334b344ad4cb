"""Limits that a user cannot lift, and the log that says who cost what."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import asyncpg
import psycopg
import pytest
from psycopg import errors, pq

from harness.cluster import Cluster, eventually
from harness.logins import basic
from harness.meters import at
from harness.staff import Staff, windows

ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000)"
TIME = "millrace.max_statement_time"


def at_limit(staff: Staff) -> int:
    lines = staff.cluster[0].http("/metrics", headers=basic("root", "root")).body.decode().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("millrace_queries_at_limit "))


def test_the_strictest_limit_holds_and_its_user_cannot_lift_it(cluster: Cluster) -> None:
    staff = Staff(cluster)
    with staff.connect("ann", 1) as ann:
        staff.run(f"""CREATE ROLE staff; CREATE ROLE analysts IN ROLE staff USER ann; GRANT read TO ann;
                      ALTER ROLE staff SET {TIME} = '1s'; ALTER ROLE analysts SET {TIME} = '1h';
                      ALTER USER ann SET {TIME} = '2min'""")
        for lifting in [f"SET {TIME} = 0", f"SELECT set_config('{TIME}', '0', false)",
                        f"ALTER USER ann SET {TIME} = 0", f"ALTER USER ann RESET {TIME}",
                        "ALTER USER ann SET millrace.max_queries = 9"]:
            with pytest.raises(errors.InsufficientPrivilege):
                ann.execute(lifting.encode())
        with pytest.raises(psycopg.OperationalError, match="permission denied"):
            cluster[0].connect(user="ann", password="ann", options=f"-c {TIME}=0")
        ann.execute("ALTER USER ann RESET ALL; SET statement_timeout = 0; RESET ALL")
        assert ann.execute(f"SHOW {TIME}".encode()).fetchall() == [("1s",)]
        with pytest.raises(errors.QueryCanceled):
            ann.execute(ENDLESS)
        assert cluster[2].http("/v1/sql", ENDLESS, basic("ann", "ann")).json()["error"]["code"] == "57014"

        # A subscription may wait for as long as it likes, but not work.
        subscription = f"subscribe('total', 'final', since => '{at(0)}')"
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(staff.run, f"SELECT value FROM {subscription} LIMIT 1", "ann")
            time.sleep(1.5)
            staff.run(f"INSERT INTO readings VALUES (1, '{at(0)}', 5); CALL seal('readings', '{at(60)}')")
            assert waiting.result() == [(5,)]
        assert staff.refusal(f"SELECT ({ENDLESS}) FROM {subscription}", "ann") == "57014"

        staff.run("REVOKE analysts FROM ann")
        assert ann.execute(f"SHOW {TIME}".encode()).fetchall() == [("2min",)]


def test_the_time_limit_holds_for_all_batches_and_fetches_together(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run(f"""GRANT read TO ann; ALTER USER ann SET {TIME} = '1s';
                  INSERT INTO readings VALUES (1, '{at(0)}', 5); CALL seal('readings', '{at(60)}')""")
    trickle = "SELECT n FROM generate_series(1, 1000000000000) n WHERE md5(n::text) < '001'"
    with staff.connect("ann") as ann:
        ann.execute("SET statement_timeout = '15s'")
        first = f"SELECT value FROM subscribe('total', 'final', since => '{at(0)}') LIMIT 1"
        began = time.monotonic()
        with pytest.raises(errors.QueryCanceled):
            ann.execute(f"{trickle} AND n > ({first})".encode())
        assert time.monotonic() - began < 15

        # The time between fetches does not count.
        ann.execute(f"""DECLARE idle CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 20000);
                        FETCH 1 FROM idle; DECLARE busy CURSOR WITH HOLD FOR {trickle}""".encode())
        began = time.monotonic()
        with pytest.raises(errors.QueryCanceled):
            while time.monotonic() - began < 15:
                ann.execute("FETCH 1 FROM busy")
        assert ann.execute("FETCH ALL FROM idle").rowcount == 19999


@pytest.mark.parametrize("statement", [ENDLESS, "FETCH 1 FROM c"])
def test_a_node_that_was_paused_goes_by_the_new_limit(cluster: Cluster, statement: str) -> None:
    staff = Staff(cluster)
    for paused in 1, 2:
        with staff.connect("ann", paused) as ann:
            ann.execute(f"SET statement_timeout = '20s'; DECLARE c CURSOR WITH HOLD FOR {ENDLESS}".encode())
            cluster[paused].pause()
            eventually(lambda: staff.refusal(f"ALTER USER ann SET {TIME} = '200ms'") is None)
            ann.pgconn.send_query(statement.encode())
            began = time.monotonic()
            cluster[paused].resume()
            result = ann.pgconn.get_result()
            assert result and result.error_field(pq.DiagnosticField.SQLSTATE) == b"57014"
            assert time.monotonic() - began < 20
            assert ann.pgconn.get_result() is None
        eventually(lambda: staff.refusal(f"ALTER USER ann RESET {TIME}") is None)


def test_a_suspended_portal_goes_on_by_the_new_limit(cluster: Cluster) -> None:
    staff = Staff(cluster)

    async def fetch_twice() -> float:
        ann = await asyncpg.connect(host="127.0.0.1", port=cluster[1].sql_port, database="millrace",
                                    user="ann", password="ann")
        await ann.execute("SET statement_timeout = '20s'")
        async with ann.transaction():
            portal = await ann.cursor("SELECT n FROM generate_series(1, 1000000000000) n WHERE n / 9 = 0")
            await portal.fetch(1)
            staff.run(f"ALTER USER ann SET {TIME} = '200ms'")
            began = time.monotonic()
            with pytest.raises(asyncpg.QueryCanceledError):
                await portal.fetch(100)
        await ann.close()
        return time.monotonic() - began

    assert asyncio.run(fetch_twice()) < 20


@pytest.mark.parametrize("query", [
    """SELECT name FROM subscribe('by_meter', 'final', since => '{since}') s
       LEFT JOIN AS_OF(places, s.window_start) p ON p.meter = s.value LIMIT 2""",
    """SELECT max(n) FROM (SELECT value FROM subscribe('by_meter', 'final', since => '{since}') LIMIT 2) s,
       generate_series(1, 3) n"""], ids=["with a dimension", "inside a query"])
def test_a_subscription_holds_no_place_while_it_waits(cluster: Cluster, query: str) -> None:
    staff = Staff(cluster)
    staff.run(f"""GRANT read TO ann; ALTER USER ann SET millrace.max_queries = 1;
                  CREATE MATERIALIZED VIEW by_meter AS {windows(value="max(meter)")}""")
    staff.run(f"INSERT INTO readings VALUES (1, '{at(0)}', 5); CALL seal('readings', '{at(60)}')")
    with staff.connect("ann") as first, ThreadPoolExecutor() as pool:
        waiting = pool.submit(first.execute, query.format(since=at(0)).encode())
        try:
            eventually(lambda: staff.run("""SELECT 1 FROM pg_stat_activity
                                            WHERE usename = 'ann' AND state = 'active'"""))
            assert staff.refusal("SET statement_timeout = '15s'; SELECT 1", "ann") is None
        finally:
            staff.run(f"INSERT INTO readings VALUES (1, '{at(60)}', 5); CALL seal('readings', '{at(120)}')")
        assert waiting.result().fetchall() in ([(None,)] * 2, [(3,)])


def test_a_query_that_names_a_subscription_holds_a_place(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("GRANT read TO ann; ALTER USER ann SET millrace.max_queries = 1")
    query = f"WITH unused AS (SELECT * FROM subscribe('total') LIMIT 1) {ENDLESS}"
    with staff.connect("ann") as first, ThreadPoolExecutor() as pool:
        pool.submit(first.execute, query.encode())
        eventually(lambda: staff.run("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'WITH unused%'"))
        try:
            eventually(lambda: staff.refusal("SET statement_timeout = 300; SELECT 1", "ann") == "57014", 10)
        finally:
            first.cancel()


def test_a_query_has_no_more_memory_than_its_limit(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("ALTER USER ann SET millrace.max_query_memory = '2MB'")
    query = """SET millrace.query_memory = '1GB';
               SELECT length(string_agg(n || 'abcdefghij', ',')) FROM generate_series(1, 500000) n"""
    assert (staff.refusal(query, "ann"), staff.refusal(query, "bob")) == ("53200", None)


def test_queries_beyond_the_limit_wait(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("ALTER USER ann SET millrace.max_queries = 1")
    with staff.connect("ann") as first, staff.connect("ann") as idle, ThreadPoolExecutor() as pool:
        # Neither an idle cursor nor a statement's own second query waits for the other.
        idle.execute("""DECLARE c CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 10000000);
                        FETCH 1 FROM c; SELECT 1; FETCH 1 FROM c""")
        endless = pool.submit(first.execute, ENDLESS)
        eventually(lambda: staff.run(f"SELECT 1 FROM pg_stat_activity WHERE query = '{ENDLESS}'"))

        def is_waiting() -> bool:
            seconds.append(pool.submit(cluster[0].http, "/v1/sql", "SELECT 2", basic("ann", "ann")))
            return at_limit(staff) > 0

        seconds: list[Any] = []
        eventually(is_waiting)
        assert staff.run("SELECT 3", "bob") == staff.run("SELECT 3", "ann", 1) == [(3,)]
        assert at_limit(staff) > 0
        first.cancel()
        assert isinstance(endless.exception(), errors.QueryCanceled)
        assert all(each.result().json()["rows"] == [[2]] for each in seconds)


def test_the_log_has_each_statement_of_every_node_without_constants(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("GRANT read, write TO ann")
    values = ", ".join(f"({meter}, '{at(0)}', 4711)" for meter in range(500))
    staff.run(f"INSERT INTO readings VALUES {values}", "ann")
    query = "SELECT sum(kw) /* hush */ FROM readings\n  WHERE kw::text <> E'hu\\'sh' AND kw > 1.5"
    for node in range(3):
        staff.run(query, "ann", node)
    cluster[1].http("/v1/sql", "SELECT $x$hush$x$::int", basic("ann", "ann"))
    with staff.connect("ann") as ann:
        ann.execute("SELECT %s::text, 'hush', 1 IS NOT NULL", ["hush"])
        with pytest.raises(errors.UndefinedTable):
            ann.execute("SELECT * FROM nowhere WHERE name = %s", ["hush"])
        ann.execute("ALTER USER ann PASSWORD 'ann'")
        ann.execute("SET application_name = hush")
    assert staff.refusal("SELEC 'hush'", "ann") == "42601"
    staff.run("SELECT 1", "bob")

    total = ("SELECT sum(kw) FROM readings WHERE kw::text <> $1 AND kw > $2", 500, None)
    logged = "SELECT query, rows_read, error_code FROM millrace.query_log ORDER BY started_at"
    assert staff.run(logged, "ann") == [
        ("INSERT INTO readings VALUES ...", 0, None), total, total, total,
        ("SELECT $1::int", 0, "22P02"), ("SELECT $1::text, $2, $3 IS NOT NULL", 0, None),
        ("SELECT * FROM nowhere WHERE name = $1", 0, "42P01"), ("ALTER USER ...", 0, None),
        ("SET application_name = $1", 0, None), (None, 0, "42601")]
    everybody = "SELECT count(DISTINCT user_name), count(DISTINCT node) FROM millrace.query_log"
    assert staff.run(everybody) == [(3, 3)]
    staff.run("DROP USER bob; CREATE USER bob PASSWORD 'bob'")
    assert staff.run("TABLE millrace.query_log", "bob") == []


def test_a_commit_that_fails_at_sync_is_its_last_statements_failure(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("CREATE TABLE once (n int PRIMARY KEY); GRANT ALL ON once TO ann")
    with closing(staff.connect("ann")) as session:
        ann = session.pgconn
        ann.nonblocking = 0
        ann.enter_pipeline_mode()
        ann.send_query_params(b"INSERT INTO once VALUES (1)", None)
        ann.send_flush_request()
        ann.flush()
        inserted = ann.get_result()
        assert inserted and inserted.command_tuples == 1 and ann.get_result() is None
        staff.run("INSERT INTO once VALUES (1)")
        ann.pipeline_sync()
        failure = ann.get_result()
        code = failure and failure.error_field(pq.DiagnosticField.SQLSTATE)
        assert code
    logged = staff.run("SELECT left(query, 6), error_code FROM millrace.query_log", "ann")
    assert logged == [("INSERT", code.decode())]


def test_a_cancelled_query_shows_what_it_cost_on_another_node(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run(f"INSERT INTO readings SELECT n, '{at(0)}', n FROM generate_series(1, 20000) n")
    dear = "SELECT count(*) FROM readings WHERE md5(repeat(kw::text, 100000)) = 'a'"
    for node in range(3):
        assert staff.refusal(f"SET statement_timeout = '1s'; {dear}", node=node) == "57014"
    costs = """SELECT count(*) FROM millrace.query_log
               WHERE error_code = '57014' AND seconds >= 1 AND cpu_seconds > 0.01 AND rows_read > 0"""
    eventually(lambda: staff.run(costs) == [(3,)], 10)

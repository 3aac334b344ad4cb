"""A node that has missed a change to the catalog saves nothing by what it knew before."""

import json
import re
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, Node, Response, eventually
from harness.meters import Meters, reading
from harness.logins import basic

PATH = "/v1/tables/t/records"
OPEN = """CREATE TABLE t (id int, ts timestamptz, extra jsonb, PRIMARY KEY (id, ts))
          WITH (event_time = 'ts', open_column = 'extra', partitions = 6)"""
CLOSED = """CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
            WITH (event_time = 'ts', partitions = 6)"""


def row(key: int, **fields: object) -> str:
    return json.dumps({"id": key, "ts": "2026-01-05T10:00:05Z", **fields}) + "\n"


def post_after_missing(cluster: Cluster, change: str, body: str, headers: dict[str, str] | None = None,
                       path: str = PATH, **login: Any) -> Response:
    """The request is waiting in the node's socket when it wakes."""
    cluster[2].pause()
    cluster[0].sql(change, **login)
    threading.Timer(0.3, cluster[2].resume).start()
    return cluster[2].http(path, body, headers)


def test_a_new_column_is_not_left_in_the_open_one(cluster: Cluster) -> None:
    cluster[0].sql(OPEN)
    assert post_after_missing(cluster, "ALTER TABLE t ADD COLUMN kw int", row(1, kw=7, other=1)).status == 200
    assert cluster[0].sql("SELECT kw, extra FROM t") == [(7, {"other": 1})]


@pytest.mark.parametrize("path", [PATH, PATH + "?on_error=aside"])
def test_a_new_column_is_not_refused_for_good(cluster: Cluster, path: str) -> None:
    cluster[0].sql(CLOSED)
    reply = post_after_missing(cluster, "ALTER TABLE t ADD COLUMN kw int", row(1, kw=7), path=path)
    assert reply.status in (200, 429)
    assert cluster[2].http(path, row(1, kw=7)).status == 200
    assert cluster[0].sql("SELECT kw FROM t") == [(7,)]
    assert cluster[0].sql("SELECT count(*) FROM t_aside") == [(0,)]


def test_a_table_that_was_made_anew_gets_the_write(cluster: Cluster) -> None:
    cluster[0].sql(CLOSED)
    eventually(lambda: cluster[2].http(PATH, row(0)).status == 200)
    reply = post_after_missing(cluster, f"DROP TABLE t; {CLOSED}", row(1))
    assert reply.status in (200, 429)
    assert cluster[0].sql("SELECT id FROM t") == ([(1,)] if reply.status == 200 else [])


def test_a_revoked_right_saves_nothing(cluster: Cluster) -> None:
    root = {"user": "root", "password": "pw"}
    cluster[0].sql(CLOSED)
    cluster[0].sql("CREATE USER root PASSWORD 'pw'")
    cluster[0].sql("CREATE USER ann PASSWORD 'pw'; GRANT INSERT ON t TO ann", **root)
    eventually(lambda: cluster[2].http(PATH, row(0), basic("ann", "pw")).status == 200)
    reply = post_after_missing(cluster, "REVOKE INSERT ON t FROM ann", row(1), basic("ann", "pw"), **root)
    assert reply.status == 403
    assert cluster[0].sql("SELECT id FROM t", **root) == [(0,)]


def test_statements_that_outlive_a_pause_do_not_make_each_other_stale_across_an_election(
        cluster: Cluster) -> None:
    meters = Meters(cluster[2])
    cluster.await_health()
    with cluster[2].connect() as connection:
        cluster[2].pause()
        connection.pgconn.send_query(f"""
            CREATE VIEW a AS SELECT 1; COMMIT; SELECT FROM subscribe('{meters.view}') LIMIT 1;
            CREATE VIEW b AS SELECT 2""".encode())
        time.sleep(1.5)  # A shorter pause is not noted.
        cluster[2].resume()
        eventually(lambda: cluster[1].http("/v1/sql", "TABLE a").status == 200)
        cluster[0].kill()
        meters.save(reading(1, 1))
        assert [result.error_message for result in iter(connection.pgconn.get_result, None)] == [b""] * 4
    assert cluster[1].sql("TABLE b") == [(2,)]


def test_a_running_load_follows_a_new_column(cluster: Cluster) -> None:
    cluster[0].sql(OPEN)
    with subprocess.Popen([PROGRAM, "feed", "t", "--cluster", cluster.addresses], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as feed:
        assert feed.stdin
        feed.stdin.write("id,ts,kw,other\n1,2026-01-05T10:00:05Z,5,a\n")
        feed.stdin.flush()
        eventually(lambda: cluster[0].sql("SELECT id FROM t"))
        cluster[0].sql("ALTER TABLE t ADD COLUMN kw int")
        feed.communicate("2,2026-01-05T10:00:05Z,7,b\n3,2026-01-05T10:00:05Z,8,\n")
    assert feed.returncode == 0
    assert cluster[0].sql("SELECT id, kw, extra FROM t ORDER BY id") == [
        (1, None, {"kw": "5", "other": "a"}), (2, 7, {"other": "b"}), (3, 8, None)]


def test_a_running_copy_outlasts_anothers_revoke_but_not_its_own(cluster: Cluster) -> None:
    root = {"user": "root", "password": "pw"}
    cluster[0].sql(CLOSED)
    cluster[0].sql("CREATE USER root PASSWORD 'pw'")
    for user in "ann", "bob":
        cluster[0].sql(f"CREATE USER {user} PASSWORD 'pw'; GRANT INSERT ON t TO {user}", **root)

    def copy_across(change: str, key: int) -> None:
        with (cluster[1].connect(user="ann", password="pw") as ann,
              ann.cursor().copy("COPY t FROM STDIN") as copy):
            cluster[0].sql(change, **root)
            copy.write_row((key, "2026-01-05T10:00:05Z"))

    copy_across("REVOKE INSERT ON t FROM bob", 1)
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        copy_across("REVOKE INSERT ON t FROM ann", 2)
    assert cluster[0].sql("SELECT id FROM t", **root) == [(1,)]


def test_without_the_catalog_records_are_saved_but_none_is_refused_for_good(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    keepers = cluster.nodes[:3]

    def holders() -> list[Node]:
        addresses = {address for address, in cluster[0].sql("SELECT node FROM millrace.replicas")}
        return [node for node in cluster.nodes if node.address in addresses]

    def down_to_lose_only_the_catalog() -> list[Node]:
        cluster[0].sql("DROP TABLE IF EXISTS t")
        cluster[0].sql(CLOSED.replace("partitions = 6", "partitions = 1"))
        spared = [node for node in keepers if node not in holders()]
        return spared[:2] if len(spared) >= 2 else []

    down = eventually(down_to_lose_only_the_catalog)
    node = holders()[0]
    eventually(lambda: node.http(PATH, row(0)).status == 200)
    for keeper in down:
        keeper.kill()
    time.sleep(2)
    assert node.http(PATH, row(1)).status == 200
    assert node.http(PATH, row(2, kw=7)).status == 429
    assert node.http("/v1/tables/other/records", row(3)).status == 503


@pytest.mark.slow
def test_a_change_says_so_while_a_partition_cannot_be_fenced(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    cluster[0].sql(CLOSED)
    cluster.await_health()
    down = cluster.nodes[3:5]
    for node in down:
        node.kill()
    for _ in range(2):
        with pytest.raises(psycopg.errors.CannotConnectNow, match="the change is made.*no majority"):
            cluster[0].sql("ALTER TABLE t ADD COLUMN IF NOT EXISTS kw int")
    for node in down:
        node.start()
    cluster[0].sql("ALTER TABLE t ADD COLUMN IF NOT EXISTS kw int")
    assert cluster[3].http(PATH, "".join(row(key, kw=1) for key in range(60))).status == 200
    assert cluster[0].sql("SELECT sum(kw) FROM t") == [(60,)]


VIEW = "CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) FROM TUMBLE(t, ts, '1 minute') GROUP BY 1"


@pytest.mark.slow
def test_a_removal_that_is_repeated_waits_again(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    root = {"user": "root", "password": "pw"}
    for name in "t", "u", "w", "done":
        cluster[0].sql(CLOSED.replace("TABLE t", f"TABLE {name}"))
    cluster[0].sql(f"{VIEW}; {VIEW.replace(' v ', ' x ')}")
    cluster.await_health()
    cluster[0].sql("DROP TABLE done")
    cluster[0].sql("CREATE USER root PASSWORD 'pw'")
    cluster[0].sql("CREATE USER ann PASSWORD 'pw'; GRANT INSERT ON t TO ann", **root)
    down = cluster.nodes[3:5]
    for node in down:
        node.kill()
    statements = ["DROP TABLE IF EXISTS u", f"DROP TABLE IF EXISTS w; {CLOSED.replace('TABLE t', 'TABLE w')}",
                  "DROP MATERIALIZED VIEW IF EXISTS v", "ALTER MATERIALIZED VIEW IF EXISTS x RENAME TO y",
                  "DROP USER IF EXISTS ann"]

    def waits(node: Node, statement: str) -> None:
        with pytest.raises(psycopg.errors.CannotConnectNow, match="the change is made.*no majority"):
            node.sql(statement, **root)

    with ThreadPoolExecutor(2 * len(statements)) as pool:
        list(pool.map(waits, [cluster[0]] * len(statements), statements))
        tries = [pool.submit(waits, cluster[index % 2], statement)
                 for index, statement in enumerate(statements)]
        cluster[1].sql("DROP TABLE IF EXISTS never_made, done", **root)
        for tried in tries:
            tried.result()
    for node in down:
        node.start()

    def is_done(statement: str) -> bool:
        return cluster[0].http("/v1/sql", statement, basic("root", "pw")).status == 200

    for statement in statements:
        eventually(partial(is_done, statement))


def test_a_write_by_the_old_name_does_not_reach_a_renamed_table(cluster: Cluster) -> None:
    cluster[0].sql(CLOSED)
    assert cluster[2].http(PATH, row(1)).status == 200
    reply = post_after_missing(cluster, f"ALTER TABLE t RENAME TO former; {CLOSED}", row(2))
    assert reply.status in (200, 429)
    eventually(lambda: cluster[2].http(PATH, row(2)).status == 200)
    with (pytest.raises(psycopg.errors.CannotConnectNow, match="was renamed"),
          cluster[0].connect() as connection, connection.cursor().copy("COPY former FROM STDIN") as copy):
        cluster[0].sql("ALTER TABLE former RENAME TO oldest")
        copy.write_row((3, "2026-01-05T10:00:05Z"))
    assert (cluster[0].sql("SELECT id FROM oldest"), cluster[0].sql("SELECT id FROM t")) == ([(1,)], [(2,)])


def test_an_insert_into_a_table_that_was_made_anew_can_be_repeated(cluster: Cluster) -> None:
    cluster[0].sql(CLOSED)
    with (pytest.raises(psycopg.errors.CannotConnectNow, match="made anew"),
          cluster[0].connect() as connection, connection.cursor().copy("COPY t FROM STDIN") as copy):
        cluster[0].sql(f"DROP TABLE t; {CLOSED}")
        copy.write_row((1, "2026-01-05T10:00:05Z"))


def after_a_drop_that_two_nodes_missed(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(6)
    cluster.form()
    cluster[0].sql(CLOSED)
    cluster.await_health()
    for node in cluster.nodes[3:5]:
        node.kill()
    assert "the change is made" in cluster[0].http("/v1/sql", "DROP TABLE t").body.decode()
    return cluster


@pytest.mark.slow
def test_a_drop_that_is_repeated_after_a_restart_waits_again(make_cluster: Callable[..., Cluster]) -> None:
    cluster = after_a_drop_that_two_nodes_missed(make_cluster)
    cluster[0].restart()
    eventually(lambda: cluster[0].http("/v1/sql", "SELECT * FROM t").status == 404)
    with pytest.raises(psycopg.errors.CannotConnectNow, match="the change is made"):
        cluster[0].sql("DROP TABLE IF EXISTS t")


@pytest.mark.parametrize("fate", ["return", "are removed"])
@pytest.mark.slow
def test_a_dropped_name_is_free_once_the_nodes_that_missed_the_drop(make_cluster: Callable[..., Cluster],
                                                                    fate: str) -> None:
    cluster = after_a_drop_that_two_nodes_missed(make_cluster)
    with pytest.raises(psycopg.errors.CannotConnectNow, match='earlier DROP or RENAME of "t"'):
        cluster[1].sql("CREATE TABLE t (id int)")
    assert cluster[1].http("/v1/sql", "TABLE t").status == 404

    if fate == "return":
        # Nobody repeats the drop, so the catalog's leader has to see it through.
        version = cluster[1].metric("millrace_catalog_version")
        for node in cluster.nodes[3:5]:
            node.start()
        eventually(lambda: cluster[1].metric("millrace_catalog_version") > version)
    else:
        for node in cluster.nodes[3:5]:
            cluster.run("drain", node.address, "--remove", timeout=120)
    cluster[1].sql("CREATE TABLE t (id int)")


def test_a_drop_that_a_node_has_missed_is_not_waited_for_again(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    cluster[0].sql(CLOSED)
    cluster.restart()   # So that all surely have the table.
    cluster[5].kill()
    eventually(lambda: cluster[0].http("/v1/sql", "DROP TABLE IF EXISTS t").status == 200)
    cluster[5].start()
    cluster.await_health()
    for node in cluster.nodes[3:5]:
        node.kill()
    cluster[5].sql("DROP TABLE IF EXISTS t")


def test_a_change_of_idle_advance_waits_for_the_clock(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    cluster.await_health()
    keepers, others = cluster.nodes[:3], cluster.nodes[3:]
    for _ in range(12):
        meters = Meters(keepers[0], ", idle_advance = '1 second'", partitions=1)
        held = meters.node.sql(f"SELECT node FROM millrace.replicas WHERE table_name = '{meters.table}'")
        if set(held) == {(node.address,) for node in others}:
            break
    else:
        raise AssertionError("every table is on the catalog's nodes")
    cluster.await_health()
    for node in others:
        node.kill()
    reset = f"ALTER TABLE {meters.table} RESET (idle_advance)"
    with pytest.raises(psycopg.errors.CannotConnectNow, match="the change is made.*the clock"):
        meters.node.sql(reset)
    for node in others:
        node.start()
    eventually(lambda: meters.node.http("/v1/sql", reset).status == 200)


def test_a_change_of_lateness_does_not_wait_for_nodes_that_were_given_up(cluster: Cluster) -> None:
    meters = Meters(cluster[2], view=False, partitions=1)
    cluster.restart()   # So that the survivor surely has the table.
    for node in cluster.nodes[:2]:
        node.wipe()
    cluster.recover()
    meters.node.sql(f"ALTER TABLE {meters.table} SET (lateness = '1 hour')")


def test_a_drop_does_not_wait_for_nodes_that_were_given_up(cluster: Cluster) -> None:
    cluster[2].sql(CLOSED)
    cluster.restart()   # So that the survivor surely has the table.
    for node in cluster.nodes[:2]:
        node.wipe()
    cluster.recover()
    cluster[2].sql("DROP TABLE t")
    cluster[2].sql("DROP TABLE IF EXISTS t")


def test_nor_does_the_drop_of_a_table_that_was_wholly_on_those(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(5)
    cluster.form()
    status = cluster.run("status", "--wait", 120).stdout
    survivors = [node for node in cluster.nodes if re.search(rf"{node.address} +- +up +1 ", status)][:2]
    tables = [Meters(cluster[0], view=False, partitions=1).table for _ in range(15)]
    cluster.restart()   # So that the survivors, which keep the catalog, surely have the tables.
    for node in set(cluster.nodes) - set(survivors):
        node.kill()
    cluster.recover()
    for table in tables:
        survivors[0].sql(f"DROP TABLE {table}")


def test_a_repeated_drop_of_a_user_waits_as_long_as_the_first(cluster: Cluster) -> None:
    root = {"user": "root", "password": "pw"}
    cluster[0].sql("CREATE USER root PASSWORD 'pw'; CREATE USER ann PASSWORD 'pw'")
    absent = cluster.add_node()
    eventually(lambda: absent.http("/v1/sql", "SELECT 1", basic("ann", "pw")).status == 200)
    absent.pause()
    with ThreadPoolExecutor(1) as pool:
        began = time.monotonic()
        first = pool.submit(cluster[0].sql, "DROP USER ann", **root)
        eventually(lambda: ("ann",) not in cluster[0].sql("SELECT rolname FROM pg_roles", **root))
        cluster[0].sql("DROP USER IF EXISTS ann", **root)
        assert time.monotonic() - began > 2, "the absent node's lease may not have ended"
        first.result()

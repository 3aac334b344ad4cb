"""A table is closed until its restore ends, and then goes on as its original would."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import psycopg
import pytest

from harness import s3
from harness.backups import names
from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, files_with, record
from harness.known import known_issue, where_it_shows
from harness.s3 import URL, held_up


def expire_before(customers: Customers, seconds: float) -> None:
    """Returns once the records that are two minutes older have gone."""
    [(age,)] = customers.sql(f"SELECT now() - timestamptz '{at(seconds)}'")
    customers.sql(f"ALTER TABLE $t SET (retention = '{age.total_seconds():.0f} seconds')")
    eventually(lambda: not customers.sql(f"SELECT 1 FROM $t WHERE ts < '{at(seconds - 120)}'"))


def test_a_table_refuses_everything_during_its_restore(cluster: Cluster, bucket: s3.StandIn) -> None:
    def state_progress(feed: str, progress: str) -> int:
        return node.http(f"/v1/tables/{customers.table}/records?feed={feed}&progress={progress}", "",
                         {"Content-Type": "application/x-ndjson"}).status

    def outcome_of(statement: str) -> str | None:
        try:
            customers.sql(statement)
        except psycopg.Error as error:
            return error.sqlstate
        return "done"

    node = cluster[0]
    customers = Customers(node, "partitions = 2, allowed_lateness = '0'")
    customers.view("total", "count(*) AS n")
    customers.send([record(1, 0)])
    assert state_progress("busy", at(0).replace("+00:00", "Z")) == state_progress("quiet", "now") == 200
    cluster.run("backup", URL, env=bucket.environment)
    customers.sql("DROP TABLE $t CASCADE")

    statements = ["""CALL erase('$t', '{"meter": "a"}')""", "VACUUM $t", "CALL seal('$t', now())",
                  "CALL open_feed('$t', 'other')", "CALL close_feed('$t', 'busy')",
                  f"CALL restate('$t', '{at(0)}', now())", "DELETE FROM $t",
                  "ALTER TABLE $t SET (retention = '1 year')"]
    with held_up(bucket, "GET data/.*image", cluster, "restore", URL) as restore:
        assert state_progress("quiet", "now") != 200 and state_progress("restore", "now") != 200
        assert {each: outcome_of(each) for each in statements} == dict.fromkeys(statements, "55000")
    assert restore.returncode == 0
    assert state_progress("quiet", "now") == 200
    assert customers.send([record(1, 1)]) == {"saved": 1}
    assert customers.sql("SELECT n, window_status FROM $t_total") == [(2, "provisional")]


@pytest.mark.slow
def test_a_rollup_has_no_subscriber_before_its_saved_windows(cluster: Cluster, bucket: s3.StandIn) -> None:
    customers = Customers(cluster[0])
    customers.view("total", "count(*) AS n", options="retention = 'forever'")
    customers.send([record(1, 0)])
    customers.expire_all()
    cluster.run("backup", URL, env=bucket.environment)
    customers.sql("DROP TABLE $t CASCADE")
    subscribe = f"SELECT n FROM subscribe('{customers.table}_total', since => '{at(0)}') LIMIT 1"
    with held_up(bucket, r"GET data/\w+/3/.*image", cluster, "restore", URL):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            cluster[0].sql(subscribe, options="-c statement_timeout=3s")
    assert cluster[0].sql(subscribe) == [(1,)]


@pytest.mark.slow
def test_a_restored_rollup_saves_its_windows_after_a_vacuum(cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(cluster[0])
    customers.view("each", "max(owner) AS owner", "meter", "retention = 'forever'")
    customers.send(record(number, 0) for number in range(3))
    customers.seal(600)
    expire_before(customers, 300)
    customers.erase(0)
    customers.sql("VACUUM $t")
    cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t CASCADE")
    cluster.run("restore", tmp_path)

    customers.send([record(2, 600)])
    customers.seal(1200)
    customers.await_saved("each", 1200)
    customers.erase(1)
    customers.sql("VACUUM")
    assert customers.counts("$t_each") == {2: 2}
    assert not files_with(1, (node.data / "tables" for node in cluster.nodes))


def test_a_restore_that_may_only_read_says_that_it_has_no_lease(cluster: Cluster, bucket: s3.StandIn) -> None:
    def refuse_writes(method: str, key: str) -> None:
        if method != "GET":
            raise s3.Refusal(403, "AccessDenied")

    customers = Customers(cluster[0])
    customers.send([record(1, 0)])
    cluster.run("backup", URL, env=bucket.environment)
    customers.sql("DROP TABLE $t")
    bucket.before = refuse_writes
    assert "no lease" in cluster.run("restore", URL, env=bucket.environment).stdout
    assert customers.counts() == {1: 1}


@pytest.mark.parametrize("is_named", [False, pytest.param(True, marks=known_issue(
    "restores-lease: --keep removes the named backup under a restore that may only read"))])
def test_a_restore_that_may_only_read_outlasts_keep(
        cluster: Cluster, make_cluster: Callable[..., Cluster], bucket: s3.StandIn, is_named: bool) -> None:
    is_fetching, has_pruned = Event(), Event()

    def hold_up_a_reader(method: str, key: str) -> None:
        if is_fetching.is_set():
            return
        if method != "GET":
            raise s3.Refusal(403, "AccessDenied")
        if key in images:
            is_fetching.set()
            has_pruned.wait(60)

    customers = Customers(cluster[0], "partitions = 1")
    customers.send([record(1, 0)])
    cluster.run("backup", URL, env=bucket.environment)
    images = [key for key in bucket.keys("data/") if "image" in key]
    choice = ["--backup", *names(URL, env=bucket.environment)] if is_named else []
    customers.send([record(1, 10)])
    other = make_cluster()
    other.form()
    bucket.before = hold_up_a_reader
    with ThreadPoolExecutor() as pool:
        restore = pool.submit(other.run, "restore", URL, *choice, env=bucket.environment, check=False)
        assert is_fetching.wait(60)
        cluster.run("backup", URL, "--keep", 1, env=bucket.environment)
        has_pruned.set()
    done = restore.result()
    assert "has been removed" in done.stdout + done.stderr
    with where_it_shows():
        assert done.returncode == 0, done.stderr
    assert other[0].sql(f"SELECT count(*) FROM {customers.table}") == [(2,)]


def test_a_restore_needs_room_for_its_partitions(cluster: Cluster, make_cluster: Callable[..., Cluster],
                                                 tmp_path: Path) -> None:
    columns = ", ".join(f"c{number} int" for number in range(900))
    for table in "t", "u", "v":
        cluster[0].sql(f"""CREATE TABLE {table} (ts timestamptz, {columns}, PRIMARY KEY (c0, ts))
                           WITH (event_time = ts, partitions = 120)""")
    cluster.run("backup", tmp_path)
    small = make_cluster(arguments=["--memory", "128MiB"])
    small.form()
    assert "past its --memory" in small.run("restore", tmp_path, check=False).stderr
    assert small[0].sql("SELECT table_name FROM millrace.tables") == []
    small.run("restore", tmp_path, "--table", "t")  # CREATE TABLE would refuse it.
    assert small[0].sql("SELECT count(*) FROM t") == [(0,)]


def test_smaller_nodes_take_any_views_unless_their_own_could_stop(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    def create(target: Cluster, table: str, views: int) -> None:
        target[0].sql(f"""CREATE TABLE {table} (id int, ts timestamptz PRIMARY KEY)
                          WITH (event_time = ts, partitions = 1)""")
        target[0].sql(f"INSERT INTO {table} VALUES (1, '{at(0)}')")
        for number in range(views):
            target[0].sql(f"""CREATE MATERIALIZED VIEW {table}{number} AS SELECT window_end, count(*) AS n
                              FROM TUMBLE({table}, ts, '10 seconds')
                              WHERE id IN {tuple(range(5000 + number))} GROUP BY 1""")

    def counts(relation: str) -> list[tuple[int, ...]]:
        return small[0].sql(f"SELECT count(*) FROM {relation}")

    create(cluster, "few", 12)
    create(cluster, "many", 24)
    cluster.run("backup", tmp_path)
    small = make_cluster(arguments=["--memory", "128MiB"])
    small.form()
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="--memory"):
        create(small, "own", 12)
    refused = small.run("restore", tmp_path, check=False)
    assert refused.returncode == 1 and "--memory" in refused.stderr
    assert small[0].sql("SELECT table_name FROM millrace.tables") == [("own",)]

    small.run("restore", tmp_path, "--table", "few")
    assert counts("own0") == counts("few11") == [(1,)]

    small[0].sql("DROP TABLE own CASCADE; DROP TABLE few CASCADE")
    small.run("restore", tmp_path)
    assert counts("many") == counts("many0") == [(1,)]
    with pytest.raises(psycopg.errors.OutOfMemory, match="--memory"):
        counts("many23")


def test_keep_spares_the_backup_of_an_interrupted_restore(cluster: Cluster, bucket: s3.StandIn) -> None:
    customers = Customers(cluster[0])
    customers.send([record(1, 0)])
    cluster.run("backup", URL, env=bucket.environment)
    customers.sql("DROP TABLE $t")
    with held_up(bucket, "GET data/.*image", cluster, "restore", URL) as restore:
        restore.kill()
    for lease in bucket.keys("leases/"):
        del bucket.objects[lease]
    cluster.run("backup", URL, "--keep", 1, env=bucket.environment)
    first = names(URL, env=bucket.environment)[0]
    cluster.run("restore", URL, "--backup", first, env=bucket.environment)
    assert customers.counts() == {1: 1}


def test_a_new_name_leaves_room_for_that_of_the_records_set_aside(cluster: Cluster, tmp_path: Path) -> None:
    table = Customers(cluster[0]).table
    cluster.run("backup", tmp_path)
    refused = cluster.run("restore", tmp_path, "--table", table, "--as", "x" * 58, check=False)
    assert "at most 57 bytes" in refused.stderr

"""Backing a cluster up, and restoring it into another."""

import re
import signal
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from pathlib import Path

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, Node, eventually
from harness.s3 import URL, StandIn, held_up

ANN = {"user": "ann", "password": "hers"}
ROOT = {"user": "root", "password": "his"}


def send(node: Node, rows: str) -> None:
    reply = node.http("/v1/tables/t/records?on_error=aside&feed=f", "id,ts,note\n" + rows,
                      {"Content-Type": "text/csv"})
    assert reply.status in (200, 207), reply.body


def create(node: Node, options: str = "") -> None:
    node.sql("CREATE TABLE t (id bigint, ts timestamptz, note text, PRIMARY KEY (id, ts)) "
             f"WITH (event_time = 'ts', lateness = '1 hour', partitions = 4 {options})")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) AS n, sum(id) AS total "
             "FROM TUMBLE(t, ts, INTERVAL '1 minute') GROUP BY window_start, window_end")


def test_everything_comes_back_in_a_cluster_of_another_size(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    old = cluster[0]
    old.sql("CREATE TABLE colours (name text PRIMARY KEY, hue int)")
    old.sql("INSERT INTO colours VALUES ('red', 0), ('grey', NULL)")
    create(old, ", allowed_lateness = '0'")
    send(old, "".join(f"{row},2024-01-01T00:{row % 20:02}:00Z,{row % 7 or ''}\n" for row in range(200_000)))
    old.sql("CALL seal('t', timestamptz '2024-01-01 00:10Z')")
    send(old, "-1,2024-01-01T00:01:00Z,late\n15,2024-01-01T00:15:00Z,conflict\nnonsense,,\n")
    old.sql("CREATE VIEW z AS SELECT * FROM v, colours; CREATE VIEW a AS SELECT sum(n), max(name) FROM z; "
            "ALTER VIEW z RENAME TO y; ALTER TABLE colours ADD COLUMN n int")
    old.sql("CREATE USER root PASSWORD 'his'")
    old.sql("CREATE USER ann PASSWORD 'hers'; GRANT SELECT ON v, a TO ann", **ROOT)
    (tmp_path / "password").write_text("his")
    cluster[2].kill()
    assert "--user" in cluster.run("backup", tmp_path / "backup", check=False).stderr
    cluster.run("backup", tmp_path / "backup", "--user", "root", "--password-file", tmp_path / "password")

    target = make_cluster(4)
    target.form()
    assert "200000 records, and 3 set aside" in target.run("restore", tmp_path / "backup").stdout
    new = target[3]
    for query in ["SELECT * FROM t ORDER BY id",
                  "SELECT * FROM v ORDER BY window_end",
                  "SELECT * FROM colours ORDER BY name",
                  "SELECT * FROM t_aside ORDER BY aside_reason",
                  "SELECT watermark FROM millrace.tables WHERE table_name = 't'"]:
        assert new.sql(query, **ROOT) == old.sql(query, **ROOT), query
    assert new.sql("SELECT count(*) FROM v WHERE window_status = 'final'", **ANN) == [(10,)]
    assert new.sql("SELECT * FROM a", **ANN) == [(400_000, "red")]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        new.sql("SELECT count(*) FROM t", **ANN)


def test_records_come_back_as_they_were_judged_whatever_the_options_are_now(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    node = cluster[0]
    create(node, ", retention = '1 day', max_ahead = '2 hours'")
    now = datetime.now(timezone.utc)
    send(node, "".join(f"{hours},{now + timedelta(hours=hours)},\n" for hours in (-48, 1, 3)))
    node.sql("ALTER TABLE t RESET (retention); ALTER TABLE t SET (max_ahead = '1 minute')")
    cluster.run("backup", tmp_path / "lowered")
    node.sql("ALTER TABLE t SET (max_ahead = '1 day')")
    cluster.run("backup", tmp_path / "raised")

    target = make_cluster()
    target.form()
    for backup in "lowered", "raised":
        target.run("restore", tmp_path / backup)
        assert target[0].sql("SELECT id FROM t") == [(1,)]
        assert target[0].sql("SELECT id, aside_reason FROM t_aside ORDER BY id") == [
            (-48, "expired"), (3, "future")]
        target[0].sql("DROP TABLE t CASCADE")


def test_retention_deletes_nothing_after_a_restore_until_it_is_set_again(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    node = cluster[0]
    create(node)
    node.sql("ALTER MATERIALIZED VIEW v SET (retention = '9 days')")
    # The view's open window holds the record here, and in the restored table until that is dropped.
    node.sql("INSERT INTO t VALUES (1, now() - INTERVAL '1 day')")
    node.sql("ALTER TABLE t SET (retention = '1.5 seconds')")
    cluster.run("backup", tmp_path)

    target = make_cluster()
    target.form()
    advice = re.findall("expires until you run: (.*)[.]", target.run("restore", tmp_path).stdout)
    assert advice == ["ALTER TABLE \"public\".\"t\" SET (retention = '1.5 seconds')",
                      "ALTER MATERIALIZED VIEW \"public\".\"v\" SET (retention = '9 days')"]
    node = target[0]
    node.sql("DROP VIEW v")
    node.sql("CREATE TABLE later (ts timestamptz PRIMARY KEY) WITH (event_time = ts)")
    node.sql("INSERT INTO later VALUES (now())")
    node.sql("ALTER TABLE later SET (retention = '2 s')")
    eventually(lambda: not node.sql("TABLE later"))
    assert node.sql("SELECT id FROM t") == [(1,)]
    [(held_by,)] = node.sql("SELECT retention_held_by FROM millrace.tables WHERE table_name = 't'")
    assert "a restore" in held_by
    node.sql(advice[0])
    eventually(lambda: not node.sql("TABLE t"))


def test_finals_keep_their_missing_feeds(cluster: Cluster, make_cluster: Callable[..., Cluster],
                                         tmp_path: Path) -> None:
    node = cluster[0]
    create(node, ", feed_timeout = '1 second'")
    node.sql("CALL open_feed('t', 'south')")

    def has_gone_silent() -> bool:
        send(node, "".join(f"1,2024-01-01T00:0{minute}:00Z,\n" for minute in range(4)))
        return node.sql("SELECT state FROM millrace.feeds WHERE feed = 'south'") == [("silent",)]

    eventually(has_gone_silent)
    node.sql("ALTER TABLE t SET (feed_timeout = '1 hour')")
    node.sql("CALL close_feed('t', 'f')")
    node.sql("CALL open_feed('t', 'north'); CALL seal('t', '2024-01-01 00:01Z')")
    node.sql("CALL close_feed('t', 'north'); CALL seal('t', '2024-01-01 00:02Z')")
    cluster.run("backup", tmp_path)

    target = make_cluster()
    target.form()
    target.run("restore", tmp_path)
    for each in node, target[0]:
        each.sql("CALL seal('t', '2024-01-01 00:03Z')")
        each.sql("CALL close_feed('t', 'south'); CALL seal('t', '2024-01-01 00:04Z')")
        assert each.sql("SELECT missing_feeds FROM v ORDER BY window_end") == [
            ("north,south",), ("south",), ("south",), (None,)]


@pytest.mark.parametrize("lateness", ["0", "forever"])
def test_closed_time_keeps_no_record_out_of_a_restore(cluster: Cluster, make_cluster: Callable[..., Cluster],
                                                      tmp_path: Path, lateness: str) -> None:
    node = cluster[0]
    create(node, ", allowed_lateness = '0'")
    send(node, "1,2024-01-01T00:00:00Z,\n2,2024-01-01T00:06:00Z,\n")
    node.sql("CALL seal('t', '2024-01-01 00:10Z')")
    send(node, "3,2024-01-01T00:01:00Z,\n4,2024-01-01T00:07:00Z,\n1,2024-01-01T00:00:00Z,conflict\n")
    node.sql(f"ALTER TABLE t SET (allowed_lateness = '{lateness}', frozen_before = '2024-01-01 00:05Z')")
    cluster.run("backup", tmp_path)

    target = make_cluster()
    target.form()
    target.run("restore", tmp_path)
    for each in node, target[0]:
        send(each, "5,2024-01-01T00:02:00Z,\n6,2024-01-01T00:08:00Z,\n")
        assert each.sql("SELECT id FROM t ORDER BY id") == [(1,), (2,), (6,)][:2 if lateness == "0" else 3]
    aside = "SELECT id, aside_reason FROM t_aside ORDER BY id"
    assert target[0].sql(aside) == node.sql(aside)


def test_a_backup_under_writes_has_all_that_was_acknowledged_and_the_same_finals(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    node = cluster[0]
    create(node, ", retention = '36500 days'")

    def send_minute(minute: int) -> None:
        hour, rest = divmod(minute, 60)
        send(node, "".join(f"{row},2024-01-01T{hour:02}:{rest:02}:00Z,x\n" for row in range(100)))
        node.sql(f"CALL seal('t', timestamptz '2024-01-01 {hour}:{rest}Z')")

    for minute in range(5):
        send_minute(minute)
    with ThreadPoolExecutor() as pool:
        backup = pool.submit(cluster.run, "backup", tmp_path)
        for minute in range(5, 1440):
            send_minute(minute)
            if backup.done():
                break
        backup.result()

    target = make_cluster()
    target.form()
    target.run("restore", tmp_path)
    finals = "SELECT * FROM v WHERE window_status = 'final' ORDER BY window_end"
    restored = target[0].sql(finals)
    assert len(restored) >= 4 and restored == node.sql(finals)[:len(restored)]
    assert target[0].sql("SELECT count(*) FROM t")[0][0] >= 500


def test_a_window_that_an_earlier_retention_cut_into_does_not_come_back(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    node = cluster[0]
    node.sql("CREATE TABLE t (id bigint, ts timestamptz, note text, PRIMARY KEY (id, ts)) "
             "WITH (event_time = 'ts', partitions = 1)")
    now = datetime.now(timezone.utc)
    send(node, "".join(f"{age},{now - timedelta(seconds=age)},\n" for age in range(0, 7200, 10)))
    node.sql("ALTER TABLE t SET (retention = '1 hour')")
    eventually(lambda: node.sql("SELECT count(*) FROM t")[0][0] <= 360)
    node.sql("ALTER TABLE t RESET (retention)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) AS n "
             "FROM HOP(t, ts, INTERVAL '1 minute', INTERVAL '10 minutes') GROUP BY window_start, window_end")
    node.sql(f"CALL seal('t', '{now - timedelta(minutes=1)}')")
    cluster.run("backup", tmp_path)

    target = make_cluster()
    target.form()
    target.run("restore", tmp_path)
    assert target[0].sql("SELECT DISTINCT n FROM v WHERE window_status = 'final'") == [(60,)]


def test_open_windows_keep_their_records_after_a_restore(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster[0]
    for table in "a", "z":
        node.sql(f"CREATE TABLE {table} (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)")
        node.sql(f"INSERT INTO {table} VALUES (now() - interval '1 hour')")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) "
             "FROM HOP(a, ts, INTERVAL '1 day', INTERVAL '2 days') GROUP BY 1")
    node.sql("ALTER TABLE a SET (retention = '1 second')")
    windows = node.sql("SELECT * FROM v")
    cluster.run("backup", tmp_path)
    node.sql("DROP TABLE a, z CASCADE")

    cluster.run("restore", tmp_path)
    node.sql("ALTER TABLE a SET (retention = '1 second')")
    node.sql("INSERT INTO z VALUES (now() - interval '1 hour'); ALTER TABLE z SET (retention = '1 second')")
    eventually(lambda: node.sql("SELECT count(*) FROM z") == [(0,)])
    assert node.sql("SELECT count(*) FROM a") == [(1,)]
    assert node.sql("SELECT * FROM v") == windows != []


def test_no_table_counts_as_idle_until_the_restore_is_over(cluster: Cluster, bucket: StandIn) -> None:
    def has_leapt(table: str) -> bool:
        return (table,) in node.sql("SELECT table_name FROM millrace.tables WHERE watermark > '2025-01-01'")

    node = cluster[0]
    for table in "a", "z":
        node.sql(f"CREATE TABLE {table} (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)")
        node.sql(f"INSERT INTO {table} VALUES ('2024-01-01Z'); CALL seal('{table}', '2024-01-02Z')")
    with node.connect() as holder, holder.transaction():
        holder.execute("SET millrace.feed = 'north'; INSERT INTO a VALUES ('2024-01-03Z')")
        node.sql("ALTER TABLE a SET (idle_advance = '1 second')")
        cluster.run("backup", URL, env=bucket.environment)
    node.sql("DROP TABLE a, z")

    last_image = [key for key, _ in bucket.written if "image" in key][-1]
    with held_up(bucket, f"GET {last_image}", cluster, "restore", URL):
        node.sql("CREATE TABLE later (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)")
        node.sql("INSERT INTO later VALUES ('2024-01-01Z'); CALL seal('later', '2024-01-02Z')")
        node.sql("CALL open_feed('later', 'north'); ALTER TABLE later SET (idle_advance = '2 seconds')")
        eventually(lambda: has_leapt("later"))
        assert not has_leapt("a")
    eventually(lambda: has_leapt("a"))


def test_mistakes_and_damage_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    def complaint(command: str) -> str:
        done = cluster.run(command, tmp_path, check=False)
        assert done.returncode == 1
        return done.stderr

    create(cluster[0])
    send(cluster[0], "1,2024-01-01T00:00:00Z,x\n")
    assert "no finished backup" in complaint("restore")
    (tmp_path / "notes").touch()
    assert "not empty" in complaint("backup")
    (tmp_path / "notes").unlink()
    (tmp_path / "lost+found").mkdir()
    cluster.run("backup", tmp_path)
    assert "already has" in complaint("restore")


def test_finals_that_were_restated_still_say_so(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster[0]
    create(node)
    send(node, "".join(f"1,2024-01-01T00:0{minute}:00Z,\n" for minute in range(6)))
    node.sql("CALL seal('t', '2024-01-01 00:05Z')")
    windows = "SELECT n, window_status FROM v ORDER BY window_end"
    send(node, "2,2024-01-01T00:01:00Z,\n")
    eventually(lambda: node.sql(windows)[1] == (2, "restated"))
    send(node, "2,2024-01-01T00:03:00Z,\n")   # The clock may not have numbered this one yet.
    cluster.run("backup", tmp_path)
    node.sql("DROP TABLE t CASCADE")

    cluster.run("restore", tmp_path)
    final, restated = (1, "final"), (2, "restated")
    assert node.sql(windows) == [final, restated, final, restated, final, (1, "provisional")]
    send(node, "2,2024-01-01T00:00:00Z,\n")
    node.sql("CALL seal('t', '2024-01-01 00:06Z')")
    assert node.sql(windows) == [restated, restated, final, restated, final, final]


@pytest.mark.parametrize("placing", ["", ", colocate_with = 't'"], ids=["small", "colocated"])
def test_so_do_those_that_a_dimension_has_restated(cluster: Cluster, tmp_path: Path, placing: str) -> None:
    node = cluster[0]
    node.sql("CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts)")
    for name in "changed", "steady":
        node.sql(f"""CREATE TABLE {name} (id int, since timestamptz, cents int, PRIMARY KEY (id, since))
                     WITH (valid_from = since{placing})""")
        node.sql(f"INSERT INTO {name} VALUES (1, '2020-01-01Z', 300)")
        node.sql(f"""CREATE MATERIALIZED VIEW by_{name} AS SELECT window_end, sum(cents)
                     FROM TUMBLE(t, ts, '1 day') JOIN AS_OF({name}, ts) USING (id) GROUP BY 1""")
    node.sql("INSERT INTO t VALUES (1, '2024-01-01Z'); CALL seal('t', '2024-01-03Z')")
    node.sql("UPDATE changed SET cents = 30")
    statuses = "SELECT a.window_status, b.window_status FROM by_changed a, by_steady b"
    eventually(lambda: node.sql(statuses)[0][0] == "restated")
    before = node.sql(statuses)
    cluster.run("backup", tmp_path)
    node.sql("DROP TABLE t, changed, steady CASCADE")
    cluster.run("restore", tmp_path)
    assert node.sql(statuses) == before


def test_the_first_late_record_of_a_key_is_still_first_after_a_restore(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    create(cluster[0])
    cluster[0].sql("CALL seal('t', timestamptz '2024-01-01 00:10Z')")
    for version in range(7):
        send(cluster[0], "".join(f"{row},2024-01-01T00:00:00Z,{version:0100}\n" for row in range(20_000)))
    cluster.run("backup", tmp_path / "backup")
    target = make_cluster()
    target.form()
    target.run("restore", tmp_path / "backup")
    target[0].sql("CALL restate('t', '2024-01-01 00:00Z', '2024-01-01 00:01Z')")
    assert target[0].sql("SELECT note, count(*) FROM t GROUP BY 1") == [("0" * 100, 20_000)]


def test_a_backup_outlasts_the_drop_of_a_later_table(cluster: Cluster, tmp_path: Path) -> None:
    for name in "a", "scratch":
        cluster[0].sql(f"""CREATE TABLE {name} (id int, ts timestamptz, PRIMARY KEY (id, ts))
                           WITH (event_time = 'ts', partitions = 2)""")
    cluster[0].sql("INSERT INTO a SELECT generate_series(1, 2000000), '2020-01-01Z'")
    with ThreadPoolExecutor(1) as pool:
        backup = pool.submit(cluster.run, "backup", tmp_path / "backup", check=False)
        eventually(lambda: backup.done() or any(tmp_path.glob("backup/data/*")))
        cluster[0].sql("DROP TABLE scratch")
    if backup.result().returncode != 0:
        pytest.fail(backup.result().stderr)


def back_up_around(change: Callable[[], None], cluster: Cluster, location: Path) -> str:
    """The output of a backup that stands still, once it has begun to copy, for all the steps of `change`."""
    with subprocess.Popen([PROGRAM, "backup", location, "--cluster", cluster.addresses], text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as backup:
        while backup.poll() is None and not any(location.glob("data/*")):
            pass
        backup.send_signal(signal.SIGSTOP)
        try:
            change()
        finally:
            backup.send_signal(signal.SIGCONT)
        output = backup.communicate()[0]
    assert backup.returncode == 0, output
    return output


def test_a_backup_holds_what_has_taken_the_place_of_a_dropped_table(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    node = cluster[0]
    node.sql("""CREATE TABLE a (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 2)""")
    node.sql("INSERT INTO a SELECT generate_series(1, 2000000), '2020-01-01Z'")
    create(node)
    send(node, "1,2024-01-01T00:00:00Z,old\n")

    def replace_table() -> None:
        node.sql("DROP TABLE t CASCADE")
        create(node)
        send(node, "1,2024-01-01T00:00:00Z,new\n")

    started_over = "starts over" in back_up_around(replace_table, cluster, tmp_path / "backup")

    target = make_cluster()
    target.form()
    target.run("restore", tmp_path / "backup")
    assert target[0].sql("SELECT count(*) FROM a") == [(2000000,)]
    assert target[0].sql("SELECT note FROM t") == [("new" if started_over else "old",)]


def fill_and_damage(cluster: Cluster, damaged: list[Node]) -> None:
    cluster[0].sql("""CREATE TABLE a (id int, ts timestamptz, note text, PRIMARY KEY (id, ts))
                      WITH (event_time = 'ts', partitions = 3)""")
    cluster[0].sql("INSERT INTO a SELECT g, to_timestamp(0), md5(g::text) FROM generate_series(1, 200000) g")
    cluster[0].sql("CALL seal('a', now())")
    eventually(lambda: all(list(node.data.glob(f"tables/*/{each}/*.component"))
                           for node in damaged for each in range(3)), 180)
    cluster.restart()   # The nodes forget what they have read.
    damaged[0].await_leading("a", 1)
    for path in [path for node in damaged for path in node.data.glob("tables/*/[0-2]/*.component")]:
        with suppress(FileNotFoundError), path.open("r+b") as file:   # It may have been merged just now.
            file.seek(path.stat().st_size // 2)
            file.write(b"\xff" * 16)


@pytest.mark.slow
def test_a_backup_turns_from_a_damaged_replica(cluster: Cluster, tmp_path: Path) -> None:
    fill_and_damage(cluster, [cluster[0]])
    assert "200000 records" in cluster.run("backup", tmp_path / "backup").stdout


@pytest.mark.slow
def test_a_backup_names_damage_that_every_copy_has(cluster: Cluster, tmp_path: Path) -> None:
    fill_and_damage(cluster, cluster.nodes)
    assert "damaged" in cluster.run("backup", tmp_path / "backup", check=False).stderr


@pytest.mark.slow
def test_a_backup_outlasts_all_the_nodes_that_it_began_with(cluster: Cluster, tmp_path: Path) -> None:
    for name, rows in ("a", 500_000), ("b", 10):
        cluster[0].sql(f"""CREATE TABLE {name} (id int, ts timestamptz, PRIMARY KEY (id, ts))
                           WITH (event_time = 'ts', partitions = 1)""")
        cluster[0].sql(f"INSERT INTO {name} SELECT generate_series(1, {rows}), '2020-01-01Z'")
    founders = list(cluster.nodes)
    cluster.await_health()
    newcomers = [cluster.add_node() for _ in founders]
    for node in newcomers:
        node.kill()

    def replace_nodes() -> None:
        for node in newcomers:
            node.start()
        for node in founders:
            eventually(lambda: not cluster.run("drain", node.address, "--remove", check=False).returncode)
            node.kill()

    output = back_up_around(replace_nodes, cluster, tmp_path / "backup")
    assert "a: 500000 records" in output and "b: 10 records" in output, output


@pytest.mark.parametrize("kept_in", ["component", "log"])
def test_corrections_and_deletions_come_back(cluster: Cluster, tmp_path: Path, kept_in: str) -> None:
    def outcomes(table: str, rows: str) -> list[object]:
        reply = node.http(f"/v1/tables/{table}/records?on_error=aside", "id,ts,version\n" + rows).json()
        return [reply["corrected"], reply["superseded"], reply["aside"]]

    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, version int NOT NULL, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', version_column = 'version', partitions = 1)""")
    node.sql("INSERT INTO t SELECT g, '2024-01-01Z', 1 FROM generate_series(1, 100000) g")
    cluster.run("backup", tmp_path)
    node.sql("UPDATE t SET version = 2 WHERE id % 2 = 0")
    node.sql("DELETE FROM t WHERE id % 5 = 0")
    # A partition that is busy is not flushed for a backup.
    while not any(tmp_path.glob("backups/0002*")) or not any(tmp_path.rglob(f"*.{kept_in}.0")):
        with ThreadPoolExecutor(1) as pool:
            backup = pool.submit(cluster.run, "backup", tmp_path)
            while kept_in == "log" and not backup.done():
                node.sql("INSERT INTO t VALUES (0, now(), 1)")
        backup.result()

    cluster.run("restore", tmp_path, "--table", "t", "--as", "u")
    cluster.restart()
    again = "".join(f"{key},2024-01-01T00:00Z,{version}\n" for key, version in [(2, 1), (4, 3), (5, 1)])
    for table in "t", "u":
        assert outcomes(table, again) == [1, 1, [{"row": 3, "reason": "conflict"}]]
        assert node.sql(f"SELECT version, count(*) FROM {table} WHERE id > 0 GROUP BY 1 ORDER BY 1") == [
            (1, 40_000), (2, 39_999), (3, 1)]
        assert node.sql(f"SELECT count(*) FROM {table}_aside") == [(70_002,)]

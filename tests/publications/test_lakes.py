"""Publications with connector = 'parquet', as DuckDB reads them."""

import itertools
import json
import os
import queue
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from pathlib import Path

import psycopg
import pytest

from harness import lakes, parquet, s3
from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, meter, record
from harness.lakes import Gateway, status
from harness.meters import Meters
from harness.staff import Staff

pytestmark = pytest.mark.skipif(not parquet.IS_AVAILABLE, reason="see docs/internals/testing.md")

TWO_PARTS = 20_000  # Of fill()'s rows make a file that is uploaded in two parts.


def publish(table: Customers | Meters, location: object, options: str = "rewrite_every = '1 second'",
            name: str = "") -> None:
    table.node.sql(f"""CREATE PUBLICATION {name or table.table} FOR TABLE {table.table} WITH (
                       connector = 'parquet', location = '{location}', period = '1 minute', {options})""")


def rows_of(table: Customers | Meters, condition: str = "true") -> lakes.Rows:
    return table.node.sql(f"SELECT * FROM {table.table} WHERE {condition} ORDER BY 1, 2")


def fill(table: Customers, rows: int) -> None:
    table.sql(f"""INSERT INTO $t
                  SELECT 'filler' || g, '{at(0)}', string_agg(md5((g * 32 + i)::text), ''), g, 1
                  FROM generate_series(1, {rows}) g, generate_series(1, 32) i GROUP BY g""")


def await_sent(table: Customers, seconds: int) -> None:
    through = datetime.fromisoformat(at(seconds))
    eventually(lambda: status(table.node, table.table, "state, sent_through") == ("running", through))


@dataclass
class Bucket:
    cluster: Cluster
    gateway: Gateway
    environment: dict[str, str]  # For the test's own requests.
    disk: Path

    def read(self, *query: str) -> lakes.Rows:
        return lakes.read_bucket(self.environment, *query)


@pytest.fixture
def minio(make_cluster: Callable[..., Cluster], tmp_path: Path) -> Iterator[Bucket]:
    with s3.minio(tmp_path) as environment, Gateway(environment) as gateway:
        cluster = make_cluster()
        # The keys come from a command, and those that it gives first are refused.
        answers = [tmp_path / name for name in ("keys", "next")]
        for answer, key in zip(answers, ["expired", s3.ACCESS_KEY]):
            keys = {"Version": 1, "AccessKeyId": key, "SecretAccessKey": s3.SECRET_KEY}
            answer.write_text(json.dumps(keys))
        for node in cluster.nodes:
            node.environment |= gateway.environment | {
                "AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "",
                "MILLRACE_S3_CREDENTIALS_COMMAND": f"cat {answers[0]}; ln -f {answers[1]} {answers[0]}; true"}
        cluster.form()
        yield Bucket(cluster, gateway, environment, tmp_path / "data")
        assert not any(s3.SECRET_KEY in node.log.read_text() for node in cluster.nodes)


def test_closed_periods_are_written_and_follow_every_change(shared_cluster: Cluster, tmp_path: Path) -> None:
    table = Customers(shared_cluster[0], "partitions = 3, allowed_lateness = 'forever'")
    publish(table, tmp_path)
    table.send(record(number, seconds) for number in range(9) for seconds in (0, 59, 60, 130, 185))
    table.seal(190)
    await_sent(table, 180)
    assert lakes.read(tmp_path) == rows_of(table, f"ts < '{at(180)}'")
    edges = [at(seconds).replace("+00:00", "Z") for seconds in (0, 60, 120, 180)]
    assert [manifest["period_start"] for manifest in lakes.manifests(tmp_path)] == edges[:-1]
    assert {tmp_path / name for manifest in lakes.manifests(tmp_path)
            for name in manifest["files"]} == set(tmp_path.glob("date=*/*.parquet"))
    assert json.loads((tmp_path / "_manifests/progress.json").read_text()) == {"complete_before": edges[-1]}
    assert status(table.node, table.table, "view_name, connector, destination, lag, rows_sent > 0") == (
        table.table, "parquet", str(tmp_path), timedelta(0), True)

    # A period that had no record, one that loses all, a correction, and a column that comes later.
    table.send([record(1, -3 * 86400), record(2, 59, kw=7, version=2)])
    table.sql(f"DELETE FROM $t WHERE ts = '{at(130)}'")
    table.sql("ALTER TABLE $t ADD COLUMN phase int")
    table.sql(f"UPDATE $t SET phase = 3, version = 2 WHERE meter = '{meter(4)}' AND ts = '{at(60)}'")
    eventually(lambda: lakes.read(tmp_path, "SELECT count(*) FROM {} WHERE kw = 7") == [(1,)]
               and lakes.read(tmp_path) == rows_of(table, f"ts < '{at(180)}'"))
    assert lakes.read(tmp_path, "SELECT count(*) FROM {} WHERE date <> ts::date") == [(0,)]


def test_new_files_lack_a_dropped_column(cluster: Cluster, tmp_path: Path) -> None:
    table = Customers(cluster[0], "partitions = 3, allowed_lateness = 'forever'")
    table.sql("ALTER TABLE $t ADD COLUMN gone int, ADD COLUMN kept int")
    publish(table, tmp_path)
    table.send([record(1, 0) | {"gone": 1, "kept": 2}])
    table.sql("ALTER TABLE $t DROP COLUMN gone")
    table.seal(60)
    await_sent(table, 60)
    [row] = lakes.read(tmp_path)
    assert [row] == rows_of(table, "true") and row[-1] == 2


def test_no_column_takes_a_name_that_earlier_files_keep(shared_cluster: Cluster, tmp_path: Path) -> None:
    table = Customers(shared_cluster[0], "partitions = 3, allowed_lateness = 'forever'")
    table.sql('ALTER TABLE $t ADD gone int, ADD twin int, ADD "Twin" int, ADD reused int')
    table.sql("ALTER TABLE $t DROP reused, ADD reused int")
    publish(table, tmp_path)

    def refused(change: str) -> None:
        with pytest.raises(psycopg.errors.DependentObjectsStillExist, match=f'publication "{table.table}"'):
            table.sql(f"ALTER TABLE $t {change}")

    refused("DROP gone, ADD gone int")
    refused("DROP twin")
    table.sql("ALTER TABLE $t DROP gone, ADD other int")
    refused("ADD gone text")
    refused('ADD "GONE" int')
    table.sql(f"DROP PUBLICATION {table.table}")
    table.sql("ALTER TABLE $t ADD gone text")


def test_a_change_rewrites_only_its_own_file(cluster: Cluster, tmp_path: Path) -> None:
    table = Customers(cluster[0], "partitions = 3, allowed_lateness = 'forever'")
    publish(table, tmp_path)
    table.send(record(number, seconds) for number in range(9) for seconds in (0, 60, 120))
    table.seal(180)
    await_sent(table, 180)
    disturbances = cluster.disturbances()
    before = {path: path.read_bytes() for path in tmp_path.rglob("*.parquet")}
    table.send([record(1, 61)])
    eventually(lambda: lakes.read(tmp_path) == rows_of(table))
    changed = [path for path, contents in before.items() if path.read_bytes() != contents]
    assert len(changed) == 1 or cluster.disturbances() != disturbances


def test_a_reader_that_holds_the_footer_of_a_replaced_file_fails(shared_cluster: Cluster,
                                                                 tmp_path: Path) -> None:
    """Or it would return as many of the new rows as the old file had."""
    table = Customers(shared_cluster[0], "partitions = 1, allowed_lateness = 'forever'")
    publish(table, tmp_path)
    table.seal(60)
    versions = []
    for count in range(1, 6):
        table.sql("DELETE FROM $t")
        table.send(record(10 * count + number, 0) for number in range(count))
        eventually(lambda: lakes.read(tmp_path) == rows_of(table))
        versions += [path.read_bytes() for path in tmp_path.rglob("*.parquet")]
    answers = []
    for old, new in itertools.pairwise(versions):
        footer = old[-8 - int.from_bytes(old[-8:-4], "little"):]
        with suppress(AssertionError):
            answers.append(lakes.read_copy({"mixed.parquet": new + footer}, "SELECT meter FROM {}"))
    assert len(versions) == 5 and len(answers) <= 1  # Two gaps are alike once in 16,384 times.


def test_an_erasure_is_purged_only_once_it_has_reached_the_files(shared_cluster: Cluster,
                                                                 tmp_path: Path) -> None:
    table = Customers(shared_cluster[0])
    publish(table, tmp_path, "rewrite_every = '1 day'")
    table.send(record(number, seconds) for number in range(3) for seconds in (0, 60))
    table.seal(120)
    await_sent(table, 120)
    # The first change need not wait, so VACUUM has to urge the second.
    assert table.erase(0) == []
    eventually(lambda: lakes.read(tmp_path) == rows_of(table))
    table.erase(1)
    table.sql("VACUUM $t")
    assert lakes.read(tmp_path, "SELECT DISTINCT meter FROM {}") == [(meter(2),)]

    table.sql("ALTER PUBLICATION $t SET (enabled = false)")
    eventually(lambda: status(table.node, table.table) == ("disabled",))
    table.erase(2)
    with ThreadPoolExecutor() as pool:
        vacuum = pool.submit(table.sql, "VACUUM $t")
        try:
            eventually(lambda: table.states() == [
                ("purged", None), ("purged", None), ("purging", f"publication {table.table}")])
            assert lakes.read(tmp_path) and not vacuum.done()
        finally:
            table.sql("ALTER PUBLICATION $t SET (enabled = true)")
        vacuum.result()
    assert (lakes.read(tmp_path), table.states()) == ([], [("purged", None)] * 3)


def test_moving_from_does_not_give_up_an_earlier_erasure(shared_cluster: Cluster, tmp_path: Path) -> None:
    table = Customers(shared_cluster[0])
    publish(table, tmp_path)
    table.send(record(number, seconds) for number in range(3) for seconds in (0, 60))
    table.seal(120)
    await_sent(table, 120)
    table.sql("ALTER PUBLICATION $t SET (enabled = false)")
    eventually(lambda: status(table.node, table.table) == ("disabled",))
    assert table.erase(0) == []
    warnings: list[str] = []
    with table.node.connect() as connection:
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary or ""))
        connection.execute(f"ALTER PUBLICATION {table.table} SET (enabled, from = '{at(60)}')".encode())
    table.sql("VACUUM $t")
    assert lakes.read(tmp_path) == rows_of(table)
    assert len(warnings) == 1 and "get no later change or erasure" in warnings[0]

    # A later one leaves those files alone, also under a new sender.
    given_up = rows_of(table, f"ts < '{at(60)}'")
    assert "it follows only later ones" in table.erase(1)[0]
    table.sql("ALTER PUBLICATION $t SET (rewrite_every = '2 seconds')")
    table.sql("VACUUM $t")
    assert sorted(lakes.read(tmp_path)) == sorted(given_up + rows_of(table, f"ts >= '{at(60)}'"))


def test_directories_that_hang_hold_up_no_other_lake(cluster: Cluster, tmp_path: Path) -> None:
    table = Customers(cluster[0], "partitions = 1")
    for number in range(40):
        (tmp_path / str(number)).mkdir()
        os.mkfifo(tmp_path / str(number) / "_publication.json")  # Opening it waits for ever.
        publish(table, tmp_path / str(number), name=f"hung{number}")
    publish(table, tmp_path / "well")
    table.send([record(1, 0)])
    table.seal(60)
    await_sent(table, 60)
    assert lakes.read(tmp_path / "well") == rows_of(table)


def test_nodes_are_killed_and_the_store_is_cut_off(minio: Bucket) -> None:
    cluster, gateway = minio.cluster, minio.gateway
    table = Customers(cluster[0], "partitions = 4, allowed_lateness = 'forever'")
    publish(table, f"{s3.URL}/a b+c/")
    minutes = itertools.count()

    def change() -> None:
        start = 60 * next(minutes)
        records = [record(number, start + offset) for number in range(20) for offset in (1, -100)]
        records.append(record(3, 1, kw=start, version=start + 2))
        eventually(lambda: table.post(records).status in (200, 207))
        eventually(lambda: table.node.http("/v1/sql", f"CALL seal('{table.table}', '{at(start + 60)}')")
                   .status == 200)

    def read_steadily() -> None:
        while not has_ended.wait(0.1):
            assert not minio.read("SELECT meter, ts FROM {} GROUP BY 1, 2 HAVING count(*) > 1")

    def note_writing(method: str, path: str, send: Callable[[], int]) -> None:
        send()
        if method == "PUT" and path.endswith(".parquet"):
            is_writing.set()

    has_ended, is_writing = threading.Event(), threading.Event()
    gateway.around = note_writing
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(read_steadily)
        try:
            # Each node dies in the middle of a period's files, and the store is cut off meanwhile.
            for victim, survivor in zip(cluster.nodes, [*cluster.nodes[1:], cluster[0]]):
                table.node = survivor
                is_writing.clear()
                change()
                assert is_writing.wait(60)
                gateway.is_cut_off = victim is cluster[1]
                victim.kill()
                change()
                if gateway.is_cut_off:
                    eventually(lambda: status(survivor, table.table) == ("failing",))
                    gateway.is_cut_off = False
                victim.start()
                cluster.await_health()
            table.erase(5)
            eventually(lambda: minio.read() == rows_of(table))
        finally:
            has_ended.set()
        reading.result()
    eventually(lambda: status(table.node, table.table, "state, error") == ("running", None))


@pytest.mark.parametrize("filler", [0, TWO_PARTS], ids=["whole", "in_parts"])
@pytest.mark.parametrize("is_first", [True, False], ids=["new_file", "rewrite"])
def test_a_write_that_was_held_up_cannot_bring_erased_rows_back(minio: Bucket, filler: int,
                                                                is_first: bool) -> None:
    s3.set_versioning(minio.environment)
    table = Customers(minio.cluster[0], "partitions = 1, allowed_lateness = 'forever'")
    publish(table, s3.URL)
    fill(table, filler)
    if not is_first:
        table.send([record(2, 0)])
        table.seal(60)
        await_sent(table, 60)
    held: queue.Queue[Callable[[], int]] = queue.Queue()

    def hold(method: str, path: str, send: Callable[[], int]) -> None:
        is_commit = (method == "POST" and "uploadId" in path) if filler else (
            method == "PUT" and path.endswith(".parquet"))
        held.put(send) if is_commit else send()

    minio.gateway.around = hold
    table.send([record(1, 0)])
    table.seal(60)
    late_write = held.get(timeout=60)
    table.sql("ALTER PUBLICATION $t SET (enabled = false)")
    eventually(lambda: status(table.node, table.table) == ("disabled",))
    table.erase(1)
    # So that the next file is small, and ends no upload.
    table.sql("DELETE FROM $t WHERE meter LIKE 'filler%'")
    minio.gateway.around = lambda method, path, send: send()
    table.sql("ALTER PUBLICATION $t SET (enabled = true)")
    table.sql("VACUUM $t")
    assert late_write() == 412
    assert minio.read() == rows_of(table)
    versions = s3.request(minio.environment, "GET", "", {"prefix": "date=", "versions": ""})
    assert versions.count(b"<Version>") == 1


def test_a_large_file_goes_in_parts(minio: Bucket) -> None:
    table = Customers(minio.cluster[0], "partitions = 1")
    publish(table, s3.URL)
    fill(table, TWO_PARTS)
    parts = itertools.count()

    def abandon_first_upload(method: str, path: str, send: Callable[[], int]) -> None:
        if "partNumber=2" in path and next(parts) == 0:
            table.sql("ALTER PUBLICATION $t SET (rewrite_every = '2 seconds')")
        else:
            send()

    minio.gateway.around = abandon_first_upload
    table.seal(60)
    await_sent(table, 60)
    assert next(parts) >= 2
    assert minio.read() == rows_of(table)
    assert not list(minio.disk.glob(".minio.sys/multipart/*/*"))


@pytest.mark.slow  # Retention gives finals 20 s.
def test_a_lake_holds_retention_and_its_files_outlive_it(shared_cluster: Cluster, tmp_path: Path) -> None:
    """One lake is up to date and two are behind, of which only one has a hold."""
    table = Customers(shared_cluster[0])
    publish(table, tmp_path / "well")
    publish(table, tmp_path / "holding", "enabled = false, hold_retention = '1000 days'", "holding")
    publish(table, tmp_path / "behind", "enabled = false, hold_retention = '0'", "behind")
    table.send(record(number, seconds) for number in range(3) for seconds in (0, 60))
    table.seal(120)
    await_sent(table, 120)
    saved = rows_of(table)
    table.sql("ALTER TABLE $t SET (retention = '2 seconds')")
    table.sql("CALL seal('$t', now())")
    eventually(lambda: table.sql("SELECT retention_held_by FROM millrace.tables WHERE table_name = '$t'") == [
        ("publication holding, which is behind",)])
    table.sql("ALTER PUBLICATION holding SET (enabled = true)")
    table.expire_all()
    assert [warning.split(": ")[1] for warning in table.erase(1)] == ["behind", table.table, "holding"]

    table.sql("ALTER PUBLICATION behind SET (enabled = true)")
    eventually(lambda: status(table.node, "behind") == ("stopped",))
    assert "SET (from" in status(table.node, "behind", "error")[0]
    table.sql(f"ALTER PUBLICATION behind SET (from = '{datetime.now(timezone.utc)}')")
    table.sql("VACUUM $t")
    assert lakes.read(tmp_path / "well") == lakes.read(tmp_path / "holding") == saved
    for name in table.table, "holding", "behind":
        eventually(lambda: status(table.node, name) == ("running",))


def test_it_begins_at_the_watermark_or_at_from(shared_cluster: Cluster, tmp_path: Path) -> None:
    table = Customers(shared_cluster[0])
    table.send(record(1, 60 * minute) for minute in range(-300, 4))
    table.seal(130)
    starts = {"now": ("enabled", 120), "given": (f"from = '{at(61)}'", 60),
              "every": ("from = '-infinity'", -18000)}
    for name, (option, _) in starts.items():
        publish(table, tmp_path / name, option, name)
    table.seal(240)
    for name, (_, first) in starts.items():
        eventually(lambda: status(table.node, name, "sent_through") == (datetime.fromisoformat(at(240)),))
        assert lakes.read(tmp_path / name) == rows_of(table, f"ts >= '{at(first)}'")
    table.sql("DROP TABLE $t CASCADE")


def test_a_location_has_one_publication_and_one_period(shared_cluster: Cluster, tmp_path: Path) -> None:
    meters = Meters(shared_cluster[0])
    node, table = meters.node, meters.table
    publish(meters, tmp_path / "lake")
    eventually(lambda: status(node, table) == ("running",))
    create = f"CREATE PUBLICATION other FOR TABLE {table} WITH (connector = 'parquet'"
    free = f"location = '{tmp_path}/free'"
    for statement in [
            f"{create})", f"{create}, location = 'relative')", f"{create}, location = 'gs://lake')",
            f"{create}, location = '/')", f"{create}, location = 's3://')",
            f"{create}, location = 's3://key:hidden@lake')", f"{create}, {free}, secret = 'hidden')",
            *(f"{create}, location = '{tmp_path}/{path}')"
              for path in ("lake/", "x/../lake", "lake/below", "")),
            *(f"{create}, {free}, period = '{period}')" for period in ("7 minutes", "0", "1.5 s", "2 days")),
            f"{create}, {free}, rewrite_every = '0.5 s')",
            f"ALTER PUBLICATION {table} SET (period = '2 minutes')",
            f"ALTER PUBLICATION {table} SET ({free})"]:
        error = node.http("/v1/sql", statement).json()["error"]
        assert error["code"] == "22023" and "hidden" not in error["message"], statement
    of_view = f"CREATE PUBLICATION other FOR TABLE {meters.view} WITH (connector = 'parquet', {free})"
    assert node.http("/v1/sql", of_view).json()["error"]["code"] == "0A000"
    node.sql(f"DROP MATERIALIZED VIEW {meters.view}")
    assert node.http("/v1/sql", f"DROP TABLE {table}").json()["error"]["code"] == "2BP01"

    node.sql(f"DROP PUBLICATION {table}")
    (tmp_path / "used").mkdir()
    (tmp_path / "used/theirs.parquet").touch()
    for name, cause in {"lake": "belongs to another publication", "used": "has theirs.parquet"}.items():
        publish(meters, tmp_path / name, name=name)
        eventually(lambda: status(node, name) == ("stopped",))
        assert cause in status(node, name, "error")[0]
    node.sql(f"DROP TABLE {table} CASCADE")


def test_a_directory_that_has_gone_is_not_begun_again(shared_cluster: Cluster, tmp_path: Path) -> None:
    table = Customers(shared_cluster[0])
    lake = tmp_path / "lake"
    publish(table, lake)
    table.send([record(1, 0), record(1, 60)])
    table.seal(60)
    await_sent(table, 60)
    table.sql("ALTER PUBLICATION $t SET (enabled = false)")
    eventually(lambda: status(table.node, table.table) == ("disabled",))
    lake.rename(tmp_path / "unmounted")
    table.seal(120)
    table.sql("ALTER PUBLICATION $t SET (enabled = true)")
    eventually(lambda: "all nodes must share" in (status(table.node, table.table, "error")[0] or ""))
    assert not lake.exists()
    (tmp_path / "unmounted").rename(lake)
    await_sent(table, 120)
    assert lakes.read(lake) == rows_of(table)


def test_only_administrators_publish_and_a_restore_starts_none(cluster: Cluster, tmp_path: Path,
                                                               make_cluster: Callable[..., Cluster]) -> None:
    staff = Staff(cluster)
    create = f"""CREATE PUBLICATION lake FOR TABLE readings
                 WITH (connector = 'parquet', location = '{tmp_path}/lake')"""
    staff.run("GRANT ALL ON readings TO ann; ALTER TABLE readings ENABLE ROW LEVEL SECURITY")
    assert staff.refusal(create, "ann") == "42501"
    staff.run(create)
    assert staff.refusal("ALTER PUBLICATION lake SET (enabled = false)", "ann") == "42501"
    assert staff.run("SELECT * FROM millrace.publications", "ann") == []

    cluster.command_environment |= {"MILLRACE_USER": "root", "MILLRACE_PASSWORD": "root"}
    assert 'Publication "lake" is left out' in cluster.run("schema", check=False).stdout
    assert "Publication lake is" in cluster.run("status").stdout
    cluster.run("backup", tmp_path / "backup")
    copy = make_cluster()
    copy.form()
    restored = copy.run("restore", tmp_path / "backup")
    assert "Publication lake is not restored" in restored.stdout + restored.stderr
    assert copy[0].sql("SELECT * FROM millrace.publications", user="root", password="root") == []

"""Directories and buckets that hold many backups, and what can go wrong with them."""

import itertools
import json
import re
import ssl
import subprocess
import threading
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path

import pytest

from harness import s3
from harness.backups import names
from harness.cluster import PROGRAM, Cluster, Node, eventually
from harness.s3 import URL, held_up


def add(node: Node, first: int, last: int) -> None:
    node.sql("""CREATE TABLE IF NOT EXISTS t (id int, ts timestamptz, note text, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 3)""")
    node.sql(f"INSERT INTO t SELECT g, '2024-01-01Z', md5(g::text) FROM generate_series({first}, {last}) g")


def held(node: Node, table: str = "t") -> int:
    """How many records it has, which must be the first that add() makes."""
    [(count, last, right)] = node.sql(
        f"SELECT count(*), max(id), count(DISTINCT id) FILTER (WHERE note = md5(id::text)) FROM {table}")
    assert count == last == right
    return int(count)


def files(directory: Path) -> dict[tuple[Path, int], int]:
    """Their sizes. One that is written again has another key."""
    found = {path: path.stat() for path in directory.rglob("*") if path.is_file()}
    return {(path, status.st_mtime_ns): status.st_size for path, status in found.items()}


def bytes_written(cluster: Cluster, directory: Path) -> int:
    before = files(directory)
    cluster.run("backup", directory)
    return sum(size for key, size in files(directory).items() if key not in before)


def test_a_backup_writes_only_what_is_new(cluster: Cluster, tmp_path: Path) -> None:
    add(cluster[0], 1, 300_000)
    first = bytes_written(cluster, tmp_path)
    # A follower that came to lead before it had copied the files would write its own.
    copied = "SELECT sum(bytes) FROM millrace.replicas HAVING min(bytes) > 0 AND count(DISTINCT bytes) <= 3"
    [(stored,)] = eventually(lambda: cluster[0].sql(copied))
    assert first < 1.05 * int(stored) / 3
    assert bytes_written(cluster, tmp_path) < first / 100
    cluster[1].kill()
    assert bytes_written(cluster, tmp_path) < first / 100
    cluster[1].start()
    add(cluster[0], 300_001, 303_000)
    assert bytes_written(cluster, tmp_path) < first / 20

    oldest, *_, newest = names(tmp_path)
    cluster.run("restore", tmp_path, "--table", "t", "--as", "old", "--backup", oldest)
    assert newest in cluster.run("restore", tmp_path, "--table", "t", "--as", "new").stdout
    cluster.restart()
    cluster[0].kill()
    assert [held(cluster[1], table) for table in ('"old"', '"new"')] == [300_000, 303_000]


def test_one_table_comes_with_its_views_and_nothing_else(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster[0]
    add(node, 1, 10)
    node.sql("""CREATE MATERIALIZED VIEW v AS
                    SELECT window_end, count(*) AS n FROM TUMBLE(t, ts, '1 hour') GROUP BY 1;
                CREATE TABLE colours (name text PRIMARY KEY); INSERT INTO colours VALUES ('red')""")
    cluster.run("backup", tmp_path)
    node.sql("DROP TABLE t, colours CASCADE")
    for arguments, complaint in [(["--table", "v"], 'no table "v"'), (["--backup", "x"], 'no backup "x"'),
                                 (["--as", "u"], "--table")]:
        assert complaint in cluster.run("restore", tmp_path, *arguments, check=False).stderr

    cluster.run("restore", tmp_path, "--table", "t")
    cluster.run("restore", tmp_path, "--table", "colours", "--as", "hues")
    assert node.sql("SELECT n, name FROM v, hues") == [(10, "red")]
    assert node.http("/v1/sql", "TABLE colours").status == 404


def test_a_directory_that_only_the_command_has(cluster: Cluster, tmp_path: Path) -> None:
    add(cluster[0], 1, 300_000)
    directory = "/proc/self/cwd/only-here"   # Each process has its own.
    assert "through this process" in cluster.run("backup", directory, cwd=tmp_path).stdout
    assert not Path(directory).exists()
    cluster.run("restore", directory, "--table", "t", "--as", "u", cwd=tmp_path)
    assert held(cluster[0], "u") == 300_000


def test_a_bad_object_fails_a_restore_by_name_and_leaves_nothing(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster[0]
    node.sql("CREATE TABLE a (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)")
    add(node, 1, 100_000)
    cluster.run("backup", tmp_path)
    component, other, *_ = sorted(tmp_path.rglob("*.component.0"))
    component.unlink()
    cluster.run("backup", tmp_path)   # It writes that again.
    node.sql("DROP TABLE a, t")

    image, manifest = max(tmp_path.rglob("*.image.0")), max(tmp_path.glob("backups/*"))
    for path, damaged in [(component, None), (component, other.read_bytes()), (image, b""),
                          (component, component.read_bytes().replace(b"Millrace", b"Millface")),
                          (manifest, manifest.read_bytes()[:-1])]:
        whole = path.read_bytes()
        path.unlink() if damaged is None else path.write_bytes(damaged)
        refused = cluster.run("restore", tmp_path, check=False)
        assert refused.returncode == 1 and str(path.relative_to(tmp_path)) in refused.stderr
        assert node.sql("SELECT table_name FROM millrace.tables") == []
        path.write_bytes(whole)
    cluster.run("restore", tmp_path)
    assert held(node) == 100_000
    eventually(lambda: not any(path for each in cluster.nodes for path in each.data.glob("incoming/*")))


def test_a_backup_inherits_no_damage_to_the_catalog_or_an_image(cluster: Cluster, tmp_path: Path) -> None:
    add(cluster[0], 1, 10)
    cluster.run("backup", tmp_path)
    for kind in "reference", "catalog", "tables", "image":
        for path in tmp_path.rglob(f"*.{kind}.0"):
            path.write_bytes(bytes(path.stat().st_size))
    cluster.run("backup", tmp_path)
    cluster.run("restore", tmp_path, "--table", "t", "--as", "u")
    assert held(cluster[0], "u") == 10


def test_a_backup_inherits_no_damage_to_the_records(cluster: Cluster, tmp_path: Path) -> None:
    """The component has several pieces, so that the first can be damaged alone."""
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, note text, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1)""")
    add(node, 1, 700_000)
    cluster.run("backup", tmp_path)
    for number, pattern in enumerate(["*.component.0", "*.component.*"]):
        for path in tmp_path.rglob(pattern):
            contents = bytearray(path.read_bytes())
            contents[len(contents) // 2] ^= 1
            path.write_bytes(contents)
        cluster.run("backup", tmp_path, "--keep", 1)
        cluster.run("restore", tmp_path, "--table", "t", "--as", f"u{number}")
        assert held(node, f"u{number}") == 700_000
        node.sql(f"DROP TABLE u{number}")


@pytest.mark.skipif(not s3.MINIO, reason="MinIO is missing; see docs/internals/testing.md")
def test_minio(cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    url = f"{URL}/a b+c&d=é/nightly/"
    with s3.minio(tmp_path) as environment:
        for count in 1, 2, 3:
            add(cluster[0], 1, count * 100_000)
            assert "this process" not in cluster.run("backup", url, "--keep", 2, env=environment).stdout
        older, _ = names(url, env=environment)
        target = make_cluster()
        target.form()
        target.run("restore", url, "--backup", older, env=environment)
        assert held(target[0]) == 200_000

        wrong = environment | {"AWS_SECRET_ACCESS_KEY": "wrong"}
        assert "SignatureDoesNotMatch" in cluster.run("backup", url, env=wrong, check=False).stderr
        assert "NoSuchBucket" in cluster.run("backup", "s3://other", env=environment, check=False).stderr

        s3.set_versioning(environment)
        add(cluster[0], 1, 400_000)
        cluster.run("backup", url, env=environment)
        cluster[0].sql("DROP TABLE t")
        assert any((tmp_path / "data").rglob("*.component.0"))
        cluster.run("backup", url, "--keep", 1, env=environment)
        assert not any((tmp_path / "data" / s3.BUCKET).rglob("*.component.0"))


def test_a_bucket_that_fails_and_throttles(cluster: Cluster, bucket: s3.StandIn) -> None:
    refusals = [(503, "SlowDown"), (500, "InternalError"), (400, "RequestTimeout"), (0, ""), (200, "")]
    requests = itertools.count()

    def misbehave(method: str, key: str) -> None:
        if (number := next(requests)) % 4 == 0:
            raise s3.Refusal(*refusals[number % len(refusals)])

    bucket.before = misbehave
    add(cluster[0], 1, 300_000)
    url = f"{URL}/a b+c&d=é"
    runs = [cluster.run("backup", url, "--keep", 1, env=bucket.environment),
            cluster.run("restore", url, "--table", "t", "--as", "u", env=bucket.environment)]
    assert held(cluster[0], "u") == 300_000
    assert sum(node.metric("millrace_backup_retries_total") for node in cluster.nodes) > 0

    for node in cluster.nodes:
        node.kill()
    kept = [*(path.read_bytes() for path in cluster.directory.rglob("*") if path.is_file()),
            *(body for body, _ in bucket.objects.values()), *((r.stdout + r.stderr).encode() for r in runs)]
    assert not any(secret.encode() in each for secret in (s3.SECRET_KEY, s3.TOKEN) for each in kept)


def test_a_bucket_that_redirects_and_breaks_its_lists(cluster: Cluster, bucket: s3.StandIn) -> None:
    lists = itertools.count()

    def break_lists(method: str, key: str) -> None:
        if not key and next(lists) % 3 == 0:
            raise s3.Reply(200, b"<ListBucketResult><Contents><Key>")

    bucket.before = break_lists
    bucket.redirects_to = f"http://{bucket.port}"
    add(cluster[0], 1, 100_000)
    assert "this process" not in cluster.run("backup", URL, "--keep", 1, env=bucket.environment).stdout
    cluster.run("restore", URL, "--table", "t", "--as", "u", env=bucket.environment)
    assert held(cluster[0], "u") == 100_000


def test_credentials_that_expire_are_renewed(cluster: Cluster, bucket: s3.StandIn, tmp_path: Path) -> None:
    issued, draft = tmp_path / "credentials", tmp_path / "draft"
    steps = ["PUT leases/", "PUT data/.*component", "PUT backups/", "GET data/.*component"]
    one_at_a_time = threading.Lock()

    def issue(token: str) -> None:
        draft.write_text(json.dumps({"Version": 1, "AccessKeyId": s3.ACCESS_KEY,
                                     "SecretAccessKey": s3.SECRET_KEY, "SessionToken": token}))
        draft.rename(issued)
        bucket.token = token

    def expire(method: str, key: str) -> None:
        with one_at_a_time:
            if steps and re.match(steps[0], f"{method} {key}"):
                issue(f"token{len(steps)}")
                steps.pop(0)
                raise s3.Refusal(400, "ExpiredToken")

    issue("first")
    bucket.before = expire
    environment = {name: value for name, value in bucket.environment.items() if "_KEY" not in name}
    environment["MILLRACE_S3_CREDENTIALS_COMMAND"] = f"cat {issued}"
    add(cluster[0], 1, 300_000)
    runs = [cluster.run("backup", URL, env=environment),
            cluster.run("restore", URL, "--table", "t", "--as", "u", env=environment)]
    assert not steps and not any("this process" in run.stdout for run in runs)
    assert held(cluster[0], "u") == 300_000

    assert "ExpiredToken" in cluster.run("backup", URL, env=bucket.environment, check=False).stderr
    bucket.token = "one that the command does not give"
    assert "ExpiredToken" in cluster.run("backup", URL, env=environment, check=False).stderr
    issued.unlink()
    assert "COMMAND has failed" in cluster.run("backup", URL, env=environment, check=False).stderr


def test_keep_leaves_no_version_of_what_it_deletes(cluster: Cluster, bucket: s3.StandIn) -> None:
    def keep_one() -> subprocess.CompletedProcess[str]:
        return cluster.run("backup", URL, "--keep", 1, env=bucket.environment, check=False)

    def kept() -> set[str]:
        return {key for key, all_of_it in versions.items() if key.startswith("data/") and all_of_it}

    versions: dict[str, dict[str, bytes | None]] = {}
    bucket.versions = versions
    add(cluster[0], 1, 100_000)
    assert keep_one().returncode == 0
    old = {key for key in kept() if "component" in key}
    # As an earlier release's --keep has left it.
    hidden = min(old)
    versions[hidden]["marker"] = None
    del bucket.objects[hidden]
    cluster[0].sql("DROP TABLE t")
    add(cluster[0], 1, 10)

    bucket.locks_objects = True
    assert "still there" in keep_one().stderr and old <= kept()
    bucket.locks_objects = False
    assert keep_one().returncode == 0
    assert not old & kept() and kept() == set(bucket.keys("data/"))
    cluster.run("restore", URL, "--table", "t", "--as", "u", env=bucket.environment)
    assert held(cluster[0], "u") == 10


def test_a_backup_that_was_refused_goes_on_where_it_stopped(cluster: Cluster, bucket: s3.StandIn) -> None:
    def refuse(method: str, key: str) -> None:
        if method == "PUT" and key.endswith(".image.0"):
            raise s3.Refusal(403, "AccessDenied")

    add(cluster[0], 1, 300_000)
    bucket.before = refuse
    assert "AccessDenied" in cluster.run("backup", URL, env=bucket.environment, check=False).stderr
    assert "no finished backup" in cluster.run("restore", URL, env=bucket.environment, check=False).stderr
    first = next(key for key, _ in bucket.written if "component" in key)

    bucket.before = lambda method, key: None
    bucket.written.clear()
    cluster.run("backup", URL, env=bucket.environment)
    assert first not in dict(bucket.written) and not bucket.keys("leases/")


def test_a_backup_outlasts_a_leader_that_dies_in_it(cluster: Cluster, bucket: s3.StandIn) -> None:
    add(cluster[0], 1, 300_000)
    with held_up(bucket, "PUT data/.*/0/.*component", cluster, "backup", URL, only_first=True) as backup:
        leader = cluster.leader("t")
        leader.kill()
        assert backup.wait() == 0
    cluster.run("restore", URL, "--table", "t", "--as", "u", env=bucket.environment)
    # It never had the restore's files, and must get them from the others.
    leader.start()
    cluster.await_health()
    leaders = "SELECT node FROM millrace.replicas WHERE table_name = 'u' AND role = 'leader'"
    eventually(lambda: (leader.address,) in leader.sql(leaders))
    assert held(leader, "u") == 300_000


def test_a_backup_starts_over_if_a_column_is_dropped(cluster: Cluster, bucket: s3.StandIn) -> None:
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, needed int NOT NULL, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1)""")
    node.sql("INSERT INTO t VALUES (1, '2024-01-01Z', 1)")
    with held_up(bucket, "PUT data/.*/0/", cluster, "backup", URL, only_first=True) as backup:
        node.sql("ALTER TABLE t DROP COLUMN needed")
        node.sql("INSERT INTO t VALUES (2, '2024-01-01Z')")
        cluster.leader("t").restart()
        assert backup.wait() == 0
    cluster.run("restore", URL, "--table", "t", "--as", "u", env=bucket.environment)
    assert [len(row) for row in node.sql("TABLE u")] == [2, 2]


def test_an_interrupted_restore_leaves_its_table_closed(cluster: Cluster, bucket: s3.StandIn,
                                                        tmp_path: Path) -> None:
    node = cluster[0]
    add(node, 1, 100_000)
    cluster.run("backup", URL, env=bucket.environment)
    node.sql("DROP TABLE t")
    with held_up(bucket, "GET data/.*/2/.*component", cluster, "restore", URL) as restore:
        restore.kill()
    for path, body in [("sql", "SELECT count(*) FROM t"), ("sql", "TABLE t_aside"),
                       ("sql", "INSERT INTO t VALUES (0, '2024-01-01Z')"),
                       ("tables/t/records", "id,ts\n0,2024-01-01T00:00Z\n")]:
        assert b"is being restored" in node.http(f"/v1/{path}", body).body
    assert "t is left out" in cluster.run("backup", tmp_path).stdout

    cluster.run("restore", URL, env=bucket.environment)
    add(node, 99_001, 101_000)
    assert held(node) == 101_000


def test_keep_deletes_only_what_no_backup_needs(cluster: Cluster, bucket: s3.StandIn,
                                                make_cluster: Callable[..., Cluster]) -> None:
    def keep_one(of: Cluster = cluster) -> str:
        return of.run("backup", URL, "--keep", 1, env=bucket.environment).stdout

    def components() -> list[str]:
        return [key for key in bucket.keys("data/") if "component" in key]

    node = cluster[0]
    add(node, 1, 100_000)
    # Its files are all there, and no manifest names them.
    with held_up(bucket, "PUT backups/", cluster, "backup", URL, only_first=True) as slow:
        node.sql("DROP TABLE t")
        assert "is running" in keep_one()
        [empty] = names(URL, env=bucket.environment)
    assert slow.returncode == 0
    [full] = set(names(URL, env=bucket.environment)) - {empty}

    other = make_cluster()
    other.form()
    assert "of another cluster" in keep_one(other)
    other.run("restore", URL, "--backup", full, env=bucket.environment)
    assert held(other[0]) == 100_000

    add(node, 1, 100_000)
    with held_up(bucket, "PUT backups/", cluster, "backup", URL) as killed:
        killed.kill()
    node.sql("DROP TABLE t")
    [lease] = bucket.keys("leases/")
    bucket.objects[lease] = b"", bucket.objects[lease][1] - timedelta(minutes=1)
    assert components() and f"Removed backup {full}" in keep_one()
    assert not components() and not bucket.keys("leases/")


def test_a_backup_starts_over_if_its_files_are_deleted(cluster: Cluster, bucket: s3.StandIn) -> None:
    """That is what `--keep` does to one that was paused for longer than its lease."""
    add(cluster[0], 1, 10)
    with held_up(bucket, "PUT data/.*tables", cluster, "backup", URL) as paused:
        for key in bucket.keys("data/"):
            del bucket.objects[key]
    assert paused.returncode == 0
    cluster.run("restore", URL, "--table", "t", "--as", "u", env=bucket.environment)
    assert held(cluster[0], "u") == 10


def test_a_backup_waits_for_files_to_be_deleted(cluster: Cluster, bucket: s3.StandIn) -> None:
    add(cluster[0], 1, 10)
    cluster.run("backup", URL, env=bucket.environment)
    add(cluster[0], 11, 20)
    with held_up(bucket, "DELETE data/", cluster, "backup", URL, "--keep", "1"):
        bucket.written.clear()
        waiting = subprocess.Popen([PROGRAM, "backup", URL, "--cluster", cluster.addresses],
                                   env=bucket.environment)
        eventually(lambda: sum(key.startswith("leases/use") for key, _ in bucket.written) > 1)
        assert all(key.startswith("leases/") for key, _ in bucket.written)
    assert waiting.wait() == 0


@pytest.mark.parametrize("command", ["backup", "restore"])
def test_a_location_that_cannot_be_used_is_refused(shared_cluster: Cluster, bucket: s3.StandIn,
                                                   tmp_path: Path, command: str) -> None:
    cases: list[tuple[str, dict[str, str], str]] = [
        ("s3:/lake/x", {}, "s3:/ is not supported"), ("s3://", {}, "name of a bucket"),
        (f"{URL}/../x", {}, '".."'), (URL, {"AWS_SECRET_ACCESS_KEY": ""}, "AWS_SECRET_ACCESS_KEY"),
        (URL, {"AWS_ENDPOINT_URL": str(bucket.port)}, "AWS_ENDPOINT_URL"),
        (URL, {"AWS_SESSION_TOKEN": "a\r\nb: c"}, "line break"),
        (URL, {"AWS_REGION": "elsewhere"}, "SignatureDoesNotMatch")]
    for scheme in "gs", "https", "file":
        cases.append((f"{scheme}://lake/x", {}, f"{scheme}:// is not supported"))
    for location, settings, complaint in cases:
        done = shared_cluster.run(command, location, cwd=tmp_path, env=bucket.environment | settings,
                                  check=False)
        assert done.returncode != 0 and complaint in done.stderr
    assert not any(tmp_path.iterdir()) and not bucket.objects


def test_an_endpoint_must_have_a_certificate_that_is_trusted(cluster: Cluster, tmp_path: Path) -> None:
    certificate, key = tmp_path / "certificate", tmp_path / "key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=bucket",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key],
                   check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    server = s3.StandIn()
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    environment = server.environment | {"AWS_ENDPOINT_URL": f"https://{server.port}"}
    add(cluster[0], 1, 10)
    with server:
        assert "certificate" in cluster.run("backup", URL, env=environment, check=False).stderr
        environment["AWS_CA_BUNDLE"] = str(certificate)
        assert "this process" not in cluster.run("backup", URL, env=environment).stdout
        server.redirects_to = f"http://{server.port}"
        assert "status 307" in cluster.run("backup", URL, env=environment, check=False).stderr

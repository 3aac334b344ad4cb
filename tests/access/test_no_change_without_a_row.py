"""No change is made without a row in the audit log, and the log stops only what it must."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Cluster, eventually
from harness.logins import basic
from harness.shims import form_with_shims, set_shims
from harness.small_disks import await_reserve
from harness.staff import Staff


def test_a_change_whose_row_no_disk_takes_is_not_made(cluster: Cluster) -> None:
    staff = Staff(cluster)
    for node in cluster.nodes:
        eventually(lambda: any(b"bob" in path.read_bytes() for path in node.data.glob("audit/*")))
        (node.data / "audit").rename(node.data / "away")
    staff.run("INSERT INTO readings VALUES (1, now(), 1)")
    changes = ["ALTER USER ann SUPERUSER", "DELETE FROM readings"]
    with ThreadPoolExecutor() as pool:
        assert list(pool.map(staff.refusal, changes)) == ["57P03", "57P03"]
    effects = "SELECT (SELECT count(*) FROM readings), rolsuper FROM pg_roles WHERE rolname = 'ann'"
    assert staff.run(effects, node=1) == [(1, False)]

    for node in cluster.nodes:
        (node.data / "away").rename(node.data / "audit")
    for change in changes:
        staff.run(change)
    cluster[0].wipe()
    rows = "SELECT action, outcome FROM millrace.audit_log WHERE action ~ 'ALTER|DELETE' ORDER BY 1, at"
    eventually(lambda: staff.refusal(rows, node=1) is None)
    assert staff.run(rows, node=1) == [
        (action, outcome) for action in ("ALTER ROLE", "DELETE") for outcome in ("failed", "ok")]


def test_an_administrator_drops_what_fills_the_disks(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    staff = Staff(cluster)
    set_shims(cluster.nodes, "free_bytes", 24 << 20)
    eventually(lambda: staff.refusal("DROP TABLE IF EXISTS places") is None)
    assert sum(any(b"DROP TABLE" in path.read_bytes() for path in node.data.glob("audit/*"))
               for node in cluster.nodes) >= 2


def test_the_row_of_a_change_on_full_disks_outlives_a_crash(make_cluster: Callable[..., Cluster]) -> None:
    form_with_shims(cluster := make_cluster())
    staff = Staff(cluster)
    for node in cluster.nodes:
        await_reserve(node.data)
    set_shims(cluster.nodes, "free_bytes", 1)
    eventually(lambda: staff.refusal("DROP TABLE IF EXISTS places") is None, 30)
    cluster[0].kill()
    set_shims(cluster.nodes, "free_bytes", 1 << 40)
    cluster[0].start()
    login = basic("root", "root")
    eventually(lambda: cluster[0].http("/v1/sql", "TABLE millrace.audit_log", login).status == 200)
    assert staff.audited("outcome", "action = 'DROP TABLE' AND outcome = 'ok'")


def test_a_correction_by_version_has_a_row(cluster: Cluster, tmp_path: Path) -> None:
    staff = Staff(cluster)
    staff.run("""CREATE TABLE t (ts timestamptz PRIMARY KEY, version bigint NOT NULL)
                 WITH (event_time = ts, version_column = version, partitions = 1);
                 GRANT INSERT, UPDATE ON t TO ann, bob""")
    staff.run("INSERT INTO t VALUES ('2025-01-01Z', 1)", "bob")
    staff.run("INSERT INTO t VALUES ('2025-01-01Z', 2)", "ann")
    csv = "ts,version\n2025-01-01T00:00:00Z,{}\n".format
    cluster[0].http("/v1/tables/t/records", csv(3), {"Content-Type": "text/csv", **basic("ann", "ann")})
    (tmp_path / "t.csv").write_text(csv(4))
    (tmp_path / "password").write_text("ann")
    cluster.run("feed", "t", tmp_path / "t.csv", "--user", "ann", "--password-file", tmp_path / "password")
    assert staff.run("SELECT version FROM t") == [(4,)]
    assert set(staff.audited("user_name, port, object", "action = 'CORRECT' AND outcome = 'ok'")) == {
        ("ann", port, "t") for port in ("sql", "http", "listen")}
    assert staff.audited("outcome", "action = 'CORRECT' AND outcome <> 'ok'") == []


def test_a_correction_waits_for_its_row_and_a_new_record_does_not(cluster: Cluster, tmp_path: Path) -> None:
    staff = Staff(cluster)
    staff.run("""CREATE TABLE t (ts timestamptz PRIMARY KEY, version bigint NOT NULL)
                 WITH (event_time = ts, version_column = version, partitions = 1)""")
    for node in cluster.nodes:
        eventually(lambda: any(b"CREATE TABLE" in path.read_bytes() for path in node.data.glob("audit/*")))
        (node.data / "audit").rename(node.data / "away")
    staff.run("INSERT INTO t VALUES ('2025-01-01Z', 1), ('2025-01-02Z', 1)")
    (tmp_path / "t.csv").write_text("ts,version\n2025-01-02T00:00:00Z,2\n")
    cluster.command_environment = {"MILLRACE_USER": "root", "MILLRACE_PASSWORD": "root"}
    with ThreadPoolExecutor() as pool:
        feed = pool.submit(cluster.run, "feed", "t", tmp_path / "t.csv")
        refusal = staff.refusal("INSERT INTO t VALUES ('2025-01-01Z', 2)")
        versions = staff.run("SELECT version FROM t")
        for node in cluster.nodes:
            (node.data / "away").rename(node.data / "audit")
        feed.result()
    assert (refusal, versions) == ("57P03", [(1,), (1,)])
    staff.run("INSERT INTO t VALUES ('2025-01-01Z', 2)")
    assert staff.run("SELECT version FROM t") == [(2,), (2,)]

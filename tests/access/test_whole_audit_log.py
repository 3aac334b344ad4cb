"""The audit log has what really happened, whatever the size of a commit, and keeps it through damage."""

from base64 import b64encode
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster, eventually
from harness.staff import Staff, stream_table


def test_a_large_commit_has_all_its_rows(cluster: Cluster) -> None:
    staff = Staff(cluster)
    roles = [f"operator_{number:050}" for number in range(20)]
    staff.run(";".join(f"CREATE ROLE {role}" for role in roles))
    grant = f"GRANT SELECT ON {', '.join(['total'] * 5000)} TO {', '.join(roles)}"
    staff.run(f"ALTER USER ann SUPERUSER; {grant}", node=1)
    cluster[1].wipe()
    eventually(lambda: staff.refusal("TABLE millrace.audit_log LIMIT 1") is None)
    counts = dict(staff.audited("action, count(*)", "outcome = 'ok' GROUP BY 1"))
    assert (counts.get("ALTER ROLE"), counts.get("GRANT")) == (1, 5000)


def test_a_user_without_rights_pushes_out_no_row_of_another(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("GRANT admin ON places TO ann")
    staff.run("DROP TABLE places", "ann")
    for number in range(200):
        staff.run("DROP VIEW IF EXISTS " + ", ".join([f"v{number:060}"] * 500), "bob")
    assert staff.audited("count(*)", f"object = 'v{0:060}'") == [(0,)]
    assert staff.audited("user_name, object", "action = 'DROP TABLE'") == [("ann", "places")]


def test_outcomes_follow_the_steps_that_a_write_saved(cluster: Cluster) -> None:
    staff = Staff(cluster)
    for table, changes in [
            ("renamed", "ALTER TABLE readings ADD COLUMN volts int; ALTER TABLE readings RENAME TO renamed"),
            ("live", f"{stream_table('staging')}; ALTER TABLE staging RENAME TO live"),
            ("readings", "ALTER TABLE readings SET (retention = '1 day', lateness = '1 s')")]:
        block = f"BEGIN; {changes}; INSERT INTO {table} VALUES (1, now(), 1); ROLLBACK"
        assert staff.refusal(block) == "0A000"
    assert dict(staff.audited("detail, outcome", "action = 'ALTER TABLE' OR object = 'staging'")) == {
        "add volts": "ok", "rename to renamed": "rolled back", None: "ok", "rename to live": "ok",
        "set lateness": "ok", "set retention": "rolled back"}
    assert staff.run("SELECT count(volts), count(*) FROM readings, live") == [(0, 2)]
    assert staff.run("SELECT count(retention) FROM millrace.tables") == [(0,)]


def test_a_backup_has_a_row(cluster: Cluster, tmp_path: Path) -> None:
    staff = Staff(cluster)
    (tmp_path / "password").write_text("root")
    cluster.run("backup", tmp_path / "copy", "--user", "root", "--password-file", tmp_path / "password")
    assert ("root", "ok") in staff.audited("user_name, outcome", "action = 'BACKUP'")


def test_a_damaged_file_is_found_and_fetched_again(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(3, ["--scrub-every", 1])
    cluster.form()
    cluster[0].sql("CREATE VIEW first AS SELECT 1")
    files = [eventually(lambda: [path for path in node.data.glob("audit/*")
                                 if path.read_bytes().count(b"first") == 2])[0] for node in cluster.nodes]
    whole = files[0].read_bytes()
    for path in files:
        path.write_bytes(whole.replace(b"first", b"firsu"))
        eventually(lambda: path.read_bytes() == whole, 20)


def test_a_refusal_has_its_row_though_the_client_is_told_of_an_earlier_write(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("GRANT INSERT ON readings TO ann")
    login = {"Authorization": "Basic " + b64encode(b"ann:ann").decode()}
    for refused in ("TABLE places", "DROP TABLE places"):
        text = f"INSERT INTO readings VALUES (1, now(), 1); {refused}"
        assert staff.refusal(text, "ann") == "40003"
        assert cluster[0].http("/v1/sql", text, login).json()["error"]["code"] == "40003"
    assert set(staff.audited("port, action", "outcome = 'refused' AND object = 'places'")) == {
        (port, action) for port in ("sql", "http") for action in ("SELECT", "DROP TABLE")}

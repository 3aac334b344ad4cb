"""millrace.audit_log has each login, refusal and change, and nothing that a statement said."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import psycopg
import pytest
from psycopg import errors

from harness.cluster import Cluster, Node, eventually, fetch
from harness.logins import basic

TABLE = """CREATE TABLE t (k text, ts timestamptz, v text, PRIMARY KEY (k, ts))
           WITH (event_time = ts, partitions = 2)"""
VIEW = """CREATE MATERIALIZED VIEW m AS SELECT window_end, count(*) FROM TUMBLE(t, ts, INTERVAL '1 minute')
          GROUP BY window_end"""


def run(node: Node, statement: str, user: str = "boss") -> list[tuple[Any, ...]]:
    return node.sql(statement, user=user, password=f"{user}-hush")


def changes(node: Node, columns: str = "action, object, outcome") -> list[tuple[Any, ...]]:
    return run(node, f"SELECT {columns} FROM millrace.audit_log WHERE action <> 'LOGIN' ORDER BY at")


def stored(node: Node) -> bytes:
    return b"".join(path.read_bytes() for path in node.data.glob("audit/*"))


def test_each_change_has_a_row_and_no_row_has_a_value(cluster: Cluster) -> None:
    row = "INSERT INTO t VALUES ('hush', '2025-01-01Z', 'hush')"
    statements: list[tuple[str, list[tuple[str, str | None, str | None]]]] = [
        (TABLE, [("CREATE TABLE", "t", None)]),
        ("CREATE USER boss PASSWORD 'boss-hush'", [("CREATE ROLE", "boss", "password")]),
        ("CREATE ROLE staff", [("CREATE ROLE", "staff", None)]),
        ("CREATE USER ann PASSWORD 'hush' IN ROLE staff",
         [("CREATE ROLE", "ann", "password, in role staff")]),
        ("ALTER USER ann SUPERUSER NOLOGIN", [("ALTER ROLE", "ann", "superuser, nologin")]),
        ("ALTER ROLE ann SET application_name = 'hush'", [("ALTER ROLE", "ann", "application_name")]),
        ("GRANT SELECT, INSERT ON t TO ann, staff", [("GRANT", "t", "select, insert to ann, staff")]),
        ("REVOKE staff FROM ann", [("REVOKE ROLE", "staff", "from ann")]),
        (row, []),
        (f"{row} ON CONFLICT DO NOTHING", []),
        ("SELECT * FROM t", []),
        (f"{row} ON CONFLICT (k, ts) DO UPDATE SET v = 'hush 2'", [("UPSERT", "t", None)]),
        ("PREPARE p AS UPDATE t SET v = $1 WHERE k = 'hush'; EXECUTE p('hush 3')", [("UPDATE", "t", None)]),
        ("DELETE FROM t WHERE k = 'hush'", [("DELETE", "t", None)]),
        ("""CALL erase(lower('T'), '{"k": "hush"}')""", [("ERASE", "t", None)]),
        ("VACUUM t", [("VACUUM", "t", None)]),
        (VIEW, [("CREATE MATERIALIZED VIEW", "m", None)]),
        ("CALL seal('t', '2025-01-02Z')", [("SEAL", "t", None)]),
        ("CALL restate('t', '2025-01-01Z', '2025-01-02Z')", [("RESTATE", "t", None)]),
        ("ALTER TABLE t ADD COLUMN w int", [("ALTER TABLE", "t", "add w")]),
        ("ALTER TABLE t DROP COLUMN w", [("ALTER TABLE", "t", "drop w")]),
        ("ALTER TABLE t SET (zone = 'UTC', lateness = '1s'), RESET (frozen_before)",
         [("ALTER TABLE", "t", "set zone, lateness; reset frozen_before")]),
        ("CALL pause_merges('0')", [("PAUSE_MERGES", None, None)]),
        ("CREATE VIEW p AS SELECT k FROM t WHERE v = 'hush'", [("CREATE VIEW", "p", None)]),
        ("ALTER VIEW p RENAME TO q", [("ALTER VIEW", "p", "rename to q")]),
        ("CREATE TABLE r (k text PRIMARY KEY)", [("CREATE TABLE", "r", None)]),
        ("ALTER TABLE r RENAME COLUMN k TO j", [("ALTER TABLE", "r", "rename k to j")]),
        ("CREATE TABLE s AS SELECT 'hush' AS k", [("CREATE TABLE", "s", None)]),
        ("TRUNCATE r", [("TRUNCATE", "r", None)]),
        ("DROP TABLE public.t CASCADE", [
            ("DROP TABLE", "t", "cascade"), ("DROP MATERIALIZED VIEW", "m", "by cascade"),
            ("DROP VIEW", "q", "by cascade")])]
    for statement, _ in statements:
        run(cluster[1], statement)
    assert changes(cluster[2], "action, object, detail") == [row for _, rows in statements for row in rows]
    assert set(changes(cluster[0], "user_name, client, node, port, outcome, sqlstate, count")) == {
        ("boss", "127.0.0.1", cluster[1].address, "sql", "ok", "00000", 1)}

    with pytest.raises(errors.UndefinedTable):
        run(cluster[1], "CALL erase('hush', 't')")
    run(cluster[1], "DROP ROLE ann, staff")
    assert sorted(changes(cluster[0], "action, object, outcome, sqlstate")[-3:]) == [
        ("DROP ROLE", "ann", "ok", "00000"), ("DROP ROLE", "staff", "ok", "00000"),
        ("ERASE", None, "failed", "42P01")]
    for node in cluster.nodes:
        eventually(lambda: b"DROP ROLE" in stored(node))
        assert b"hush" not in stored(node)


def test_a_change_in_a_transaction_has_the_outcome_that_it_really_had(cluster: Cluster) -> None:
    with cluster[0].connect() as session:
        for statement in ["BEGIN", "CREATE VIEW kept AS SELECT 1", "SAVEPOINT s",
                          "CREATE VIEW undone AS SELECT 1", "SELECT 1 / 0", "ROLLBACK TO s", "COMMIT",
                          "CREATE VIEW grouped AS SELECT 1; SELECT 1 / 0",
                          "BEGIN", TABLE, "CREATE VIEW beside AS SELECT 1",
                          "INSERT INTO t VALUES ('a', now(), 'b')", "DELETE FROM t WHERE k = 'a'", "ROLLBACK",
                          "BEGIN", "CREATE VIEW raced AS SELECT 1"]:
            with suppress(errors.DivisionByZero, errors.FeatureNotSupported):
                session.execute(statement.encode())
        cluster[1].sql("CREATE TABLE raced (k int PRIMARY KEY)")
        with pytest.raises(errors.SerializationFailure):
            session.execute("COMMIT")
    assert cluster[0].http("/v1/sql", "BEGIN; CREATE VIEW abandoned AS SELECT 1").status == 400
    assert sorted(changes(cluster[2])) == [
        ("CREATE TABLE", "raced", "ok"), ("CREATE TABLE", "t", "ok"),
        ("CREATE VIEW", "abandoned", "rolled back"), ("CREATE VIEW", "beside", "rolled back"),
        ("CREATE VIEW", "grouped", "rolled back"), ("CREATE VIEW", "kept", "ok"),
        ("CREATE VIEW", "raced", "failed"), ("CREATE VIEW", "undone", "rolled back"), ("DELETE", "t", "ok")]


def test_logins_and_refusals_on_every_port(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster[0]
    run(node, f"""{TABLE}; {VIEW}; CREATE USER boss PASSWORD 'boss-hush';
                  CREATE USER ann PASSWORD 'ann-hush'""")
    for statement in "SELECT * FROM t", "DROP TABLE t", "SELECT * FROM millrace.audit_log":
        with pytest.raises(errors.InsufficientPrivilege):
            run(node, statement, "ann")
    with pytest.raises(psycopg.OperationalError):
        node.sql("SELECT 1", user="ann", password="wrong-hush")
    for password, status in ("ann-hush", 403), ("wrong-hush", 401):
        for path, body in [("/v1/sql", "DELETE FROM t"), ("/v1/tables/t/records", "{}"),
                           ("/v1/subscribe?view=m", None)]:
            headers = basic("ann", password) | {"Content-Type": "application/x-ndjson"}
            assert node.http(path, body, headers).status == status
        (tmp_path / "password").write_text(password)
        assert cluster.run("watch", "m", "--user", "ann", "--password-file", tmp_path / "password",
                           check=False).returncode != 0
    token = node.http("/v1/tokens", "", basic("ann", "ann-hush")).json()
    fetch(f"{node.url}/v1/tokens/{token['id']}", None, basic("ann", "ann-hush"), "DELETE")
    run(node, "ALTER ROLE ann CONNECTION LIMIT 0")
    with pytest.raises(psycopg.OperationalError):
        run(node, "SELECT 1", "ann")

    assert set(run(cluster[1], """SELECT port, action, object, sqlstate FROM millrace.audit_log
                                  WHERE user_name = 'ann' AND client = '127.0.0.1'
                                  AND outcome IN ('ok', 'refused')""")) == {
        *((port, "LOGIN", None, code) for port in ("sql", "http", "listen") for code in ("00000", "28P01")),
        ("sql", "SELECT", "t", "42501"), ("sql", "DROP TABLE", "t", "42501"),
        ("sql", "SELECT", None, "42501"), ("sql", "CONNECT", None, "53300"),
        ("http", "DELETE", "t", "42501"), ("http", "INSERT", "t", "42501"),
        ("http", "SUBSCRIBE", "m", "42501"), ("listen", "REQUEST", "m", "42501"),
        ("http", "CREATE TOKEN", "ann", "00000"), ("http", "REVOKE TOKEN", "ann", "00000")}
    assert b"hush" not in stored(node) and token["token"].encode() not in stored(node)

    before = changes(node)
    for statement in ["DELETE FROM {}", "UPDATE {} SET count = 0", "TRUNCATE {}", "DROP TABLE {}",
                      "INSERT INTO {} (count) VALUES (1)", "GRANT SELECT ON {} TO ann"]:
        with pytest.raises(psycopg.Error):
            run(node, statement.format("millrace.audit_log"))
    assert changes(node)[:len(before)] == before


def test_floods_are_counted(cluster: Cluster) -> None:
    run(cluster[0], "CREATE USER boss PASSWORD 'boss-hush'")
    for number in range(200):
        assert cluster[0].http("/v1/views", None, basic(f"hush{number}", "guess")).status == 401
        assert cluster[0].http("/v1/views", None, basic("boss", "boss-hush")).status == 200
    assert run(cluster[1], """SELECT user_name, outcome, count, last_at > at FROM millrace.audit_log
                              WHERE port = 'http' ORDER BY at""") == [(None, "refused", 200, True),
                                                                      ("boss", "ok", 200, True)]
    assert len(stored(cluster[0])) < 4000 and b"hush" not in stored(cluster[0])


def test_rows_outlast_kills_and_each_disk_in_turn(cluster: Cluster) -> None:
    expected = []
    for number, node in enumerate(cluster.nodes):
        node.sql(f"CREATE VIEW view{number} AS SELECT 1")
        expected.append(("CREATE VIEW", f"view{number}", "ok"))
        node.wipe()
        assert changes(cluster[number - 1]) == expected
        node.start()
        cluster.run("status", "--wait", 120)
        eventually(lambda: all(stored(node).count(name.encode()) == 2 for _, name, _ in expected))
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    cluster.run("status", "--wait", 120)
    assert changes(cluster[0]) == expected


def test_commands_have_rows_and_a_backup_has_none(cluster: Cluster, make_cluster: Callable[..., Cluster],
                                                  tmp_path: Path) -> None:
    cluster[0].sql(TABLE)
    cluster.run("backup", tmp_path / "backup")
    restored = make_cluster()
    restored.form()
    restored.run("restore", tmp_path / "backup")
    assert set(changes(restored[1])) == {("RESTORE", "t", "ok")}

    run(cluster[0], "CREATE USER boss PASSWORD 'boss-hush'; CREATE USER ann PASSWORD 'ann-hush' NOLOGIN")
    (tmp_path / "password").write_text("boss-hush")
    login = ["--user", "boss", "--password-file", str(tmp_path / "password")]
    drained = cluster[2].address
    cluster.run("drain", drained, *login)
    cluster.run("drain", drained, "--undo", *login)
    cluster.run("upgrade", "--finalize", *login)
    cluster.run("unlock", "ann")
    assert run(cluster[1], """SELECT user_name, action, object, detail = 'undo' FROM millrace.audit_log
                              WHERE port = 'listen' AND client = '127.0.0.1' AND action <> 'LOGIN'
                              AND action <> 'BACKUP' AND outcome = 'ok' ORDER BY at""") == [
        ("boss", "DRAIN", drained, None), ("boss", "DRAIN", drained, True),
        ("boss", "FINALIZE UPGRADE", None, False), (None, "UNLOCK", "ann", None)]


def test_a_recovery_keeps_the_rows_and_adds_its_own(cluster: Cluster) -> None:
    cluster[1].sql("CREATE VIEW first AS SELECT 1")
    cluster.run("status", "--wait", 120)
    eventually(lambda: stored(cluster[0]).count(b"first") == 2)
    cluster[1].wipe()
    cluster[2].wipe()
    cluster.run("recover", "--accept-loss", "--give-up", f"{cluster[1].address},{cluster[2].address}")
    assert changes(cluster[0]) == [("CREATE VIEW", "first", "ok"), ("RECOVER", None, "ok")]

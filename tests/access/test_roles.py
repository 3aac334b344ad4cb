"""Members have their roles' rights, settings and limits, on every node."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import psycopg
import pytest
from psycopg import errors

from harness.cluster import Cluster, Node, eventually
from harness.logins import basic


def run(node: Node, user: str, statement: str) -> list[tuple[Any, ...]]:
    return node.sql(statement, user=user, password=user)


@pytest.fixture
def boss(cluster: Cluster) -> Callable[[str], object]:
    """Runs a statement as the administrator. Ann is among the analysts, who are staff, who may read t."""
    cluster[0].sql("CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 2)")
    with pytest.raises(errors.InvalidParameterValue, match="first role"):
        cluster[0].sql("CREATE ROLE staff")
    cluster[0].sql("CREATE USER boss PASSWORD 'boss'")
    run(cluster[0], "boss", """CREATE ROLE staff; CREATE ROLE analysts IN ROLE staff;
                               GRANT SELECT ON t TO staff;
                               CREATE USER ann PASSWORD 'ann'; GRANT analysts TO ann""")
    return lambda statement: run(cluster[0], "boss", statement)


def may(node: Node, statement: str) -> bool:
    try:
        run(node, "ann", statement)
    except errors.InsufficientPrivilege:
        return False
    return True


def test_rights_come_and_go_with_each_link(cluster: Cluster, boss: Callable[[str], object]) -> None:
    boss("GRANT INSERT ON t TO staff")
    for change, is_allowed in [
            ("SELECT 1", True),
            ("REVOKE analysts FROM ann", False), ("ALTER GROUP analysts ADD USER ann", True),
            ("REVOKE staff FROM analysts", False), ("GRANT staff TO analysts", True),
            ("REVOKE ALL ON t FROM staff", False), ("GRANT read, write TO staff", True),
            ("GRANT ALL ON t TO ann; REVOKE analysts FROM ann", True),
            ("REVOKE ALL ON t FROM ann; GRANT analysts TO ann", True),
            ("DROP ROLE analysts", False), ("CREATE ROLE analysts IN ROLE staff", False)]:
        boss(change)
        assert may(cluster[1], "SELECT * FROM t") == is_allowed, change
        assert may(cluster[2], "INSERT INTO t VALUES (now())") == is_allowed, change


def test_what_a_role_cannot_do(cluster: Cluster, boss: Callable[[str], object]) -> None:
    for statement, message in [("GRANT ann TO staff", "is a member of"),
                               ("GRANT nobody TO ann", "does not exist"),
                               ("REVOKE SELECT ON t FROM ann", "one of their roles"),
                               ("CREATE ROLE write", "reserved"),
                               ("ALTER ROLE staff SET statement_timeout = 'soon'", "statement_timeout")]:
        with pytest.raises(psycopg.Error, match=message):
            boss(statement)
    boss("ALTER ROLE staff SUPERUSER LOGIN")
    for statement in "GRANT boss TO ann", "ALTER ROLE ann CONNECTION LIMIT 9", "ALTER ROLE staff RESET ALL":
        assert not may(cluster[1], statement)
    with pytest.raises(psycopg.Error, match="without an administrator"):
        boss("ALTER ROLE boss NOSUPERUSER")
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        run(cluster[1], "staff", "SELECT 1")
    assert cluster[1].http("/v1/sql", "SELECT 1", basic("staff", "")).status == 401


def test_settings_and_limits(cluster: Cluster, boss: Callable[[str], object]) -> None:
    for change, timeout in [("staff SET statement_timeout = '1min'", "1min"),
                            ("ann SET statement_timeout TO 50000", "50s"),
                            ("ann RESET statement_timeout", "1min"), ("staff RESET ALL", "0")]:
        boss(f"ALTER ROLE {change}")
        assert run(cluster[1], "ann", "SHOW statement_timeout") == [(timeout,)]

    def status() -> int:
        return cluster[2].http("/v1/sql", "SELECT 1", basic("ann", "ann")).status

    with cluster[1].connect(user="ann", password="ann"):
        boss("ALTER ROLE analysts CONNECTION LIMIT 1")
        with pytest.raises(psycopg.OperationalError, match="too many connections"):
            run(cluster[2], "ann", "SELECT 1")
        assert status() != 200
    eventually(lambda: status() == 200)


def test_creating_views_also_after_a_restore(cluster: Cluster, boss: Callable[[str], object],
                                             make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    assert may(cluster[1], "CREATE VIEW a AS SELECT * FROM t")
    boss("REVOKE CREATE ON SCHEMA public FROM PUBLIC")
    (tmp_path / "password").write_text("boss")
    cluster.run("backup", tmp_path / "backup", "--user", "boss", "--password-file", tmp_path / "password")
    restored = make_cluster()
    restored.form()
    restored.run("restore", tmp_path / "backup")
    for node in cluster[1], restored[1]:
        assert not may(node, "CREATE VIEW b AS SELECT * FROM t")
        run(node, "boss", "GRANT CREATE ON SCHEMA public TO staff")
        assert may(node, "CREATE VIEW b AS SELECT * FROM t")
        run(node, "boss", "REVOKE analysts FROM ann")
        assert not may(node, "SELECT * FROM t")

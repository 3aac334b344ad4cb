"""A restore into a cluster that has users of its own gives and takes none of their rights."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster
from harness.logins import new_secret


def run(cluster: Cluster, user: str, statement: str) -> list[tuple[Any, ...]]:
    return cluster[0].sql(statement, user=user, password=user)


@pytest.fixture
def restored(cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> Cluster:
    original = make_cluster()
    original.form()
    for each, user, table in (original, "ann", "theirs"), (cluster, "bob", "ours"):
        each[0].sql("CREATE USER boss PASSWORD 'boss'")
        run(each, "boss", f"""CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1);
                              CREATE ROLE staff; GRANT SELECT ON {table} TO staff;
                              CREATE USER {user} PASSWORD '{user}'; GRANT staff TO {user}""")
    run(original, "boss", "REVOKE CREATE ON SCHEMA public FROM PUBLIC")
    (tmp_path / "password").write_text("boss")
    for each, command in (original, "backup"), (cluster, "restore"):
        each.run(command, tmp_path / "backup", "--user", "boss", "--password-file", tmp_path / "password")
    return cluster


def test_users_keep_the_right_to_create_views(restored: Cluster) -> None:
    run(restored, "bob", "CREATE VIEW mine AS TABLE ours")
    assert run(restored, "bob", "TABLE mine") == [(1,)]


def test_a_restored_user_does_not_join_another_role_of_the_same_name(restored: Cluster) -> None:
    for user, granted, other in ("ann", "theirs", "ours"), ("bob", "ours", "theirs"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            run(restored, user, f"TABLE {other}")
        assert run(restored, user, f"TABLE {granted}") == [(1,)]


def test_the_secret_stands_in_for_an_administrator(make_cluster: Callable[..., Cluster],
                                                   tmp_path: Path) -> None:
    secret = ["--secret-file", new_secret(tmp_path / "secret")]
    (tmp_path / "password").write_text("admin")
    cluster = make_cluster(arguments=secret)
    cluster.form(*secret, "--admin-password-file", tmp_path / "password")
    run(cluster, "admin", "CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts)")
    run(cluster, "admin", "INSERT INTO t VALUES (now()); CALL open_feed('t', 'f')")
    cluster.run("backup", tmp_path / "backup", *secret)
    cluster.run("restore", tmp_path / "backup", "--table", "t", "--as", "u", *secret)
    assert run(cluster, "admin", "SELECT count(*) FROM u") == [(1,)]


def test_a_restored_view_passes_on_no_more_than_its_owner_has(cluster: Cluster, tmp_path: Path) -> None:
    cluster[0].sql("CREATE USER boss PASSWORD 'boss'")
    run(cluster, "boss", """CREATE TABLE pay (id int PRIMARY KEY); INSERT INTO pay VALUES (1);
                            CREATE USER ann PASSWORD 'ann'; CREATE USER bob PASSWORD 'bob';
                            GRANT SELECT ON pay TO ann""")
    run(cluster, "ann", "CREATE VIEW hers AS TABLE pay")
    run(cluster, "boss", "GRANT SELECT ON hers TO bob; REVOKE SELECT ON pay FROM ann")
    (tmp_path / "password").write_text("boss")
    arguments = [tmp_path / "backup", "--user", "boss", "--password-file", tmp_path / "password"]
    cluster.run("backup", *arguments)
    run(cluster, "boss", "DROP TABLE pay CASCADE; DROP USER bob")
    cluster.run("restore", *arguments)
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run(cluster, "bob", "TABLE hers")
    run(cluster, "boss", "GRANT SELECT ON pay TO ann")
    assert run(cluster, "bob", "TABLE hers") == [(1,)]


def test_users_regain_their_rights_on_what_is_restored_and_on_nothing_else(cluster: Cluster,
                                                                           tmp_path: Path) -> None:
    cluster[0].sql("CREATE USER boss PASSWORD 'boss'")
    run(cluster, "boss", """CREATE TABLE pay (id int PRIMARY KEY); INSERT INTO pay VALUES (1);
                            CREATE USER ann PASSWORD 'ann'; CREATE USER bob PASSWORD 'bob';
                            CREATE USER eve PASSWORD 'eve'; CREATE ROLE staff USER bob;
                            CREATE SCHEMA team AUTHORIZATION ann;
                            GRANT SELECT ON pay TO staff, eve; GRANT read TO ann""")
    run(cluster, "ann", "CREATE TABLE team.notes (id int PRIMARY KEY)")
    (tmp_path / "password").write_text("boss")
    arguments = [tmp_path / "backup", "--user", "boss", "--password-file", tmp_path / "password"]
    cluster.run("backup", *arguments)
    run(cluster, "boss", "DROP SCHEMA team CASCADE; DROP TABLE pay; REVOKE read FROM ann; DROP USER eve")
    run(cluster, "boss", "CREATE USER eve PASSWORD 'eve'")
    assert "grant those again: eve." in cluster.run("restore", *arguments).stdout
    assert run(cluster, "bob", "TABLE pay") == [(1,)]
    run(cluster, "ann", "DROP TABLE team.notes; CREATE VIEW team.one AS SELECT 1")
    for user in "ann", "eve":
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            run(cluster, user, "TABLE pay")

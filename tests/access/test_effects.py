"""A change needs the rights for all that it really does, when it commits."""

import pytest
from psycopg import errors

from harness.cluster import Cluster, Port
from harness.logins import basic
from harness.staff import JOIN, Staff, dimension, stream_table, windows


def test_cascade_drops_nothing_of_another_table(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("GRANT admin ON places TO ann; GRANT admin ON readings TO bob")
    for options in "WITH (retention = 'forever')", "":
        staff.run(f"CREATE MATERIALIZED VIEW billing {options} AS {windows(JOIN)}")
        assert staff.refusal("DROP TABLE places CASCADE", "ann") == "42501"
        staff.run("DROP VIEW billing")
    staff.run("CREATE VIEW names AS SELECT name FROM places")
    staff.run("DROP TABLE places CASCADE", "ann")

    staff.run(dimension("customers", ", colocate_with = readings"))
    assert staff.refusal("DROP TABLE readings CASCADE", "bob") == "42501"
    staff.run("GRANT admin ON customers TO bob")
    staff.run("DROP TABLE readings CASCADE", "bob")
    assert sorted(staff.audited("user_name, action, object, outcome", "detail = 'by cascade'")) == [
        ("ann", "DROP VIEW", "names", "ok"), ("bob", "DROP MATERIALIZED VIEW", "total", "ok"),
        ("bob", "DROP TABLE", "customers", "ok")]


def test_cascade_drops_no_publication_that_came_before_the_commit(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("GRANT SELECT ON readings TO ann")
    with staff.connect("ann") as ann:
        ann.execute(f"CREATE MATERIALIZED VIEW hers AS {windows()}".encode())
        ann.execute("BEGIN; DROP VIEW hers CASCADE")
        staff.run(f"""CREATE PUBLICATION pager FOR TABLE hers
                      WITH (connector = 'webhook', url = 'http://{Port()}/', enabled = false)""")
        with pytest.raises(errors.InsufficientPrivilege, match="pager"):
            ann.execute("COMMIT")


def test_only_its_administrator_closes_time_for_a_dimension(cluster: Cluster) -> None:
    staff = Staff(cluster)
    close = "ALTER TABLE readings SET (allowed_lateness = '0')"
    join = f"CREATE OR REPLACE MATERIALIZED VIEW hers AS {windows(JOIN)}"
    staff.run(f"{close}; GRANT SELECT ON readings, places TO ann; GRANT admin ON readings TO bob")
    assert staff.refusal(join, "ann") == "42501"
    staff.run(f"CREATE MATERIALIZED VIEW hers AS {windows()}", "ann")
    assert staff.refusal(join, "ann") == "42501"
    staff.run("ALTER TABLE readings RESET (allowed_lateness)")
    staff.run(join, "ann")
    assert staff.refusal(close, "bob") == "42501"
    staff.run(close)
    staff.run(f"CREATE MATERIALIZED VIEW another AS {windows(JOIN)}", "ann")


@pytest.mark.parametrize("right, view", [
    ("CREATE ON SCHEMA public", "VIEW hers AS TABLE readings"),
    ("admin ON bare", f"MATERIALIZED VIEW hers AS {windows(table='bare')}"),
    ("admin ON readings", f"MATERIALIZED VIEW hers AS {windows(size='7 days')}")],
    ids=["schema", "first", "long"])
def test_a_view_needs_its_rights_at_the_commit(cluster: Cluster, right: str, view: str) -> None:
    staff = Staff(cluster)
    staff.run(f"""{stream_table("bare")}; ALTER TABLE readings SET (retention = '1 day');
                  REVOKE CREATE ON SCHEMA public FROM PUBLIC; GRANT CREATE ON SCHEMA public TO ann;
                  GRANT read TO ann; GRANT {right} TO ann""")
    with staff.connect("ann") as ann:
        ann.execute(f"BEGIN; CREATE {view}".encode())
        staff.run(f"REVOKE {right} FROM ann")
        with pytest.raises(errors.InsufficientPrivilege):
            ann.execute("COMMIT")


def test_a_revoke_that_leaves_a_role_or_create_fails(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("""CREATE ROLE analysts; CREATE ROLE seniors IN ROLE analysts; GRANT analysts, seniors TO ann;
                 REVOKE CREATE ON SCHEMA public FROM PUBLIC;
                 GRANT CREATE ON SCHEMA public TO ann, analysts""")
    for statement in ("REVOKE CREATE ON SCHEMA public FROM ann", "REVOKE analysts FROM ann",
                      "ALTER GROUP analysts DROP USER ann"):
        assert staff.refusal(statement) == "0LP01", statement
    staff.run("REVOKE CREATE ON SCHEMA public FROM ann, analysts; REVOKE analysts, seniors FROM ann")


def test_an_administrator_who_can_log_in_remains(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run("ALTER USER ann SUPERUSER NOLOGIN")
    for statement in "DROP USER root", "REVOKE admin FROM root", "ALTER USER root NOSUPERUSER":
        assert staff.refusal(statement) == "2BP01", statement
    staff.run("ALTER USER ann LOGIN; DROP USER root")


def test_a_token_creates_no_user_without_a_password(cluster: Cluster) -> None:
    Staff(cluster)
    token = cluster[0].http("/v1/tokens", "", basic("root", "root")).json()["token"]
    reply = cluster[0].http("/v1/sql", "CREATE ROLE eve SUPERUSER", {"Authorization": f"Bearer {token}"})
    assert reply.status == 403

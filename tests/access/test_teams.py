"""Teams that share a cluster: what one may do to another, and what happens when they act at once."""

import base64
import re
from collections.abc import Callable
from pathlib import Path

import pytest

from harness.cluster import Cluster, eventually
from harness.postgres import ask
from harness.staff import Staff, stream_table


@pytest.fixture
def staff(cluster: Cluster) -> Staff:
    made = Staff(cluster)
    made.run("CREATE SCHEMA lab AUTHORIZATION ann; CREATE SCHEMA shut")
    cluster.command_environment = {"MILLRACE_USER": "root", "MILLRACE_PASSWORD": "root"}
    return made


def test_a_subscription_does_not_follow_a_table_out_of_reach(staff: Staff) -> None:
    def close_window(day: int) -> None:
        staff.run(f"INSERT INTO readings VALUES (1, '2020-01-0{day} 00:00Z', 1)")
        staff.run(f"CALL seal('readings', '2020-01-0{day} 12:00Z')")

    staff.run("GRANT SELECT ON readings TO ann")
    staff.run("CREATE TABLE lab.notes AS SELECT 1 AS id, 'first' AS note", "ann")
    with staff.connect("ann") as ann:
        ann.execute("""BEGIN; DECLARE c CURSOR FOR
                       SELECT note FROM subscribe('total', emit => 'final') JOIN lab.notes ON id = value""")
        close_window(1)
        assert ask(ann, "FETCH 1 FROM c").rows == [("first",)]
        staff.run("""DROP TABLE lab.notes; CREATE TABLE lab.notes AS SELECT 1 AS id, 'reloaded' AS note;
                     GRANT SELECT ON lab.notes TO ann""")
        close_window(2)
        assert ask(ann, "FETCH 1 FROM c").rows == [("reloaded",)]
        staff.run("ALTER TABLE lab.notes SET SCHEMA shut; UPDATE shut.notes SET note = 'secret'")
        staff.run("CREATE TABLE lab.notes AS SELECT 1 AS id, 'her own' AS note", "ann")
        close_window(3)
        assert ask(ann, "FETCH 1 FROM c").rows == [("her own",)]


def test_the_audit_log_names_a_schema_that_was_out_of_reach(staff: Staff) -> None:
    assert staff.refusal("TABLE shut.anything", "ann") == "42501"
    refused = "SELECT object FROM millrace.audit_log WHERE user_name = 'ann' AND outcome = 'refused'"
    assert eventually(lambda: staff.run(refused)) == [("shut",)]


def test_a_rename_and_a_move_do_not_undo_each_other(staff: Staff) -> None:
    with staff.connect("root") as root:
        for table, pending, meanwhile in [("readings", "RENAME TO renamed", "SET SCHEMA shut"),
                                          ("places", "SET SCHEMA shut", "RENAME TO sites")]:
            root.execute(f"BEGIN; ALTER TABLE {table} {pending}".encode())
            staff.run(f"ALTER TABLE {table} {meanwhile}", node=1)
            assert ask(root, "COMMIT").error == "40001"
    assert staff.run("SELECT table_name FROM millrace.tables ORDER BY 1") == [("shut.readings",), ("sites",)]


def test_a_table_that_is_given_away_twice_has_one_owner(staff: Staff) -> None:
    with staff.connect("root") as root:
        root.execute("BEGIN; ALTER TABLE readings OWNER TO ann")
        staff.run("ALTER TABLE readings OWNER TO bob", node=1)
        assert ask(root, "COMMIT").error == "40001"
    assert [staff.refusal("SELECT * FROM readings", user) for user in ("ann", "bob")] == ["42501", None]


def test_a_cursor_on_a_system_table_ends_with_usage(staff: Staff) -> None:
    staff.run("GRANT SELECT ON readings, places TO ann")
    with staff.connect("ann") as ann:
        ann.execute("BEGIN; DECLARE c CURSOR FOR SELECT table_name FROM millrace.tables ORDER BY 1")
        assert ask(ann, "FETCH 1 FROM c").rows == [("places",)]
        staff.run("REVOKE USAGE ON SCHEMA public FROM PUBLIC")
        assert ask(ann, "FETCH 1 FROM c").error == "42501"


def test_members_grant_the_tables_of_their_role(staff: Staff) -> None:
    staff.run("""CREATE ROLE team; ALTER TABLE readings OWNER TO team; GRANT admin ON readings TO ann""")
    assert staff.refusal("GRANT SELECT ON readings TO bob", "ann") == "42501"
    staff.run("GRANT team TO ann")
    staff.run("GRANT SELECT ON total TO bob", "ann")
    assert staff.run("SELECT * FROM total", "bob") == []


def test_owners_leave_room_for_an_administrator(staff: Staff) -> None:
    wide = ", ".join(f"c{column} text DEFAULT repeat('x', 1000)" for column in range(1600))
    large = "SELECT repeat(n::text, 250000) AS body FROM generate_series(1000, 1023) n"
    for name, definition, fitting in [("wide", f"({wide})", 9), ("large", f"AS {large}", 2)]:
        for number in range(fitting):
            staff.run(f"CREATE TABLE lab.{name}{number} {definition}", "ann")
        assert staff.refusal(f"CREATE TABLE lab.{name} {definition}", "ann") == "54000"
        staff.run(f"CREATE TABLE lab.{name} {definition}")
    # A wide table's empty partitions take much memory.
    columns = ", ".join(f"c{column} int" for column in range(1500))
    stream = f"""CREATE TABLE lab.stream (ts timestamptz PRIMARY KEY, {columns})
                 WITH (event_time = ts, partitions = 450)"""
    assert staff.refusal(f"BEGIN; {stream}; ROLLBACK", "ann") == "54000"
    staff.run(f"BEGIN; {stream}; ROLLBACK")


@pytest.mark.parametrize("change, schema, refusal", [
    ("DROP SCHEMA public CASCADE; CREATE SCHEMA public", "public", "42501"),
    ("ALTER SCHEMA public RENAME TO old", "old", None)])
def test_a_copy_has_what_became_of_public(staff: Staff, make_cluster: Callable[..., Cluster], tmp_path: Path,
                                          change: str, schema: str, refusal: str | None) -> None:
    staff.run(f"GRANT CREATE ON SCHEMA public TO ann; {change}; GRANT USAGE ON SCHEMA {schema} TO PUBLIC")
    staff.run(f"""{stream_table('shut."a.B"')}; ALTER TABLE shut."a.B" SET (retention = '1 day');
                  CREATE TABLE {schema}.t (n int); GRANT SELECT ON {schema}.t TO bob""")
    script = staff.cluster.run("schema").stdout
    staff.cluster.run("backup", tmp_path)
    restored, rebuilt = make_cluster(), make_cluster()
    restored.form()
    [advice] = re.findall("until you run: (.*)[.]", restored.run("restore", tmp_path).stdout)
    restored[0].sql(advice, user="root", password="root")
    rebuilt.form()
    rebuilt[0].sql("; ".join(f"CREATE USER {user} PASSWORD '{user}'" for user in ("root", "ann", "bob")))
    rebuilt[0].sql(script, user="root", password="root")
    for cluster in staff.cluster, restored, rebuilt:
        cluster.command_environment = staff.cluster.command_environment
        cluster.run("schema")  # It has no doubts.
        with cluster[0].connect(user="bob", password="bob") as bob:
            assert ask(bob, f"CREATE VIEW {schema}.v AS SELECT * FROM {schema}.t").error == refusal


def test_a_bare_name_that_means_another_table_in_sql_is_refused(staff: Staff) -> None:
    staff.run("GRANT SELECT, INSERT ON readings TO ann; ALTER ROLE ann SET search_path = shut, lab, public")
    staff.cluster.command_environment = {"MILLRACE_USER": "ann", "MILLRACE_PASSWORD": "ann"}
    login = {"Authorization": "Basic " + base64.b64encode(b"ann:ann").decode(), "Content-Type": "text/csv"}
    record = "meter,ts\n1,2020-01-01Z\n"
    staff.run(stream_table("shut.readings"))  # It is out of her reach.
    assert "1 saved" in staff.cluster.run("feed", "readings", input=record).stdout
    staff.run(f"{stream_table('readings')}; CREATE VIEW total AS SELECT 1", "ann")
    for command, name in ("feed", "readings"), ("watch", "total"), ("verify", "total"):
        assert f"but lab.{name} in" in staff.cluster.run(command, name, input=record, check=False).stderr
    for path, body in ("/v1/tables/readings/records", record), ("/v1/subscribe?view=total", None):
        reply = staff.cluster[0].http(path, body, login)
        assert (reply.status, reply.json()["error"]["code"]) == (400, "42P09")
    assert "1 duplicate" in staff.cluster.run("feed", "public.readings", input=record).stdout
    assert "1 saved" in staff.cluster.run("feed", "lab.readings", input=record).stdout

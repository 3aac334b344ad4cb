"""Schemas: their rights beside PostgreSQL's, and their names in every way in and out."""

import json
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster
from harness.logins import basic
from harness.postgres import ask, running_postgres
from harness.staff import Staff, dimension, stream_table, windows

SCRIPT = """
    root: CREATE ROLE team; GRANT team TO ann; CREATE SCHEMA lab AUTHORIZATION team; CREATE SCHEMA shut
    root: CREATE SCHEMA AUTHORIZATION bob; CREATE TABLE shut.t AS SELECT 1 AS n; GRANT SELECT ON shut.t TO bob
    root: CREATE SCHEMA lost AUTHORIZATION nobody
    ann: CREATE SCHEMA mine
    ann: CREATE TABLE t (n int)
    bob: SELECT * FROM shut.t
    bob: SELECT * FROM shut.missing
    bob: SET search_path = shut, "$user"; SELECT current_schemas(false)
    bob: CREATE TABLE t AS SELECT 2 AS n
    root: GRANT USAGE ON SCHEMA shut TO bob
    bob: SELECT n, current_schema FROM t
    bob: CREATE TABLE u (n int)
    bob: CREATE VIEW v AS SELECT * FROM t
    bob: ALTER TABLE bob.t SET SCHEMA lab
    bob: GRANT USAGE ON SCHEMA lab TO bob
    bob: COMMENT ON SCHEMA lab IS 'no'
    bob: COMMENT ON TABLE shut.t IS 'no'
    bob: DROP SCHEMA lab
    bob: ALTER SCHEMA bob RENAME TO robert
    ann: CREATE TABLE lab.t (n int PRIMARY KEY); INSERT INTO lab.t VALUES (3); ALTER TABLE lab.t ADD m int
    ann: CREATE VIEW lab.v AS SELECT n FROM lab.t; CREATE VIEW lab.one AS SELECT 1 AS n
    ann: COMMENT ON SCHEMA lab IS 'yes'; COMMENT ON VIEW lab.v IS 'yes'; SELECT * FROM lab.one
    ann: GRANT SELECT ON ALL TABLES IN SCHEMA lab TO bob
    bob: SELECT * FROM lab.v
    ann: GRANT SELECT ON SCHEMA lab TO bob
    ann: GRANT ALL ON SCHEMA lab TO bob
    bob: SELECT * FROM lab.v, lab.t, lab.one
    ann: REVOKE SELECT ON ALL TABLES IN SCHEMA lab FROM bob
    bob: SELECT * FROM lab.v
    bob: SELECT * FROM shut.t
    bob: ALTER TABLE bob.t RENAME TO moved; ALTER TABLE bob.moved SET SCHEMA lab
    bob: DROP TABLE lab.t CASCADE
    ann: SELECT * FROM lab.moved
    ann: ALTER TABLE lab.moved RENAME TO taken
    ann: DROP TABLE lab.moved
    root: CREATE VIEW public.window_on AS SELECT * FROM shut.t; GRANT SELECT ON public.window_on TO ann
    ann: SELECT * FROM window_on
    ann: SELECT schema_name FROM information_schema.schemata WHERE schema_name IN ('lab', 'shut', 'bob')
    root: GRANT ALL ON SCHEMA shut TO PUBLIC
    ann: CREATE TABLE shut.open (n int)
    root: REVOKE CREATE ON SCHEMA shut FROM PUBLIC; ALTER TABLE shut.open OWNER TO bob
    ann: CREATE TABLE shut.closed (n int)
    ann: INSERT INTO shut.open VALUES (1)
    bob: INSERT INTO shut.open VALUES (1)
    root: SELECT tableowner FROM pg_tables WHERE tablename = 'open'
    root: GRANT CREATE ON SCHEMA public TO ann; ALTER SCHEMA lab OWNER TO bob
    ann: CREATE TABLE t (n int)
    ann: SELECT * FROM lab.t
    root: SELECT description FROM pg_description JOIN pg_class c ON c.oid = objoid WHERE relname = 'v'
    root: SELECT description FROM pg_description JOIN pg_namespace n ON n.oid = objoid WHERE nspname = 'lab'
    root: SELECT table_name FROM information_schema.tables WHERE table_schema = 'lab' ORDER BY 1
    root: CREATE TABLE lab.pg_am AS SELECT 'mine' AS amname; SET search_path = lab
    root: SELECT count(*) FROM pg_am WHERE amname = 'mine'; SET search_path = lab, pg_catalog
    root: SELECT count(*) FROM pg_am WHERE amname = 'mine'; SET search_path = information_schema
    root: SELECT count(*) FROM schemata WHERE schema_name = 'lab'; CREATE SCHEMA IF NOT EXISTS lab
    root: DROP TABLE IF EXISTS nowhere.t; ALTER TABLE IF EXISTS missing SET SCHEMA lab
    bob: DROP SCHEMA IF EXISTS nowhere, lab CASCADE
"""


def test_rights_and_the_catalog_are_postgresqls(cluster: Cluster) -> None:
    Staff(cluster)
    with running_postgres() as server, ExitStack() as stack:
        with psycopg.connect(server, autocommit=True) as oracle:
            oracle.execute("CREATE USER root SUPERUSER; CREATE USER ann; CREATE USER bob")
        sessions = {user: [stack.enter_context(cluster[place].connect(user=user, password=user)),
                           stack.enter_context(psycopg.connect(server, user=user, autocommit=True))]
                    for place, user in enumerate(["root", "ann", "bob"])}
        for line in SCRIPT.strip().splitlines():
            user, statements = line.strip().split(": ", 1)
            for statement in statements.split("; "):
                ours, theirs = (ask(session, statement) for session in sessions[user])
                assert (ours.error, ours.rows) == (theirs.error, theirs.rows), (user, statement, ours.message)


@pytest.fixture
def staff(cluster: Cluster) -> Staff:
    """Ann owns the schema Grid, with namesakes of `readings` and `total`."""
    made = Staff(cluster)
    made.run('CREATE SCHEMA "Grid" AUTHORIZATION ann; ALTER ROLE ann SET search_path = "Grid", public')
    made.run(f"""{stream_table("readings")}; {dimension("wiring", ", colocate_with = 'readings'")};
                 CREATE MATERIALIZED VIEW total WITH (retention = '900 years') AS {windows()};
                 INSERT INTO readings VALUES (1, '2020-01-01 00:00Z', 5);
                 COMMENT ON COLUMN readings.kw IS 'Load'""", "ann")
    return made


def record(kw: int) -> str:
    return json.dumps({"meter": kw, "ts": "2020-01-01T00:00:01Z", "kw": kw})


def post(staff: Staff, table: str, kw: int, user: str) -> int:
    headers = basic(user, user) | {"Content-Type": "application/x-ndjson"}
    return staff.cluster[1].http(f"/v1/tables/{table}/records", record(kw), headers).status


def log_in(staff: Staff, user: str) -> None:
    staff.cluster.command_environment = {"MILLRACE_USER": user, "MILLRACE_PASSWORD": user}


def test_every_way_in_takes_the_schema_and_needs_usage(staff: Staff, tmp_path: Path) -> None:
    (tmp_path / "more.ndjson").write_text(record(100))
    feed = ("feed", "Grid.readings", str(tmp_path / "more.ndjson"))
    staff.run("GRANT ALL ON readings, total TO bob", "ann")
    log_in(staff, "bob")
    assert post(staff, "Grid.readings", 20, "bob") == 403
    assert staff.cluster[1].http("/v1/subscribe?view=Grid.total", headers=basic("bob", "bob")).status == 403
    for command in feed, ("verify", "Grid.total"):
        assert "permission denied" in staff.cluster.run(*command, check=False).stderr
    assert staff.refusal("CALL open_feed('Grid.readings', 'f')", "bob") == "42501"

    staff.run('GRANT USAGE ON SCHEMA "Grid" TO bob', "ann")
    names = "%22Grid%22.readings", "grid.readings", "readings"
    assert [post(staff, name, 20, "bob") for name in names] == [200, 404, 403]
    staff.cluster.run(*feed)
    staff.run("""CALL erase('readings', '{"meter": 1}')""", "ann")
    staff.run("CALL seal('Grid.readings', '2020-01-02 00:00Z')")
    assert staff.run('SELECT value FROM "Grid".total', "bob") == [(120,)]
    assert staff.run("SELECT count(*) FROM readings") == [(0,)]
    assert "1 of 1 final windows" in staff.cluster.run("verify", "Grid.total").stdout
    views = staff.cluster[1].http("/v1/views", headers=basic("bob", "bob")).json()["views"]
    assert [(view["name"], view["table"]) for view in views] == [("Grid.total", "Grid.readings")]

    with staff.connect("bob", 2) as bob:
        bob.execute("BEGIN; DECLARE c CURSOR FOR SELECT value FROM subscribe('Grid.total', emit => 'final')")
        assert bob.execute("FETCH 1 FROM c").fetchall() == [(120,)]
        staff.run('REVOKE USAGE ON SCHEMA "Grid" FROM bob', "ann")
        staff.run("INSERT INTO readings VALUES (1, '2020-01-03 00:00Z', 1)", "ann")
        staff.run("CALL seal('readings', '2020-01-04 00:00Z')", "ann")
        assert ask(bob, "FETCH 1 FROM c").error == "42501"

    staff.run('DROP SCHEMA "Grid" CASCADE', "ann")
    assert {("CREATE TABLE", "Grid.readings", ""), ("ERASE", "Grid.readings", ""),
            ("COMMENT", "Grid.readings", "on column kw"), ("DROP SCHEMA", "Grid", "cascade"),
            ("DROP TABLE", "Grid.readings", "by cascade"),
            ("DROP MATERIALIZED VIEW", "Grid.total", "by cascade"),
            } <= set(staff.audited("action, object, coalesce(detail, '')", "user_name = 'ann'"))


def test_a_schema_gives_no_hold_on_other_peoples_tables(staff: Staff) -> None:
    staff.run("GRANT SELECT ON public.readings TO ann")
    staff.run(f"""CREATE MATERIALIZED VIEW copy AS {windows(table="public.readings")}""", "ann")
    for statement in ["GRANT SELECT ON copy TO ann", "GRANT SELECT ON public.readings TO bob",
                      dimension("guest", ", colocate_with = 'public.readings'"),
                      "ALTER TABLE public.readings SET SCHEMA \"Grid\"", "ALTER TABLE readings OWNER TO bob",
                      "ALTER TABLE wiring SET SCHEMA public"]:
        assert staff.refusal(statement, "ann") == "42501", statement
    staff.run("GRANT admin ON public.readings TO bob")
    staff.run("DROP TABLE readings CASCADE", "bob")
    assert staff.refusal("SELECT * FROM copy", "ann") == "42P01"


def test_a_load_stops_when_its_name_comes_to_mean_another_table(staff: Staff) -> None:
    staff.run(f"{stream_table('loads')}; GRANT INSERT ON loads TO ann")
    with staff.connect("ann") as ann, pytest.raises(psycopg.errors.CannotConnectNow, match="Grid.loads"):
        with ann.cursor().copy("COPY loads FROM STDIN") as copy:
            staff.run(stream_table('"Grid".loads'))
            copy.write_row((1, "2020-01-01 00:00Z", 1))
    assert staff.run("SELECT count(*) FROM loads") == [(0,)]


def test_a_backup_restores_schemas_with_their_rights(staff: Staff, make_cluster: Callable[..., Cluster],
                                                     tmp_path: Path) -> None:
    staff.run("""CREATE SCHEMA empty; GRANT ALL ON SCHEMA empty TO PUBLIC; COMMENT ON SCHEMA empty IS 'None';
                 REVOKE USAGE ON SCHEMA public FROM PUBLIC; GRANT SELECT ON "Grid".total TO bob""")
    staff.run("CREATE VIEW latest AS SELECT max(kw) FROM readings", "ann")
    log_in(staff, "root")
    staff.cluster.run("backup", tmp_path)
    other = make_cluster()
    other.form()
    other.run("restore", tmp_path, "--table", "Grid.readings", "--as", "copy")
    assert other[0].sql("SELECT kw FROM public.copy") == [(5,)]
    other[0].sql("DROP TABLE copy")
    other.run("restore", tmp_path)
    other.command_environment = staff.cluster.command_environment
    assert other.run("schema").stdout == staff.cluster.run("schema").stdout
    assert other[0].sql("SELECT * FROM latest", user="ann", password="ann") == [(5,)]

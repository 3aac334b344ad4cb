"""`millrace schema` prints what rebuilds a cluster, also after its names have changed."""

import os
import random
import subprocess
from collections.abc import Callable
from typing import Any

import pytest

from harness.cluster import Cluster
from harness.erasure import previous_release, upgrade
from harness.postgres import ask
from harness.staff import stream_table, windows

USERS = """CREATE USER root PASSWORD 'root'; CREATE USER "Ann" PASSWORD 'a'; CREATE USER bob PASSWORD 'b';
           CREATE ROLE team"""
HISTORY = """
    CREATE SCHEMA grid AUTHORIZATION team; CREATE SCHEMA "a.B"; SET search_path = grid, public;
    SET TimeZone = 'Asia/Tokyo'; SET DateStyle = DMY;
    CREATE TABLE r (meter int, kind varchar(3) DEFAULT 'a''b', ts timestamptz, kw numeric(9,3),
                    "select" int NOT NULL, due timestamptz DEFAULT '02/03/2020',
                    PRIMARY KEY (meter, kind, ts)) PARTITION BY HASH (meter)
      WITH (event_time = ts, partitions = 2, lateness = '1 minute', retention = '900 years',
            allowed_lateness = '400 days', frozen_before = '2001-01-01 00:00Z', feed_timeout = 'never',
            max_ahead = '1 hour', version_column = 'select', zone = 'Europe/Rome');
    CREATE TABLE wiring (meter int, since timestamptz, feeder int, PRIMARY KEY (meter, since))
      WITH (valid_from = since, colocate_with = r);
    CREATE TABLE "a.B".areas (feeder int, since timestamptz, area int, extra jsonb,
                              PRIMARY KEY (feeder, since))
      WITH (valid_from = since, open_column = extra);
    CREATE TABLE sites (id int PRIMARY KEY, name text, added timestamptz DEFAULT now());
    CREATE TABLE public.sites (id int, name text);
    CREATE MATERIALIZED VIEW hours (starts, day, area, kw)
      WITH (retention = '990 years', revise_every = '3 s') AS
      SELECT window_start, ts::date, area, sum(r.kw) FROM TUMBLE('r', ts, '1 hour')
      JOIN AS_OF(wiring, ts) USING (meter) JOIN AS_OF("a.B".areas, ts) a ON a.feeder = grid.wiring.feeder
      GROUP BY 1, 2, 3 -- a comment
      ;
    CREATE MATERIALIZED VIEW public.by_meter AS
      SELECT window_start, meter, max(kw) AS kw FROM TUMBLE(r, ts, '1 hour') GROUP BY 1, 2;
    CREATE MATERIALIZED VIEW a_day AS
      SELECT window_start, sum(kw) FROM TUMBLE(by_meter, window_start, '1 day') GROUP BY 1;
    CREATE VIEW both_sites AS WITH r AS (SELECT * FROM sites)
      SELECT r.id, r.name, public.sites.name AS other, '02/03/2020'::timestamptz FROM r, public.sites;
    CREATE VIEW windows AS SELECT * FROM TUMBLE(r, ts, '1 hour') JOIN AS_OF(wiring, ts) w USING (meter);
    CREATE VIEW above AS SELECT name, (SELECT count(*) FROM r_aside), (SELECT count(*) FROM pg_am) AS methods
      FROM both_sites;
    CREATE VIEW whole AS TABLE wiring;
    CREATE RECURSIVE VIEW "Chain" ("N") AS
      SELECT id FROM sites UNION SELECT "N" + 1 FROM "Chain" WHERE "N" < 3;

    ALTER TABLE r RENAME TO "R.2"; ALTER TABLE wiring RENAME TO r; ALTER TABLE "R.2" ADD COLUMN phase int;
    ALTER TABLE r ADD COLUMN note text;
    ALTER TABLE sites RENAME COLUMN name TO label; ALTER TABLE sites ADD COLUMN name text;
    ALTER TABLE sites SET SCHEMA "a.B"; ALTER TABLE public.sites SET SCHEMA grid;
    ALTER MATERIALIZED VIEW hours SET (restate_within = 'forever'); ALTER SCHEMA grid RENAME TO net;

    COMMENT ON SCHEMA net IS 'It''s
    wired'; COMMENT ON COLUMN net.hours.kw IS 'Load'; COMMENT ON VIEW net.above IS 'Top';
    ALTER TABLE net.sites OWNER TO "Ann"; ALTER VIEW net.above OWNER TO bob; GRANT team TO "Ann";
    GRANT USAGE ON SCHEMA "a.B" TO PUBLIC; GRANT CREATE ON SCHEMA public TO bob; GRANT read TO team;
    REVOKE CREATE ON SCHEMA public FROM PUBLIC; GRANT INSERT, UPDATE ON ALL TABLES IN SCHEMA "a.B" TO bob;
    GRANT SELECT ON by_meter TO bob; GRANT admin ON net.r TO bob"""
ROWS = """
    INSERT INTO net.r VALUES (1, '2019-01-01Z', 7); INSERT INTO "a.B".areas VALUES (7, '2019-01-01Z', 9);
    INSERT INTO net."R.2" (meter, ts, kw, "select") VALUES (1, '2020-01-01 20:00Z', 5, 1);
    INSERT INTO "a.B".sites (id, label, name) VALUES (1, 'label', 'new');
    INSERT INTO net.sites VALUES (1, 'far')"""
QUERIES = [f"SELECT * FROM {name}" for name in (
    "net.hours", "by_meter", "net.a_day", "net.both_sites", "net.windows", "net.above", 'net."R.2"',
    'net."Chain"', "net.whole")] + [
    """SELECT relfullname, relkind, reloptions, relacl, pg_get_userbyid(relowner), nspacl,
              pg_get_userbyid(nspowner), attname, atttypname, attnotnull, attkeyposition, description
       FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
       LEFT JOIN pg_description ON objoid = c.oid AND objsubid = attnum
       WHERE c.oid > 16383 ORDER BY 1, 8, 2, 9, 11"""]


def answers(cluster: Cluster) -> list[Any]:
    with cluster[0].connect(user="root", password="root") as root:
        root.execute(ROWS.encode())
        cursors = [root.execute(query.encode()) for query in QUERIES]
        return [([column.name for column in each.description or []], each.fetchall()) for each in cursors]


def test_the_script_rebuilds_the_same_cluster(make_cluster: Callable[..., Cluster]) -> None:
    original, rebuilt = make_cluster(), make_cluster()
    for cluster in original, rebuilt:
        cluster.form()
        cluster[0].sql(USERS)
        cluster.command_environment = {"MILLRACE_USER": "root", "MILLRACE_PASSWORD": "root"}
    with original[0].connect(user="root", password="root") as root:
        for statement in HISTORY.split(";"):
            root.execute(statement.encode())
    script = original.run("schema").stdout
    subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", f"{rebuilt[0].dsn} user=root"], input=script,
                   text=True, env=os.environ | {"PGPASSWORD": "root"}, check=True)
    expected = answers(original)
    assert all(rows for _, rows in expected)
    assert answers(rebuilt) == expected
    assert rebuilt.run("schema").stdout == script

    original.command_environment = {"MILLRACE_USER": "bob", "MILLRACE_PASSWORD": "b"}
    assert "permission denied" in original.run("schema", check=False).stderr


def test_joins_of_the_previous_release_keep_their_side(make_cluster: Callable[..., Cluster]) -> None:
    original, rebuilt = previous_release(make_cluster()), make_cluster()
    query = """SELECT window_end, sum(cents) FROM TUMBLE(r, ts, '1 hour', closed => 'right')
               CROSS JOIN AS_OF(price, ts) GROUP BY 1"""
    original[0].sql(f"""
        CREATE TABLE r (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 1);
        CREATE TABLE price (since timestamptz PRIMARY KEY, cents int) WITH (valid_from = since);
        CREATE MATERIALIZED VIEW standing AS {query}; CREATE VIEW plain AS {query}""")
    upgrade(original)
    rebuilt.form()
    subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", rebuilt[0].dsn],
                   input=original.run("schema").stdout, text=True, check=True)
    for cluster in original, rebuilt:
        cluster[0].sql("INSERT INTO price VALUES ('2020-01-01Z', 1), ('2026-01-01Z', 2)")
        cluster[0].sql("INSERT INTO r VALUES (1, '2026-01-01Z')")
        assert cluster[0].sql("SELECT sum FROM standing UNION ALL SELECT sum FROM plain") == [(2,), (2,)]


PEOPLE = ["ann", "bob", "eve"]
TABLES = ["public.r", "lab.r", "lab.notes"]
VIEWS = ["lab.sums", "public.low", "lab.high"]
LOGINS = "".join(f"CREATE USER {name} PASSWORD 'pw';" for name in ("admin", *PEOPLE)) + "CREATE ROLE team"
DEFINITIONS = f"""CREATE SCHEMA lab; {stream_table("r")}; {stream_table("lab.r")};
    CREATE TABLE lab.notes (meter int); CREATE MATERIALIZED VIEW lab.sums AS {windows(table="lab.r")};
    CREATE VIEW low AS TABLE lab.sums; CREATE VIEW lab.high AS TABLE low"""


def secured(cluster: Cluster) -> Cluster:
    cluster.form()
    cluster[0].sql(LOGINS)
    cluster.command_environment = {"MILLRACE_USER": "admin", "MILLRACE_PASSWORD": "pw"}
    return cluster


def deeds(cluster: Cluster) -> dict[tuple[str, str], str | None]:
    """What comes of each statement for each user. None of them changes anything."""
    statements = [f"TABLE {name}" for name in TABLES + VIEWS]
    statements += ["CREATE ROLE other", "CREATE TABLE lab.t (a int)"]
    statements += [text.format(name) for name in TABLES for text in (
        "INSERT INTO {} (meter) SELECT 1 WHERE false", "COMMENT ON TABLE {} IS 'mine'")]
    outcomes = {}
    for name in PEOPLE:
        with cluster[0].connect(user=name, password="pw") as session:
            for statement in statements:
                session.execute("BEGIN")
                outcomes[name, statement] = ask(session, statement).error
                session.execute("ROLLBACK")
    return outcomes


def assert_rebuilds_the_rights(make_cluster: Callable[..., Cluster], history: list[str]) -> None:
    """Some of the statements may be refused. Ann replaces any view, and an administrator does the rest."""
    original, rebuilt = secured(make_cluster()), secured(make_cluster())
    with original[0].connect(user="admin", password="pw") as admin:
        admin.execute(DEFINITIONS.encode())
        for statement in history:
            if "OR REPLACE" in statement:
                original[0].sql(statement, user="ann", password="pw")
            else:
                assert ask(admin, statement).error in (None, "0LP01"), statement
    subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", f"{rebuilt[0].dsn} user=admin"], text=True,
                   input=original.run("schema").stdout, env=os.environ | {"PGPASSWORD": "pw"}, check=True)
    assert deeds(rebuilt) == deeds(original)


ORPHANED = ["CREATE USER tom PASSWORD 'pw'", "GRANT read TO tom", "ALTER VIEW low OWNER TO tom",
            "DROP USER tom"]


@pytest.mark.parametrize("history", [
    ["ALTER GROUP admin ADD USER eve"],
    ["ALTER TABLE r OWNER TO ann", "REVOKE ALL ON r FROM ann"],
    ["GRANT USAGE ON SCHEMA lab TO bob", "GRANT SELECT ON lab.high TO bob", *ORPHANED],
    ["GRANT team TO bob", "GRANT USAGE ON SCHEMA lab TO bob", "GRANT SELECT ON lab.high TO team",
     "GRANT read TO ann", "GRANT CREATE ON SCHEMA lab TO ann", "ALTER VIEW lab.high OWNER TO ann",
     "CREATE OR REPLACE VIEW lab.high AS TABLE low"]])
def test_the_script_gives_no_right_and_loses_none(make_cluster: Callable[..., Cluster],
                                                  history: list[str]) -> None:
    assert_rebuilds_the_rights(make_cluster, history)


@pytest.mark.parametrize("seed", range(4))
def test_the_script_rebuilds_random_rights(make_cluster: Callable[..., Cluster], seed: int) -> None:
    draw = random.Random(seed)
    history = []
    for _ in range(30):
        user, anybody = draw.choice(PEOPLE), draw.choice([*PEOPLE, "team"])
        relation, right = draw.choice(TABLES + VIEWS), draw.choice(["SELECT", "SELECT", "INSERT", "ALL"])
        history += draw.choice([
            [f"GRANT {right} ON {relation} TO {anybody}"], [f"GRANT SELECT ON {relation} TO {anybody}"],
            [f"REVOKE {right} ON {relation} FROM {anybody}"], [f"ALTER TABLE {relation} OWNER TO {anybody}"],
            [f"ALTER TABLE {relation} OWNER TO {anybody}", f"REVOKE ALL ON {relation} FROM {anybody}"],
            [f"GRANT {draw.choice(['USAGE', 'USAGE', 'CREATE'])} ON SCHEMA lab TO {anybody}"],
            [f"ALTER GROUP {draw.choice(['admin', 'team'])} ADD USER {user}"]])
    assert_rebuilds_the_rights(make_cluster, history + ORPHANED * (seed % 2))


def test_a_role_gets_its_members_after_its_grants(cluster: Cluster) -> None:
    """Or each grant would be worked out for every member, in the rehearsal and wherever the script runs."""
    cluster[0].sql(USERS)
    cluster.command_environment = {"MILLRACE_USER": "root", "MILLRACE_PASSWORD": "root"}
    with cluster[0].connect(user="root", password="root") as root:
        root.execute("CREATE TABLE r (k int PRIMARY KEY); GRANT team TO bob; GRANT SELECT ON r TO team")
    script = cluster.run("schema").stdout
    assert script.index("TO team") < script.index("GRANT team TO bob")


def test_what_the_script_would_build_otherwise_is_reported(make_cluster: Callable[..., Cluster]) -> None:
    cluster = previous_release(make_cluster())
    cluster[0].sql("CREATE VIEW listed AS SELECT * FROM pg_views")
    upgrade(cluster)
    done = cluster.run("schema", check=False)
    assert done.returncode == 1 and "listed with a difference in the columns" in done.stderr

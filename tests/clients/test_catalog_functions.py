"""The ways in which people ask for comments, owners, roles and settings give PostgreSQL's answers."""

import psycopg

from harness.cluster import Cluster
from harness.postgres import ask, running_postgres

SET_UP = """
    CREATE ROLE north; CREATE ROLE "Day shift"; CREATE USER ann PASSWORD 'ann' IN ROLE north, "Day shift";
    CREATE SCHEMA grid AUTHORIZATION ann; CREATE SCHEMA "a.B" AUTHORIZATION north;
    CREATE TABLE sites (id int PRIMARY KEY, name text); CREATE TABLE grid.sites (id int, kw int);
    CREATE TABLE grid."Lines" (id int); CREATE TABLE "a.B"."user" (id int);
    CREATE TABLE "grid.sites" (id int); CREATE VIEW grid.named AS SELECT name FROM sites;
    ALTER TABLE grid.sites OWNER TO ann; ALTER TABLE grid."Lines" OWNER TO "Day shift";
    COMMENT ON TABLE sites IS 'All'; COMMENT ON COLUMN sites.name IS 'As on the gate';
    COMMENT ON TABLE grid.sites IS 'Wired'; COMMENT ON COLUMN grid.sites.kw IS 'Load';
    COMMENT ON TABLE "grid.sites" IS 'Dotted'; COMMENT ON VIEW grid.named IS 'Names';
    COMMENT ON SCHEMA grid IS 'The grid'"""
ANSWERED = [
    "SELECT obj_description('sites'::regclass), obj_description('Grid . SITES'::regclass, 'pg_class')",
    """SELECT obj_description('"grid.sites"'::regclass), obj_description('grid."Lines"'::regclass)""",
    "SELECT pg_catalog.obj_description(to_regclass('millrace.grid.named')::oid), obj_description(NULL)",
    "SELECT obj_description('grid'::regnamespace), obj_description('grid'::regnamespace, 'pg_class')",
    "SELECT col_description('sites'::regclass, 2), col_description('sites'::regclass::oid, 1)",
    """SELECT attname, col_description(attrelid, attnum) FROM pg_catalog.pg_attribute
       WHERE attrelid = 'grid.sites'::regclass AND attnum > 0 ORDER BY 1""",
    """SELECT table_schema, column_name, col_description(
         (table_schema || '.' || quote_ident(table_name))::regclass::oid, ordinal_position)
       FROM information_schema.columns WHERE table_name = 'sites' ORDER BY 1, 2""",
    """SELECT nspname, obj_description(oid, 'pg_namespace'), pg_get_userbyid(nspowner), nspowner::regrole
       FROM pg_catalog.pg_namespace WHERE nspname IN ('grid', 'a.B') ORDER BY 1""",
    """SELECT oid::regclass::text, pg_get_userbyid(relowner), relowner::regrole, pg_table_is_visible(oid)
       FROM pg_class WHERE oid::regclass IN ('grid.sites', 'grid."Lines"') ORDER BY 1""",
    """SELECT relname, rolname FROM pg_class JOIN pg_roles r ON r.oid = relowner
       WHERE relnamespace = 'grid'::regnamespace AND relkind = 'r' ORDER BY 1""",
    """SELECT relname, description FROM pg_class c LEFT JOIN pg_description
       ON objoid = c.oid AND objsubid = 0 AND classoid = 'pg_class'::regclass
       WHERE c.oid IN ('sites'::regclass, '"a.B".user'::regclass) ORDER BY 1""",
    "SELECT pg_get_userbyid(relowner), count(*) FROM pg_class WHERE relname = 'Lines' GROUP BY relowner",
    """SELECT 'public.sites'::regclass, '"a.B".user'::regclass, to_regclass('grid.sites'), to_regclass('x'),
              to_regclass('x.y') IS NULL, to_regrole('ANN'), to_regnamespace('"a.B"'), NULL::regclass""",
    "SELECT 'sites'::regclass = 'public.sites'::regclass, 'sites'::regclass <> 'grid.sites'::regclass",
    "SELECT 'sites'::regclass::oid::regclass, 'sites'::regclass::bigint > 0, 7::regclass",
    "SELECT roleid::regrole::text FROM pg_auth_members WHERE member = 'ann'::regrole ORDER BY 1",
    "SELECT set_config('search_path', 'grid, public', false)",
    "SELECT obj_description('sites'::regclass), 'public.sites'::regclass, 'grid.sites'::regclass",
    "SELECT setting FROM pg_settings WHERE name = 'search_path'",
    "SELECT pg_reload_conf()"]
FAILING = ["SELECT obj_description('nothing'::regclass)", "SELECT 'grid.lines'::regclass",
           "SELECT 'nothing'::regnamespace", "SELECT 'nobody'::regrole", """SELECT '"sites'::regclass"""]


def test_answers_and_errors_are_as_in_postgresql(cluster: Cluster) -> None:
    cluster[0].sql("CREATE USER root PASSWORD 'root'; " + SET_UP)
    with running_postgres() as server:
        with psycopg.connect(server, autocommit=True) as oracle:
            oracle.execute("CREATE DATABASE millrace")
        with (cluster[0].connect(user="root", password="root") as ours,
              psycopg.connect(server, dbname="millrace", autocommit=True) as theirs):
            theirs.execute(SET_UP)
            for query in ANSWERED + FAILING:
                answer, expected = ask(ours, query), ask(theirs, query)
                assert (answer.error, answer.rows) == (expected.error, expected.rows), (query, answer.message)
                assert [name for name, _ in answer.columns] == [name for name, _ in expected.columns], query
                assert bool(expected.rows) == (query in ANSWERED), query
            query = "SELECT col_description(%s::regclass, %s), to_regclass(%s) IS NULL"
            assert ours.execute(query, ["sites", 2, "x"]).fetchall() == [("Load", True)]


def test_they_show_only_what_the_catalog_does_and_are_never_stored(cluster: Cluster) -> None:
    cluster[0].sql("CREATE USER root PASSWORD 'root'; " + SET_UP)
    with cluster[0].connect(user="root", password="root") as root:
        (oid,), = root.execute("SELECT 'sites'::regclass::oid")
        for value in "'sites'::regclass", "obj_description(1)", "1::oid", "pg_reload_conf()":
            assert ask(root, f"CREATE VIEW stored AS SELECT {value}").error == "0A000"
            assert ask(root, f"CREATE POLICY p ON sites USING ({value} IS NULL)").error == "0A000"
        assert ask(root, "SELECT 'sites'" + "::regclass::text" * 100).error == "54001"
    with cluster[0].connect(user="ann", password="ann") as ann:
        query = f"""SELECT obj_description({oid}), col_description({oid}, 2), {oid}::regclass,
                           to_regclass('sites')"""
        assert ann.execute(query.encode()).fetchall() == [(None, None, str(oid), None)]
        assert ask(ann, "SELECT pg_reload_conf()").error == "42501"

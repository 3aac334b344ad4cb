"""The kinds of statement with which dbt's PostgreSQL adapter builds models and reads the catalog.

dbt itself is not run. These follow the macros of dbt-postgres, and must be answered as PostgreSQL does.
"""

import psycopg

from harness.cluster import Cluster
from harness.postgres import ask, running_postgres

SET_UP = """CREATE USER dbt PASSWORD 'dbt'; CREATE USER bi PASSWORD 'bi';
            CREATE SCHEMA marts AUTHORIZATION dbt;
            CREATE TABLE sites (id int, name varchar(9), kw numeric(9,3)); GRANT SELECT ON sites TO dbt"""


def rebuilding(kind: str, model: str, query: str) -> list[str]:
    return ["BEGIN", f'create {kind} "millrace"."marts"."{model}__dbt_tmp" as ({query})',
            f'alter table if exists "millrace"."marts"."{model}" rename to "{model}__dbt_backup"',
            f'alter table "millrace"."marts"."{model}__dbt_tmp" rename to "{model}"',
            f'grant select on "millrace"."marts"."{model}" to bi',
            f'comment on {kind} "millrace"."marts"."{model}" is $dbt_comment$It\'s built$dbt_comment$',
            f'comment on column "millrace"."marts"."{model}".id is $dbt_comment$Key$dbt_comment$', "COMMIT",
            f'drop {kind} if exists "millrace"."marts"."{model}__dbt_backup" cascade']


RUN = [*rebuilding("table", "base", 'select * from "millrace"."public"."sites"'),
       *rebuilding("view", "top", "select id from marts.base join sites using (id)")]
QUERIES = [
    "select count(*) from pg_namespace where nspname = 'marts'",
    """select tablename, 'table' from pg_tables where schemaname ilike 'marts'
       union all select viewname, 'view' from pg_views where schemaname ilike 'marts'
       union all select matviewname, 'materialized_view' from pg_matviews where schemaname ilike 'marts'
       union all select distinct proname, 'function' from pg_proc
       join pg_namespace as ns on pronamespace = ns.oid where ns.nspname ilike 'marts' order by 1""",
    """select distinct v.relname, home.nspname, source.relname from pg_class as v
       -- The view's rule, and what that reads.
       join pg_depend as own on own.refobjid = v.oid and own.deptype = 'i'
        and own.classid = 'pg_rewrite'::regclass and own.refclassid = 'pg_class'::regclass
       join pg_depend as used on used.objid = own.objid and used.refobjid != own.refobjid
        and used.classid = 'pg_rewrite'::regclass and used.refclassid = 'pg_class'::regclass
       join pg_class as source on source.oid = used.refobjid
       join pg_namespace as home on home.oid = source.relnamespace
        and home.nspname != 'information_schema' and home.nspname not like 'pg\\_%' order by 1, 2""",
    """with rules as (select ev_class as class, oid as id from pg_rewrite)
       select distinct relname from rules join pg_depend on objid = id join pg_class on pg_class.oid = class
       where relname = 'top'""",
    """select column_name, data_type, character_maximum_length, numeric_scale
       from "millrace".INFORMATION_SCHEMA.columns
       where table_name = 'base' and table_schema = 'marts' and column_name <> 'id'
       order by ordinal_position""",
    """select grantee, privilege_type from "millrace".INFORMATION_SCHEMA.role_table_grants
       where grantor = current_role and grantee != current_role and table_name = 'top'""",
    """select tbl.relname, whole.description, col.attname,
              pg_catalog.format_type(col.atttypid, col.atttypmod), part.description,
              pg_get_userbyid(tbl.relowner)
       from pg_catalog.pg_namespace sch join pg_catalog.pg_class tbl on tbl.relnamespace = sch.oid
       join pg_catalog.pg_attribute col on col.attrelid = tbl.oid
       left outer join pg_catalog.pg_description whole on (whole.objoid = tbl.oid and whole.objsubid = 0)
       left outer join pg_catalog.pg_description part on (part.objoid = tbl.oid
                                                          and part.objsubid = col.attnum)
       where upper(sch.nspname) = upper('marts') and not pg_is_other_temp_schema(sch.oid)
         and tbl.relpersistence in ('p', 'u') and tbl.relkind in ('r', 'v', 'f', 'p', 'm')
         and col.attnum > 0 and not col.attisdropped order by sch.nspname, tbl.relname, col.attnum"""]


# What a later run asks before it refreshes a materialized view.
INDEXES = """select i.relname as name, m.amname as method, ix.indisunique as "unique",
                    array_to_string(array_agg(a.attname), ',') as column_names
             from pg_index ix join pg_class i on i.oid = ix.indexrelid join pg_am m on m.oid = i.relam
             join pg_class t on t.oid = ix.indrelid
             join pg_attribute a on a.attrelid = t.oid and a.attnum = ANY(ix.indkey)
             where t.relname = %s and t.relkind in ('r', 'm') group by 1, 2, 3"""


def test_a_materialized_view_is_built_and_refreshed(cluster: Cluster) -> None:
    cluster[0].sql("CREATE TABLE r (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts)")
    with cluster[0].connect() as dbt:
        dbt.execute('create materialized view if not exists "millrace"."public"."v" as select * from r')
        assert dbt.execute(INDEXES, ["v"]).fetchall() == []
        assert dbt.execute(INDEXES, ["r"]).fetchall() == [("r_pkey", "lsm", True, "id,ts")]
        with dbt.transaction():
            refreshed = dbt.execute('refresh materialized view "millrace"."public"."v"')
            assert refreshed.statusmessage == "REFRESH MATERIALIZED VIEW"


def test_two_runs_and_the_catalog_are_as_in_postgresql(cluster: Cluster) -> None:
    cluster[0].sql("CREATE USER root PASSWORD 'root'; " + SET_UP)
    with running_postgres() as server:
        with psycopg.connect(server, autocommit=True) as oracle:
            oracle.execute("CREATE DATABASE millrace")
        with psycopg.connect(server, dbname="millrace") as oracle:
            oracle.execute(SET_UP)
        with (cluster[0].connect(user="dbt", password="dbt") as ours,
              psycopg.connect(server, dbname="millrace", user="dbt", autocommit=True) as theirs):
            for statement in [*RUN, *RUN, *QUERIES]:
                text = '/* {"app": "dbt"} */\n' + statement
                answer, expected = ask(ours, text), ask(theirs, text)
                assert (answer.error, answer.rows) == (None, expected.rows), (statement, answer.message)
                assert expected.rows or statement not in QUERIES

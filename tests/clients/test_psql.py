"""The real psql."""

import re
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster, Node
from harness.meters import Meters, StrictMeters, at


@pytest.fixture(scope="module")
def meters(shared_cluster: Cluster) -> Meters:
    return StrictMeters(shared_cluster[0])


def psql(node: Node, *commands: str) -> str:
    """The output, with columns squeezed together."""
    done = subprocess.run(["psql", "-X", node.dsn, "-v", "ON_ERROR_STOP=1"], input="\n".join(commands),
                          capture_output=True, text=True, timeout=60)
    assert done.returncode == 0 and "ERROR" not in done.stderr, done.stderr
    return re.sub(r" *\| *", "|", done.stdout)


def test_relations_are_listed_by_kind(meters: Meters) -> None:
    table, view = f"public|{meters.table}|table", f"public|{meters.view}|materialized view"
    for command, listed in [(r"\d", [table, view]), (r"\dt", [table]), (r"\dt+", [table]), (r"\dm", [view]),
                            (r"\dm+ public.read*", [view]), (r"\dv", []), (r"\dt other*", [])]:
        shown = psql(meters.node, command)
        assert [line for line in (table, view) if line in shown] == listed, command
    assert "millrace|nodes|view" in psql(meters.node, r"\dv millrace.*")
    assert f"{meters.table}_pkey|index" in psql(meters.node, r"\di")


def test_a_relation_is_described(meters: Meters) -> None:
    table = psql(meters.node, rf"\d {meters.table}")
    assert "ts|timestamp with time zone||not null|" in table and "kw|numeric(9,3)|||" in table
    assert "PRIMARY KEY, lsm (meter, ts)" in table
    assert "event_time=ts, partitions=4, lateness=00:00:05" in psql(meters.node, rf"\d+ {meters.table}")
    view = psql(meters.node, rf"\d+ {meters.view}")
    assert "window_status|text" in view and "TUMBLE" in view.upper()
    assert f'primary key, lsm, for table "public.{meters.table}"' in psql(meters.node, r"\d+ public.*")
    assert "holds_watermark|boolean" in psql(meters.node, r"\d millrace.feeds")


def test_the_other_listings_work(meters: Meters) -> None:
    assert "millrace|millrace|UTF8|C|C" in psql(meters.node, r"\l", r"\l+")
    assert "public|millrace" in psql(meters.node, r"\dn", r"\dn+")
    assert "Role name" in psql(meters.node, r"\du", r"\du+", r"\df", r"\conninfo")
    assert "(0 rows)" in psql(meters.node, r"\dx")


def test_the_rarer_listings_work(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node)
    node.sql(f"""CREATE SUBSCRIPTION intake CONNECTION 'bootstrap.servers={node.http_address}'
                 PUBLICATION north, south WITH (table = '{meters.table}', enabled = false);
                 CREATE PUBLICATION alarms FOR TABLE {meters.view}
                 WITH (connector = 'webhook', url = '{node.url}', enabled = false);
                 CREATE USER boss PASSWORD 'his'; CREATE USER ana PASSWORD 'hers';
                 ALTER ROLE boss SET application_name = 'desk'""")
    listings = r"\dRp", r"\dRs", r"\drds", r"\dy"
    rows = "alarms|millrace|f|t", "intake|millrace|f|{north,south}", "boss||application_name=desk"
    for login, is_shown in (" user=boss password=his", True), (" user=ana password=hers", False):
        node.dsn += login
        shown = psql(node, *listings)
        assert [row in shown for row in rows] == [is_shown] * 3, shown


def test_alter_table_renames_a_view(cluster: Cluster) -> None:
    psql(cluster[0], "CREATE VIEW one AS SELECT 1")
    psql(cluster[0], "ALTER TABLE one RENAME TO other")
    assert cluster[0].sql("TABLE other") == [(1,)]


def test_privileges_are_listed(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node)
    node.sql(f"""CREATE USER boss PASSWORD 'his'; CREATE USER ana PASSWORD 'hers';
                 GRANT SELECT ON {meters.view} TO ana""")
    node.dsn += " user=boss password=his"
    assert "table|boss=arwdD/millrace|" in psql(node, rf"\dp {meters.table}")
    assert "view|ana=r/millrace" in psql(node, rf"\dp {meters.view}")
    assert re.search(r"ana\|.*\n *boss\|Superuser", psql(node, r"\du"))
    assert re.search(r"ana\|.*\|{staff}", psql(node, "CREATE ROLE staff; GRANT staff TO ana;", r"\du"))


@pytest.mark.parametrize("options", ["", "CSV HEADER", "(FORMAT csv, DELIMITER ';', NULL 'none')", "BINARY"])
def test_copy_goes_out_and_in_again(meters: Meters, tmp_path: Path, options: str) -> None:
    source, target = Meters(meters.node, view=False), Meters(meters.node, view=False)
    notes = ["", None, 'a,b;"c"\n\\N\té', "\\.", "none"]
    source.send(*({"meter": n, "ts": at(n), "kw": -n / 8, "note": note, "extra": {"n": [n]}}
                  for n, note in enumerate(notes)))
    shown = psql(meters.node, "SET TimeZone = 'Asia/Kolkata';",
                 rf"\copy {source.table} TO '{tmp_path}/f' {options}",
                 rf"\copy {target.table} FROM '{tmp_path}/f' {options}")
    assert shown.count("COPY 5") == 2
    stored = [meters.node.sql(f"SELECT * FROM {one.table} ORDER BY meter") for one in (source, target)]
    assert stored[0] == stored[1]


def test_copy_of_a_view_has_the_columns_of_select(cluster: Cluster) -> None:
    cluster[0].sql("""
        CREATE TABLE t (m int, ts timestamptz, v int, PRIMARY KEY (m, ts)) WITH (event_time = ts);
        CREATE VIEW narrow AS SELECT v * 2 AS doubled FROM t;
        CREATE VIEW wide AS SELECT v AS m, m AS v, 'x' AS c, 'y' AS d FROM t;
        CREATE MATERIALIZED VIEW picked AS SELECT m, ts FROM t""")
    cluster[0].sql("INSERT INTO t VALUES (1, '2026-01-01Z', 7)")
    for relation, expected in [("narrow", "doubled\n14"), ("wide", "m,v,c,d\n7,1,x,y"), ("wide (m)", "m\n7"),
                               ("picked", "m,ts,window_status\n1,2026-01-01 00:00:00+00,provisional"),
                               ("picked (m, missing_feeds)", "m,missing_feeds\n1,")]:
        assert psql(cluster[0], f"COPY {relation} TO STDOUT (FORMAT csv, HEADER);") == expected + "\n"


def test_a_script_may_hold_its_data(meters: Meters) -> None:
    shown = psql(meters.node, f"COPY {meters.table} (ts, meter) FROM stdin;", f"{at(0)}\t7", "\\.",
                 f"SELECT meter, kw IS NULL FROM {meters.table};")
    assert "7|t" in shown


def test_schemas_and_comments_are_shown(cluster: Cluster) -> None:
    cluster[0].sql("""CREATE SCHEMA grid; CREATE TABLE grid.t (near int); CREATE TABLE t (far int);
                      COMMENT ON SCHEMA grid IS 'Wires'; COMMENT ON TABLE grid.t IS 'Small';
                      COMMENT ON COLUMN grid.t.near IS 'Close by'; GRANT USAGE ON SCHEMA grid TO PUBLIC""")
    assert "grid|millrace|=U/millrace|Wires" in psql(cluster[0], r"\dn+")
    assert "Small" in psql(cluster[0], r"\dt+ grid.*") and "grid" not in psql(cluster[0], r"\dt")
    shown = psql(cluster[0], "SET search_path = grid, public;", r"\d+ t")
    assert "Close by" in shown and "far" not in shown

"""A name of 0.5.1 that has a dot goes on meaning its table, once there are schemas."""

from collections.abc import Callable
from pathlib import Path
from urllib.parse import quote

from harness.cluster import PROGRAM, Cluster, millrace
from harness.erasure import previous_release
from harness.postgres import ask
from harness.programs import PREVIOUS
from harness.staff import stream_table, windows


def post(cluster: Cluster, table: str, kw: int) -> int:
    body = f"meter,ts,kw\n{kw},2020-01-01T00:00Z,{kw}\n"
    return cluster[0].http(f"/v1/tables/{quote(table)}/records", body, {"Content-Type": "text/csv"}).status


def test_a_dotted_name_stays_with_its_table(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = previous_release(make_cluster())
    node = cluster[0]
    by_string = windows(table="'a.b'", value="sum(kw * extract(hour FROM ts))::int")
    node.sql(f"""{stream_table('"a.b"')}; SET TimeZone = 'Asia/Tokyo';
                 CREATE MATERIALIZED VIEW "a.v" WITH (retention = '900 years') AS {by_string};
                 CREATE VIEW plain AS {by_string};
                 CREATE VIEW loose AS SELECT nonsense."a.b".kw FROM "a.b" """)
    assert post(cluster, "a.b", 1) == 200
    cluster.run("backup", tmp_path)
    cluster.program = PROGRAM
    for each in cluster.nodes:
        each.program = PROGRAM
    cluster.restart()
    with node.connect() as connection:
        for statement in ["CREATE SCHEMA a", "ALTER SCHEMA public RENAME TO a", "DROP SCHEMA public CASCADE",
                          "COMMENT ON VIEW plain IS 'x'", "ALTER VIEW plain SET SCHEMA public",
                          "ALTER VIEW plain OWNER TO x", "REVOKE USAGE ON SCHEMA public FROM PUBLIC",
                          "SET search_path = a"]:
            answer = ask(connection, statement)
            assert answer.error == "0A000" and "--finalize" in answer.message, statement
    assert "--finalize" in cluster.run("schema", check=False).stderr
    assert post(cluster, "a.b", 2) == 200

    cluster.run("upgrade", "--finalize", "--yes")
    millrace("feed", "a.b", "--cluster", cluster.addresses, program=PREVIOUS,
             input="meter,ts,kw\n4,2020-01-01T00:00Z,4\n")
    assert post(cluster, "a.b", 4) == 200
    node.sql(f"CREATE VIEW later AS {windows(table=repr('a.b'))}; CREATE SCHEMA a; {stream_table('a.b')}")
    sent = {"a.b": 1000, '"a.b"': 8, '"a".b': 100}
    assert [post(cluster, name, kw) for name, kw in sent.items()] == [400, 200, 200]
    sums = """SELECT (SELECT value FROM "a.v"), (SELECT value FROM plain), (SELECT sum(kw) FROM loose),
                     (SELECT value FROM later), (SELECT sum(kw) FROM a.b),
                     (SELECT count(*) FROM "a.b_aside")"""
    assert node.sql(sums) == [(9 * 15, 9 * 15, 15, 15, 100, 0)]

    other = make_cluster()
    other.form()
    other[0].sql(cluster.run("schema").stdout)
    assert post(other, '"a.b"', 1) == 200
    assert other[0].sql(sums) == [(9, 9, 1, 1, None, 0)]
    other[0].sql('DROP TABLE "a.b" CASCADE')
    other.run("restore", tmp_path)
    assert other[0].sql('SELECT (SELECT value FROM "a.v"), (SELECT value FROM plain)') == [(9, 9)]

"""Nothing that a client brings makes a message that is too large for the network end a node."""

from collections.abc import Callable

import psycopg
import pytest

from harness.cluster import Cluster, eventually

TABLE = "CREATE TABLE t (ts timestamptz PRIMARY KEY, {}) WITH (event_time = 'ts', partitions = 1)"


def test_a_record_that_grows_past_a_message_is_refused(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "4GiB"])
    cluster.form()
    cluster[0].sql(TABLE.format(", ".join(f"{name} jsonb" for name in "abcde")))
    numbers = ", ".join(["1e131071"] * 480)  # Each is written out in full.
    record = '{"ts": "2026-01-01T00:00:00Z", ' + ", ".join(f'"{name}": [{numbers}]' for name in "abcde") + "}"
    for node in cluster.nodes[:2]:  # One of them is not the leader.
        reply = node.http("/v1/tables/t/records", record, {"Content-Type": "application/x-ndjson"})
        assert b"54000" in reply.body
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="a record of over 1 MiB"):
            node.sql(f"INSERT INTO t SELECT now(), j, j, j, j, j FROM (SELECT '[{numbers}]'::jsonb AS j) s")
    assert cluster[2].sql("SELECT count(*) FROM t") == [(0,)]


def test_a_partial_aggregate_never_outgrows_a_message(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "256GiB"])  # Only a limit.
    cluster.form()
    cluster[0].sql(TABLE.format("kw float8"))
    cluster[0].sql("INSERT INTO t SELECT to_timestamp(g), g FROM generate_series(1, 41) g")
    # About 300 MB of values, in one group.
    median = """SELECT round(percentile_cont(0.5) WITHIN GROUP (ORDER BY kw + sin(g) / 4))
                FROM t, generate_series(1, 1000000) g"""
    for node in cluster.nodes[:2]:
        assert node.sql(median) == [(21,)]


def test_a_record_whose_numbers_grow_too_long_is_set_aside(cluster: Cluster) -> None:
    cluster[0].sql(TABLE.format("j jsonb, a numeric, b numeric, c numeric"))
    in_one_value = '"j": [' + ", ".join(["1e131000"] * 300) + "]"
    in_several = '"a": 1e131000, "b": 1e131000, "c": 1e131000'
    within = '"a": 1e131071, "j": [1e308, 5e-324]'
    body = "".join(f'{{"ts": "2026-01-01T00:00:0{second}Z", {fields}}}\n'
                   for second, fields in enumerate([in_one_value, in_several, within]))
    reply = cluster[0].http("/v1/tables/t/records?on_error=aside", body).json()
    assert (reply.get("saved"), [row["row"] for row in reply.get("aside", [])]) == (1, [1, 2])


def test_a_reference_table_of_26_mb_is_saved_over_links_of_100_mbit(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.environment = {"LD_PRELOAD": str(cluster.compile_library("slow_line.c")),
                            "SLOW_LINE_BYTES": "12500000"}
    cluster.form()
    cluster[0].sql("CREATE TABLE tariffs (id int PRIMARY KEY, name text)")
    cluster[0].sql("INSERT INTO tariffs SELECT i, md5(i::text) FROM generate_series(1, 650000) i")
    for node in cluster.nodes:
        assert node.sql("SELECT count(*) FROM tariffs") == [(650000,)]


@pytest.mark.parametrize("rows, bytes_a_second", [(50_000, 100_000), (1_400, 30_000)])
def test_an_entry_that_takes_seconds_on_a_link_deposes_nobody(make_cluster: Callable[..., Cluster],
                                                              rows: int, bytes_a_second: int) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.environment |= {"LD_PRELOAD": str(cluster.compile_library("slow_line.c")),
                             "SLOW_LINE_BYTES": str(bytes_a_second)}
    cluster.form()
    cluster[0].sql("CREATE TABLE tariffs (id int PRIMARY KEY, name text)")

    def peers_lost() -> int:
        return sum(node.metric("millrace_raft_peers_lost_total") for node in cluster.nodes)

    before = peers_lost()
    insert = f"INSERT INTO tariffs SELECT i, md5(i::text) FROM generate_series(1, {rows}) i"
    cluster[0].http("/v1/sql", insert)
    assert peers_lost() == before or any("stood still for" in node.log.read_text() for node in cluster.nodes)


def test_a_node_joins_though_the_catalog_takes_seconds_to_reach_it(cluster: Cluster) -> None:
    cluster[0].sql("CREATE TABLE tariffs (id int PRIMARY KEY, name text)")
    cluster[0].sql("INSERT INTO tariffs SELECT i, md5(i::text) FROM generate_series(1, 500000) i")
    for node in cluster.nodes:
        assert node.sql("SELECT count(*) FROM tariffs") == [(500000,)]
        node.environment = {"LD_PRELOAD": str(cluster.compile_library("slow_line.c")),
                            "SLOW_LINE_BYTES": "4000000"}
    cluster.restart()
    newcomer = cluster.add_node()
    eventually(lambda: newcomer.http("/v1/sql", "SELECT count(*) FROM tariffs").status == 200)

"""Work whose size shows only once it is computed or decoded keeps a node within its --memory."""

import json
import subprocess
import time
from base64 import b64encode
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import islice
from pathlib import Path
from random import Random

import psycopg
import pytest

from harness.broker import Broker
from harness.cluster import PROGRAM, Cluster, Node, eventually
from harness.meters import next_with, subscribe
from harness.memory import LIMIT_MIB, peak_mib, within_memory

MakeCluster = Callable[..., Cluster]


def create_table(node: Node, columns: str, partitions: int = 1) -> None:
    node.sql(f"""CREATE TABLE t (id int, ts timestamptz, {columns}, PRIMARY KEY (id, ts))
                 WITH (event_time = 'ts', partitions = {partitions})""")


def insert(node: Node, rows: int, values: str, second: int = 0) -> None:
    node.sql(f"INSERT INTO t SELECT g, to_timestamp({second}), {values} FROM generate_series(1, {rows}) g")


def assert_fits(nodes: Iterable[Node], work: Callable[[], object]) -> None:
    """For work that may be refused for lack of memory."""
    with suppress(psycopg.errors.OutOfMemory):
        within_memory(nodes, work)


@pytest.fixture
def small(make_cluster: MakeCluster) -> Cluster:
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    return cluster


def total(cluster: Cluster, metric: str) -> int:
    return sum(node.metric(f"millrace_{metric}") for node in cluster.nodes)


def test_a_count_of_many_records_set_aside(small: Cluster) -> None:
    create_table(small[0], "kw int")
    small[0].sql("ALTER TABLE t SET (allowed_lateness = '0')")
    small[0].sql("CALL seal('t', now())")
    for second in (*range(7), 3):
        insert_late = f"INSERT INTO t SELECT g, to_timestamp({second}), 1 FROM generate_series(1, 1000000) g"
        small[0].sql(insert_late, options="-c millrace.on_error=aside")
    assert within_memory(small.nodes, lambda: small[0].sql("SELECT count(*) FROM t_aside")) == [(7000000,)]


def test_a_flush_of_repeated_long_texts(small: Cluster) -> None:
    create_table(small[0], "note text")
    rng = Random(1)
    texts = [b64encode(rng.randbytes(22500)).decode() for _ in range(12)]
    for first in range(0, 30000, 500):
        rows = "".join(f"{row},2020-01-01T00:00Z,{rng.choice(texts)}\n" for row in range(first, first + 500))
        assert small[0].http("/v1/tables/t/records", "id,ts,note\n" + rows).status == 200
    small[0].sql("CALL seal('t', now())")
    within_memory(small.nodes, lambda: eventually(lambda: total(small, "lsm_flushed_bytes_total")))
    assert small[0].sql("SELECT count(*), count(DISTINCT note) FROM t") == [(30000, 12)]


def test_a_merge_of_repeated_documents(small: Cluster) -> None:
    create_table(small[0], "document jsonb")
    rng = Random(1)
    documents = (json.dumps({"id": number, "settings": rng.randbytes(1000).hex()}) for number in range(100))
    small[0].sql("CREATE TABLE documents (number int, document jsonb); INSERT INTO documents VALUES "
                 + ", ".join(f"({number}, '{document}')" for number, document in enumerate(documents)))
    small[0].sql("CALL pause_merges('10 minutes')")
    for second in range(0, 250, 10):
        flushed = total(small, "lsm_flushed_bytes_total")
        small[0].sql(f"""INSERT INTO t SELECT g, to_timestamp({second}), document
                         FROM generate_series(1, 9000) g JOIN documents ON number = g % 100""")
        small[0].sql(f"CALL seal('t', to_timestamp({second + 10}))")
    eventually(lambda: total(small, "lsm_flushed_bytes_total") > flushed)
    small[0].sql("CALL pause_merges('0')")
    within_memory(small.nodes, lambda: eventually(lambda: total(small, "lsm_merges_total")))
    assert small[0].sql("SELECT count(*), count(DISTINCT document) FROM t") == [(225000, 100)]


def test_a_merge_of_long_texts_takes_a_small_part_of_the_smallest_node(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(arguments=["--memory", "128MiB"])
    node = cluster[0]
    node.environment["MALLOC_CONF"] = "dirty_decay_ms:0"  # So that what is resident is in use.
    cluster.form()
    create_table(node, "note text")
    node.sql("CALL pause_merges('10 minutes')")
    note = " || ".join(f"md5((g * 20 + {part})::text)" for part in range(19))
    for second in range(0, 100, 10):
        insert(node, 12000, note, second)
        node.sql(f"CALL seal('t', to_timestamp({second + 10}))")
    # The merge could take the memory of rows that are flushed meanwhile, unseen.
    eventually(lambda: node.metric("millrace_lsm_flushed_bytes_total")
               and node.metric("millrace_lsm_memory_bytes") < 1 << 20)
    assert node.process
    Path(f"/proc/{node.process.pid}/clear_refs").write_text("5")
    before = peak_mib(node)
    node.sql("CALL pause_merges('0')")
    eventually(lambda: node.metric("millrace_lsm_merges_total"))
    assert peak_mib(node) - before <= 128 // 6  # Its share is a seventh.


def test_a_takeover_from_a_larger_node(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster[0].arguments[cluster[0].arguments.index("--memory") + 1] = "2GiB"
    cluster.form()
    create_table(cluster[0], "note text")
    cluster[0].sql("CALL open_feed('t', 'slow')")
    for second in range(0, 100, 10):
        insert(cluster[0], 200000, f"md5(g || ' {second}') || repeat('x', 180)", second)
    cluster[0].kill()

    def count() -> object:
        with suppress(psycopg.errors.CannotConnectNow):
            return cluster[1].sql("SELECT count(*), count(DISTINCT id) FROM t")
        return None

    assert within_memory(cluster.nodes[1:], lambda: eventually(count)) == [(2000000, 200000)]


def test_a_window_of_millions_of_meters(small: Cluster) -> None:
    create_table(small[0], "kw int", partitions=6)
    for first in range(0, 5000000, 500000):
        small[0].sql(f"""INSERT INTO t SELECT g, to_timestamp({first / 500000}), (g % 1000000 = 0)::int
                         FROM generate_series({first}, {first + 499999}) g""")
    small[0].sql("CALL seal('t', to_timestamp(10))")
    small[0].sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, id, sum(kw)
                    FROM TUMBLE(t, ts, '10 seconds') GROUP BY 1, 2 HAVING sum(kw) > 0""")
    assert within_memory(small.nodes, lambda: small[0].sql("SELECT count(*) FROM v")) == [(5,)]


def test_millions_of_meters_at_one_instant(small: Cluster) -> None:
    create_table(small[0], "kw int", partitions=6)
    for first in range(0, 3000000, 500000):
        small[0].sql(f"""INSERT INTO t SELECT g, to_timestamp(1), (g % 1000000 = 0)::int
                         FROM generate_series({first}, {first + 499999}) g""")
    small[0].sql("CALL seal('t', to_timestamp(10))")
    small[0].sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, id, sum(kw), max(kw), count(*)
                    FROM TUMBLE(t, ts, '10 seconds') GROUP BY 1, 2 HAVING sum(kw) > 0""")
    assert within_memory(small.nodes, lambda: small[0].sql("SELECT count(*) FROM v")) == [(3,)]


def scan_with_eight_workers(make_cluster: MakeCluster, millions: int) -> Cluster:
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB", "--threads", "8"])
    cluster.form()
    create_table(cluster[0], "kw int", partitions=24)
    for first in range(0, millions * 1000000, 500000):
        cluster[0].sql(f"""INSERT INTO t
                           SELECT g * 173, to_timestamp({first / millions / 1e5}), (g % 1000000 = 0)::int
                           FROM generate_series({first}, {first + 499999}) g""")
    cluster[0].sql("CALL seal('t', to_timestamp(10))")
    cluster[0].sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, id, sum(kw), max(kw), count(*)
                      FROM TUMBLE(t, ts, '10 seconds') GROUP BY 1, 2 HAVING sum(kw) > 0""")
    assert within_memory(cluster.nodes, lambda: cluster[0].sql("SELECT count(*) FROM v")) == [(millions,)]
    return cluster


def test_workers_that_divide_a_scan_do_not_count_on_the_same_room(make_cluster: MakeCluster) -> None:
    scan_with_eight_workers(make_cluster, 8)


@pytest.mark.slow
def test_reads_that_each_fit_wait_for_each_other(make_cluster: MakeCluster) -> None:
    cluster = scan_with_eight_workers(make_cluster, 8)
    with ThreadPoolExecutor(8) as pool:
        counts = within_memory(cluster.nodes,
                               lambda: list(pool.map(cluster[0].sql, ["SELECT count(*) FROM v"] * 8)))
    assert counts == [[(8,)]] * 8


@pytest.mark.slow
def test_a_merger_of_sketches_by_meter(make_cluster: MakeCluster) -> None:
    cluster = scan_with_eight_workers(make_cluster, 8)
    for view in "abcd":
        cluster[0].sql(f"""CREATE MATERIALIZED VIEW {view} AS
                           SELECT window_end, id, approx_percentile(kw, 0.5), approx_count_distinct(kw)
                           FROM TUMBLE(t, ts, '10 seconds') GROUP BY 1, 2 HAVING sum(kw) > 0""")
        assert_fits(cluster.nodes, lambda: cluster[0].sql(f"SELECT count(*) FROM {view}"))
        cluster[0].sql(f"DROP MATERIALIZED VIEW {view}")


@pytest.mark.slow
def test_scans_of_several_views_do_not_count_on_the_same_room(make_cluster: MakeCluster) -> None:
    cluster = scan_with_eight_workers(make_cluster, 6)
    views = {"a": "id % 1000 AS k, count(*) FROM TUMBLE(t, ts, '1 second') GROUP BY 1, 2",
             "b": "count(DISTINCT id) FROM TUMBLE(t, ts, '2 seconds') GROUP BY 1",
             "c": "id / 346 AS k, min(kw) FROM TUMBLE(t, ts, '5 seconds') GROUP BY 1, 2 HAVING max(kw) > 0"}
    for name, query in views.items():
        cluster[0].sql(f"CREATE MATERIALIZED VIEW {name} AS SELECT window_end, {query}")

    def read(view: str) -> None:
        assert_fits(cluster.nodes, lambda: cluster[0].sql(f"SELECT * FROM {view}"))

    with ThreadPoolExecutor(len(views)) as pool:
        list(pool.map(read, views))


def create_view_by_meter(small: Cluster) -> None:
    create_table(small[0], "kw int", partitions=6)
    small[0].sql("""CREATE MATERIALIZED VIEW v AS SELECT window_end, id, sum(kw), max(kw), count(*)
                    FROM TUMBLE(t, ts, '10 seconds') GROUP BY 1, 2""")
    small[0].sql("CALL open_feed('t', 'behind')")


def close_a_window(small: Cluster, rows: int) -> None:
    for first in range(0, rows, 500000):
        small[0].sql(f"""INSERT INTO t SELECT g, to_timestamp(1), 1
                         FROM generate_series({first}, {first + 499999}) g""")
    small[0].sql("CALL seal('t', to_timestamp(10))")


@pytest.mark.parametrize("rows", [1500000, 2000000])
def test_a_window_of_as_many_rows_as_release_0_3_0_gave(small: Cluster, rows: int) -> None:
    create_view_by_meter(small)
    close_a_window(small, rows)
    totals = within_memory(small.nodes, lambda: small[0].sql("SELECT count(*), sum(id), sum(sum) FROM v"))
    assert totals == [(rows, rows * (rows - 1) // 2, rows)]


@pytest.mark.parametrize("rows", [1500000, 2000000])
def test_a_final_of_as_many_rows_as_release_0_3_0_gave(small: Cluster, rows: int) -> None:
    create_view_by_meter(small)
    with subscribe(small[0], view="v", emit="final", since="1970-01-01", where="id < 3") as messages:
        close_a_window(small, rows)
        window = next_with(messages, type="window")
    assert (window["status"], len(window["rows"])) == ("final", 3)


@pytest.mark.slow
def test_a_view_by_meter_under_steady_load(small: Cluster) -> None:
    load = "bench grid --seed 1 --meters 5000000 --speed 2 --seconds 45 --queries 1 --analysts 0 --meter-view"
    load += " --finals-within 600"
    with subprocess.Popen([PROGRAM, *load.split(), "--cluster", small.addresses],
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as bench:
        try:
            within_memory(small.nodes, lambda: time.sleep(45))
            assert bench.poll() in (None, 0), "the load has failed"
        finally:
            bench.kill()
    assert small[0].sql("SELECT max(records) > 1000000 FROM millrace.tables") == [(True,)]


@pytest.mark.slow
def test_erasing_many_keys_under_a_view_by_key(small: Cluster) -> None:
    small[0].sql("""CREATE TABLE t (id bigint, ts timestamptz, kw int, PRIMARY KEY (id, ts))
                    WITH (event_time = 'ts')""")
    small[0].sql("""CREATE MATERIALIZED VIEW v WITH (retention = '100 years') AS
                    SELECT window_end, id, sum(kw) FROM TUMBLE(t, ts, '10 minutes') GROUP BY 1, 2""")
    start = (int(time.time()) // 3600 - 1) * 3600
    for second in range(start, start + 2000, 200):
        insert(small[0], 300_000, "1", second)
    small[0].sql(f"CALL seal('t', to_timestamp({start + 2400}))")
    for count in 1, 1000, 100_000:
        keys = json.dumps([{"id": 3 * key} for key in range(count)])
        for statement in f"CALL erase('t', '{keys}')", "SELECT sum(sum) FROM v", "VACUUM":
            within_memory(small.nodes, lambda: small[0].sql(statement))


def test_a_long_list_is_not_copied_into_the_pane_sets_of_later_views(small: Cluster) -> None:
    create_table(small[0], "kw int")
    for number, length in enumerate([10, 10, 2000, 2000]):
        meters = ", ".join(map(str, range(number * 5000, number * 5000 + length)))
        small[0].sql(f"""CREATE MATERIALIZED VIEW area{number} AS SELECT window_end, count(*)
                         FROM TUMBLE(t, ts, '10 seconds') WHERE id IN ({meters}) GROUP BY 1""")
    insert(small[0], 20000, "1")
    counts = [small[0].sql(f"SELECT count FROM area{number}") for number in range(4)]
    assert counts == [[(9,)], [(10,)], [(2000,)], [(2000,)]]
    sharers = """SELECT count(*) FROM millrace.views WHERE pane_set NOT IN ('', 'none')
                 GROUP BY pane_set ORDER BY 1"""
    eventually(lambda: small[0].sql(sharers) == [(1,), (1,), (2,)])


def test_views_with_long_lists(small: Cluster) -> None:
    create_table(small[0], "kw int", partitions=3)

    def create_views() -> None:
        for number in range(60):
            meters = ", ".join(map(str, range(number * 5000, number * 5000 + 5000)))
            small[0].sql(f"""CREATE MATERIALIZED VIEW area{number} AS SELECT window_end, sum(kw)
                             FROM TUMBLE(t, ts, '10 seconds') WHERE id IN ({meters}) GROUP BY 1""")
            insert(small[0], 1, "1", number * 10)
            small[0].sql(f"CALL seal('t', to_timestamp({number * 10 + 10}))")
            time.sleep(0.5)  # As an operator's script would.

    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="--memory"):
        within_memory(small.nodes, create_views)
    assert small[0].sql("SELECT count(*) >= 12 FROM millrace.views") == [(True,)]


def test_transactions_do_not_pass_the_limit_on_plans_together(small: Cluster) -> None:
    create_table(small[0], "kw int", partitions=3)
    meters = ", ".join(map(str, range(5000)))
    with small[0].connect() as first, small[1].connect() as second:
        for name, connection in [("a", first), ("b", second)]:
            connection.execute("BEGIN")
            for number in range(10):
                connection.execute(f"""CREATE MATERIALIZED VIEW {name}{number} AS SELECT window_end, sum(kw)
                                       FROM TUMBLE(t, ts, '10 seconds') WHERE id IN ({meters})
                                       GROUP BY 1""".encode())
        first.execute("COMMIT")
        with pytest.raises(psycopg.Error, match="--memory"):
            second.execute("COMMIT")
    assert small[2].sql("SELECT count(*) FROM millrace.views") == [(10,)]


def test_a_stored_view_that_is_far_past_the_limit_on_plans_fails_alone(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(arguments=["--memory", "2GiB"])
    cluster.form()
    create_table(cluster[0], "kw int", partitions=3)
    for name, meters in [("many", 150000), ("few", 2)]:
        cluster[0].sql(f"""CREATE MATERIALIZED VIEW {name} AS SELECT window_end, sum(kw)
                           FROM TUMBLE(t, ts, '10 seconds')
                           WHERE id IN ({", ".join(map(str, range(meters)))}) GROUP BY 1""")
    insert(cluster[0], 2, "1")

    def restart_with(memory: str) -> None:
        for node in cluster.nodes:
            node.arguments[node.arguments.index("--memory") + 1] = memory
        cluster.restart()

    restart_with("128MiB")
    assert cluster[1].sql("SELECT sum FROM few") == [(1,)]
    with pytest.raises(psycopg.errors.OutOfMemory, match="--memory"):
        cluster[1].sql("SELECT sum FROM many")
    restart_with("2GiB")
    assert cluster[1].sql("SELECT sum FROM many") == [(2,)]


def test_a_view_that_its_merger_cannot_run_is_answered_on_larger_nodes(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(arguments=["--memory", "2GiB"])
    cluster.form()
    create_table(cluster[0], "note text", partitions=3)
    cluster[0].sql(f"""CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) AS n
                       FROM TUMBLE(t, ts, '10 seconds') WHERE note <> '{"x" * 4_000_000}' GROUP BY 1""")
    large, *smaller = cluster.nodes
    for node in smaller:
        node.arguments[node.arguments.index("--memory") + 1] = "128MiB"
    cluster.restart()
    eventually(lambda: {merger for merger, in large.sql("SELECT merger FROM millrace.shards")} &
               {node.address for node in smaller})
    with subscribe(large, view="v", since="2026-01-01T00:00:00Z") as messages:
        large.sql("INSERT INTO t VALUES (1, '2026-01-05Z', 'a')")
        large.sql("CALL seal('t', '2026-01-06Z')")
        assert [row["n"] for row in next_with(islice(messages, 30), status="final")["rows"]] == [1]
    assert large.sql("SELECT n FROM v") == [(1,)]
    with pytest.raises(Exception, match="smallest node's --memory"):
        large.sql("CREATE MATERIALIZED VIEW w AS SELECT window_end FROM TUMBLE(t, ts, '1 day') GROUP BY 1")


@pytest.mark.slow
def test_a_view_with_long_computed_keys(small: Cluster) -> None:
    create_table(small[0], "name text", partitions=4)
    insert(small[0], 20000, "'meter-' || g")
    keys = ", ".join(f"rpad(name, {30000 + number}, 'x')" for number in range(12))
    assert_fits(small.nodes, lambda: (
        small[0].sql(f"""CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*)
                         FROM TUMBLE(t, ts, '1 minute') GROUP BY 1, {keys}"""),
        small[0].sql("SELECT count(*) FROM v")))


def test_an_insert_into_a_wide_table(small: Cluster) -> None:
    create_table(small[0], ", ".join(f"c{number} numeric(30, 2)" for number in range(1598)))

    def write_and_read() -> object:
        small[0].sql("INSERT INTO t (id, ts) SELECT g, to_timestamp(0) FROM generate_series(1, 30000) g")
        small[0].sql("CALL seal('t', now())")
        eventually(lambda: total(small, "lsm_flushed_bytes_total"))
        return small[0].sql("SELECT count(*) FROM (SELECT DISTINCT * FROM t WHERE id % 1000 = 0) sample")

    assert within_memory(small.nodes, write_and_read) == [(30,)]


def test_uploads_to_a_wide_table(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(arguments=["--memory", "128MiB", "--threads", "1"])
    cluster.form()
    create_table(cluster[0], ", ".join(f"c{number} numeric(30, 2)" for number in range(1000)), partitions=2)
    cluster[0].sql("CALL seal('t', now())")

    def upload(number: int) -> None:
        rows = "".join(f"{row},2020-01-01T00:00Z\n" for row in range(number, 40000, 4))
        cluster[0].http(f"/v1/tables/t/records?feed=f{number}&on_error=aside", "id,ts\n" + rows)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(upload, range(4)))
    assert max(map(peak_mib, cluster.nodes)) <= 128


def wide_columns(count: int) -> str:
    return ", ".join(f"c{number} numeric(30, 2)" for number in range(count))


def test_a_copy_of_a_few_columns_into_a_wide_table(small: Cluster) -> None:
    create_table(small[0], wide_columns(900), partitions=2)

    def copy_rows() -> None:
        with small[0].connect() as connection, connection.cursor().copy("COPY t (id, ts) FROM STDIN") as copy:
            copy.write("".join(f"{row}\t2020-01-01T00:00Z\n" for row in range(20_000)))

    within_memory(small.nodes, copy_rows)
    assert small[0].sql("SELECT count(*), sum(id) FROM t") == [(20_000, sum(range(20_000)))]


@pytest.mark.parametrize("copies", [16, pytest.param(100, marks=pytest.mark.slow)])
def test_many_copies_at_once_into_a_wide_table(small: Cluster, copies: int) -> None:
    create_table(small[0], wide_columns(900), partitions=4)

    def copy_rows(number: int) -> None:
        with small[0].connect() as connection, connection.cursor().copy("COPY t (id, ts) FROM STDIN") as copy:
            copy.write("".join(f"{row}\t2020-01-01T00:00Z\n" for row in range(number, 2000 * copies, copies)))

    with ThreadPoolExecutor(copies) as pool:
        within_memory(small.nodes, lambda: list(pool.map(copy_rows, range(copies))))


@pytest.mark.parametrize("per_message", [1, 25_000])
def test_a_kafka_backlog_into_a_wide_table(small: Cluster, per_message: int) -> None:
    create_table(small[0], wide_columns(900), partitions=2)
    with closing(Broker()) as broker:
        broker.create_topic("t", 1)
        rows = [json.dumps({"id": row, "ts": row}) for row in range(50_000)]
        broker.produce("t", 0, (rows[first] if per_message == 1
                                else f"[{','.join(rows[first:first + per_message])}]"
                                for first in range(0, len(rows), per_message)))
        small[0].sql(f"""CREATE SUBSCRIPTION s CONNECTION 'bootstrap.servers={broker.address} group.id=g'
                         PUBLICATION t WITH (table = 't', readers = 1, epoch = 's')""")
        eventually(lambda: max(map(peak_mib, small.nodes)) > LIMIT_MIB
                   or small[0].sql("SELECT count(*) FROM t") == [(50_000,)])
    assert max(map(peak_mib, small.nodes)) <= LIMIT_MIB


@pytest.mark.parametrize("lateness, relation, is_stored", [
    ("0", "t_aside", False), ("forever", "t", False), ("forever", "t", True)])
def test_a_backup_of_rows_that_have_gained_many_columns(small: Cluster, tmp_path: Path, lateness: str,
                                                        relation: str, is_stored: bool) -> None:
    create_table(small[0], "extra jsonb", partitions=8)
    small[0].sql(f"ALTER TABLE t SET (open_column = 'extra', allowed_lateness = '{lateness}')")
    small[0].sql("CALL seal('t', now())")
    rows = "".join(f"{row},2020-01-01T00:00Z,{row}\n" for row in range(100_000))
    small[0].http("/v1/tables/t/records?on_error=aside", "id,ts,c0\n" + rows)
    if is_stored:
        eventually(lambda: total(small, "lsm_flushed_bytes_total"))
    small[0].sql("ALTER TABLE t ADD COLUMN " + wide_columns(900).replace(", c", ", ADD COLUMN c"))
    small.run("backup", tmp_path / "backup")
    added = ", ".join(f"c{number}" for number in range(900))
    assert small[0].sql(f"""SELECT count(DISTINCT id), count(*) FROM {relation}
                            WHERE coalesce({added}, id) = (extra ->> 'c0')::int""") == [(100_000, 100_000)]
    assert max(map(peak_mib, small.nodes)) <= LIMIT_MIB


def test_a_restore_of_a_wide_table(small: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    create_table(small[0], ", ".join(f"c{number} numeric(30, 2)" for number in range(1598)), partitions=2)
    small[0].sql("INSERT INTO t (id, ts) SELECT g, to_timestamp(0) FROM generate_series(1, 24000) g")
    small.run("backup", tmp_path / "backup")
    restored = make_cluster(arguments=["--memory", "128MiB"])
    restored.form()
    restored.run("restore", tmp_path / "backup")
    assert max(map(peak_mib, restored.nodes)) <= 128
    assert restored[0].sql("SELECT count(*) FROM t") == [(24000,)]


def test_a_correlated_subquery_over_many_values(small: Cluster) -> None:
    assert_fits(small.nodes, lambda: small[0].sql(
        """SELECT count(CASE WHEN g % 100000 = 0 THEN
                  (SELECT since FROM generate_series(1, 2) since WHERE since <= g ORDER BY 1 LIMIT 1) END)
           FROM generate_series(1, 6000000) g"""))


def test_a_text_expression_over_wide_rows(small: Cluster) -> None:
    text = "g || repeat('some words ', 2700)"
    assert within_memory(small.nodes, lambda: small[0].sql(
        f"""SELECT count(*), sum(length({text})), length(max({text})) FROM generate_series(1, 10000) g
            WHERE upper({text}) LIKE '%WORDS '""")) == [(10000, 297038894, 29701)]


def test_with_queries_that_double_at_each_level(small: Cluster) -> None:
    levels = ", ".join(f"c{n + 1} AS NOT MATERIALIZED (SELECT FROM c{n} UNION ALL SELECT FROM c{n})"
                       for n in range(25))
    with pytest.raises(psycopg.errors.StatementTooComplex):
        within_memory(small.nodes, lambda: small[0].sql(
            f"WITH c0 AS NOT MATERIALIZED (SELECT), {levels} SELECT count(*) FROM c25"))


def test_an_array_of_many_patterns(small: Cluster) -> None:
    patterns = ",".join(f"a{number}.*b" for number in range(100000))
    with pytest.raises(psycopg.errors.StatementTooComplex):
        within_memory(small.nodes, lambda: small[0].sql(
            f"SELECT count(*) FROM generate_series(1, 10) g WHERE g::text ~ ANY ('{{{patterns}}}')"))


def test_numbers_that_grow_as_they_are_written_out(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(arguments=["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    create_table(cluster[0], "n numeric", partitions=2)
    rows = "".join(f"{number},2026-01-05T00:00:00Z,{number}e131000\n" for number in range(1, 1001))
    reply = cluster[0].http("/v1/tables/t/records", "id,ts,n\n" + rows)
    assert max(map(peak_mib, cluster.nodes)) <= LIMIT_MIB
    assert reply.json()["saved"] == 1000

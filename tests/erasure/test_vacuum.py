"""VACUUM takes the bytes of erased records out of every file, and no restore brings them back."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, files_with, meter, record, traces


def test_no_byte_is_left_even_on_a_node_that_was_down(cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(cluster[0])
    customers.view("live", "count(*) AS n, sum(kw) AS kw", "meter, owner", size="1 day")
    customers.view("each", "count(*) AS n", "meter", "retention = '10 years'")
    customers.view("owners", "max(meter) AS meter, count(*) AS n", "owner", "retention = '10 years'")
    history = [record(number, seconds) for number in range(4) for seconds in range(0, 600, 10)]
    customers.send(history)
    customers.send(record(number, seconds / 100 + 0.005) for number in range(4) for seconds in range(10_000))
    customers.seal(480)
    customers.await_saved("owners", 480)
    customers.send([record(1, 0, version=2), record(1, 10, kw=5)])
    customers.sql(f"DELETE FROM $t WHERE ts > '{at(20)}' AND ts < '{at(70)}'")
    cluster.run("backup", tmp_path)   # That flushes.
    places = {"log", "panes", "tables"}
    down = cluster[2]
    eventually(
        lambda: {path.relative_to(down.data).parts[0] for path in files_with(1, [down.data])} == places)
    assert any(path.suffix == ".component" for path in traces(1, cluster))
    left = {number: count for number, count in customers.counts().items() if number != 1}

    down.kill()
    eventually(lambda: customers.counts("$t_each"))
    customers.erase(1)
    eventually(lambda: customers.states() == [("hidden", down.address)])
    with ThreadPoolExecutor(1) as pool:
        vacuum = pool.submit(customers.sql, "VACUUM $t")
        try:
            eventually(lambda: customers.states() == [("purging", down.address)] and not files_with(
                1, [cluster[0].data, cluster[1].data]))
            assert not vacuum.done()
        finally:
            down.start()
        vacuum.result()
    assert traces(1, cluster) == set()
    assert traces(2, cluster)
    assert customers.states() == [("purged", None)]

    cluster.restart()
    assert customers.send([*history, record(1, 1), *(record(number, 599) for number in range(4))]) == {
        "erased": 62, "duplicate": 168, "aside": 12, "saved": 3}
    assert customers.send([record(1, 598), *(record(2, 590.1 + n) for n in range(9))]) == {
        "erased": 1, "saved": 9}
    left = {number: count + (10 if number == 2 else 1) for number, count in left.items()}
    assert customers.counts() == left
    for view in "live", "each", "owners":
        assert customers.counts(f"$t_{view}", "sum(n)") == left
    assert traces(1, cluster) == set()
    cluster.run("backup", tmp_path, "--keep", 1)
    assert files_with(1, [tmp_path]) == set()


def test_logs_lose_the_records_of_a_dropped_table_and_of_an_old_disk(cluster: Cluster) -> None:
    customers = Customers(cluster[0])
    customers.send([record(1, 0), record(2, 0)])
    eventually(lambda: files_with(1, [cluster[2].data]))
    cluster[2].change_machine()
    cluster[2].start()
    cluster.await_health()
    customers.erase(1)
    customers.sql("VACUUM $t")
    cluster[2].return_to_old_machine()
    cluster[2].start()
    cluster.await_health()
    eventually(lambda: customers.sql("VACUUM $t") or not traces(1, cluster))

    customers.send([record(2, 1)])
    customers.erase(2)
    customers.sql("DROP TABLE $t")
    eventually(lambda: customers.sql("VACUUM") or not traces(2, cluster))


def test_it_ends_a_cursor_and_waits_for_a_statement(shared_cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(shared_cluster[0], "partitions = 1")
    customers.sql(f"""INSERT INTO $t
                      SELECT '{meter(7)}', timestamptz '{at(0)}' + g * interval '1 ms', g::text, g, 1
                      FROM generate_series(1, 1500000) g""")
    shared_cluster.run("backup", tmp_path)
    with customers.node.connect() as reader:
        reader.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT * FROM {customers.table}; FETCH 1 FROM c")
        with customers.node.connect() as exporter, \
                exporter.cursor().copy(f"COPY {customers.table} TO STDOUT") as export:
            export.read()
            customers.erase(7)
            with pytest.raises(psycopg.errors.QueryCanceled):
                customers.sql("SET statement_timeout = '4s'; VACUUM $t")
            assert 1 + sum(1 for _ in export) == 1_500_000
        customers.sql("VACUUM")
        with pytest.raises(psycopg.DatabaseError, match="VACUUM has ended this cursor"):
            reader.execute("FETCH 1 FROM c")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            reader.execute("ROLLBACK; BEGIN; VACUUM")
    assert traces(7, shared_cluster) == set()


def test_many_keys_cost_each_file_one_rewrite(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster[0]
    node.sql("CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) "
             "WITH (event_time = 'ts', partitions = 1)")
    for day, first in enumerate([0, 0, 0, 50_000], 1):
        node.sql(f"INSERT INTO t SELECT g + {first}, '2024-01-0{day}Z' FROM generate_series(0, 29999) g")
        cluster.run("backup", tmp_path)
    assert node.sql("SELECT components FROM millrace.tables") == [(4,)]
    for call in range(10):
        keys = ", ".join(f'{{"id": {key}}}' for key in range(call, 30_000, 300))
        node.sql(f"CALL erase('t', '[{keys}]')")
    for _ in range(2):
        node.sql("VACUUM t")
        assert max(each.metric("millrace_lsm_swept_components_total") for each in cluster.nodes) == 3
        assert node.sql("SELECT count(*), max(records) FROM t, millrace.tables") == [(117_000, 117_000)]


def test_a_restore_applies_the_erasures_of_later_backups(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    customers = Customers(cluster[0])
    customers.view("each", "count(*) AS n", "meter", "retention = '10 years'")
    history = [record(number, seconds) for number in range(4) for seconds in range(0, 300, 30)]
    customers.send([*history, record(1, 0, kw=2)])
    customers.seal(240)
    customers.erase(0)
    cluster.run("backup", tmp_path)
    first = min(tmp_path.glob("backups/*")).name
    customers.erase(1, 9)
    customers.erase(2, before=90)
    customers.sql("VACUUM $t")
    cluster.run("backup", tmp_path, "--keep", 2)

    target = make_cluster()
    target.form()
    target.run("restore", tmp_path, "--backup", first)
    customers.node = target[0]
    assert customers.counts() == customers.counts("$t_each", "sum(n)") == {2: 7, 3: 10}
    assert customers.counts("$t_aside") == {}
    assert customers.send([*history, record(9, 0)]) == {"erased": 24, "duplicate": 17}
    assert customers.states() == [("purged", None)] * 4
    eventually(lambda: not traces(0, target) and not traces(1, target))

    # The table is the same one in its new cluster.
    customers.erase(3)
    target.run("backup", tmp_path)
    target.run("restore", tmp_path, "--backup", first, "--table", customers.table, "--as", "again")
    assert customers.counts("again") == {2: 7}

    # And under another name, in either cluster.
    for place, before, left in (cluster, 120, 6), (target, 150, 5):
        customers.node = place[0]
        customers.erase(2, before=before)
        customers.sql("ALTER TABLE $t RENAME TO renamed")
        place.run("backup", tmp_path)
        place.run("restore", tmp_path, "--backup", first, "--table", customers.table, "--as", "anew")
        assert customers.counts("anew") == {2: left}


@pytest.mark.slow
def test_a_restored_rollup_loses_its_replaced_rows_of_an_erased_key(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    customers = Customers(cluster[0])
    customers.view("owners", "max(meter) AS meter, count(*) AS n", "owner", "retention = '10 years'")
    customers.send([record(1, 0), record(2, 0)])
    customers.seal(120)
    customers.await_saved("owners", 120)
    customers.sql(f"DELETE FROM $t WHERE meter = '{meter(1)}'")
    customers.expire_all()
    cluster.run("backup", tmp_path)
    first = min(tmp_path.glob("backups/*")).name
    customers.erase(1)
    cluster.run("backup", tmp_path)

    target = make_cluster()
    target.form()
    target.run("restore", tmp_path, "--backup", first)
    customers.node = target[0]
    assert customers.counts("$t_owners", "sum(n)") == {2: 1}
    eventually(lambda: customers.states() == [("hidden", None)])
    customers.sql("VACUUM $t")
    assert customers.states() == [("purged", None)]
    assert traces(1, target) == set()


def test_a_colocated_dimension_forgets_the_key_too(shared_cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(shared_cluster[0])
    customers.sql("""CREATE TABLE $t_owners (name text, id text, since timestamptz, PRIMARY KEY (id, since))
                     WITH (valid_from = 'since', colocate_with = '$t')""")
    starts = {"first": "1970-01-01Z", "second": at(100), "next": "2200-01-01Z"}
    rows = {(number, name): f"('{name}', '{meter(number)}', '{since}')"
            for number in range(11, 15) for name, since in starts.items()}
    load = "INSERT INTO $t_owners VALUES " + ", ".join(rows.values())
    del rows[11, "next"]  # After its erasure, it would be a new row.
    replay = "INSERT INTO $t_owners VALUES " + ", ".join(rows.values())
    customers.sql(load)
    customers.sql("DELETE FROM $t_owners WHERE name = 'first'")
    customers.sql(load)
    customers.send(record(number, seconds) for number in range(11, 15) for seconds in (50, 150, 250))
    customers.sql("""CREATE MATERIALIZED VIEW $t_joined AS SELECT window_start, o.since, count(*) AS n
                     FROM TUMBLE($t, ts, '2 minutes') r JOIN AS_OF($t_owners, r.ts) o ON o.id = r.meter
                     GROUP BY 1, 2""")
    customers.seal(360)
    shared_cluster.run("backup", tmp_path)
    customers.erase(11)
    customers.erase(12, before=100)
    customers.erase(13, before=200)

    def check() -> None:
        for _ in range(2):
            assert customers.counts("$t_owners o (name, meter)") == {12: 2, 13: 2, 14: 3}
            assert customers.sql(f"SELECT name, id FROM $t_owners WHERE since = '{at(200)}'") == [
                ("second", meter(13))]
            assert customers.sql("SELECT id FROM $t_owners_aside") == [(meter(14),)]
            assert customers.sql("SELECT sum(n) FROM $t_joined GROUP BY since ORDER BY since") == [
                (1,), (4,), (1,)]
            customers.sql(replay)

    check()
    customers.sql("VACUUM $t")
    check()
    assert traces(11, shared_cluster) == set()
    shared_cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t CASCADE")
    first = min(tmp_path.glob("backups/*")).name
    shared_cluster.run("restore", tmp_path, "--backup", first, "--table", customers.table)
    check()

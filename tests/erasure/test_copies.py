"""An erasure is `purged` only while no copy of its key is left, wherever that was kept."""

import json
from pathlib import Path

import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, meter, owner, record, traces
from harness.known import known_issue, where_it_shows


def test_invalid_rows_that_mention_the_key_go_too(shared_cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(shared_cluster[0], "partitions = 4")
    for number in 41, 42:
        customers.send(record(number, seconds) | {"kw": "none"} for seconds in range(10))
    shared_cluster.run("backup", tmp_path)  # That flushes.
    lines = "".join(f"{meter(number)},never,1\n" for number in (41, 42))
    customers.node.http(f"/v1/tables/{customers.table}/records?on_error=aside", "meter,ts,version\n" + lines,
                        {"Content-Type": "text/csv"})
    [warning] = customers.erase(41)
    assert warning.endswith(": 11")
    for _ in range(2):
        assert [meter(42) in raw for (raw,) in customers.sql("SELECT aside_raw FROM $t_aside")] == [True] * 11
        customers.sql("VACUUM $t")
    assert traces(41, shared_cluster) == set()

    [first] = tmp_path.glob("backups/*")
    shared_cluster.run("backup", tmp_path)
    shared_cluster.run("restore", tmp_path, "--backup", first.name, "--table", customers.table, "--as", "old")
    assert [meter(42) in raw for (raw,) in customers.sql("SELECT aside_raw FROM old_aside")] == [True] * 10
    eventually(lambda: not traces(41, shared_cluster))


@pytest.mark.parametrize("suffix", ["", "_homes"], ids=["table", "dimension"])
def test_an_invalid_row_stays_out_when_it_is_sent_again(cluster: Cluster, suffix: str) -> None:
    customers = Customers(cluster[0], "partitions = 4")
    customers.dimension("homes")
    invalid = [{"meter": meter(44), "owner": owner(44), "version": f"v{n}"} for n in range(10)]
    assert customers.send(invalid, suffix)["aside"] == 10
    customers.erase(44)
    assert customers.send(invalid, suffix) == {"erased": 10}
    customers.sql("VACUUM $t")
    cluster.restart()
    cluster.await_health()
    assert customers.send(invalid, suffix) == {"erased": 10}
    assert traces(44, cluster) == set()

    customers.send([invalid[0] | {"owner": "the next"}, *invalid], suffix)
    [(raw,)] = customers.sql(f"SELECT aside_raw FROM $t{suffix}_aside")
    assert "the next" in raw


def test_a_restored_dimension_loses_its_audit_trail(shared_cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(shared_cluster[0])
    customers.dimension("homes")
    customers.sql(f"INSERT INTO $t_homes VALUES ('{meter(43)}', '{at(0)}', '{owner(43)}', 1)")
    customers.sql("UPDATE $t_homes SET owner = 'another', version = 2")
    shared_cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t CASCADE")
    shared_cluster.run("restore", tmp_path, "--table", customers.table)
    assert customers.counts("$t_homes_aside") == {43: 1}
    customers.erase(43)
    assert customers.counts("$t_homes_aside") == {}
    customers.sql("VACUUM $t")
    assert traces(43, shared_cluster) == set()


def test_a_disk_that_goes_back_is_purged_again(cluster: Cluster) -> None:
    customers = Customers(cluster[0])
    customers.send([record(1, 0), record(2, 0)])
    eventually(lambda: any(cluster[2].data in path.parents for path in traces(1, cluster)))
    cluster[2].change_machine()
    cluster[2].start()
    cluster.await_health()
    customers.erase(1)
    customers.sql("VACUUM $t")
    cluster[2].return_to_old_machine()
    eventually(lambda: customers.states() == [("purging", cluster[2].address)], 20)
    cluster[2].start()
    eventually(lambda: customers.states() == [("purged", None)])
    assert traces(1, cluster) == set()


def invalid_home(number: int) -> dict[str, object]:
    return {"meter": meter(number), "since": "never", "owner": owner(number), "version": 1}


def with_invalid_homes(cluster: Cluster, *numbers: int) -> Customers:
    customers = Customers(cluster[0])
    customers.dimension("homes")
    customers.send(map(invalid_home, numbers), "_homes")
    return customers


def test_invalid_rows_of_a_colocated_dimension_go_too(shared_cluster: Cluster) -> None:
    customers = with_invalid_homes(shared_cluster, 61, 62)
    warnings = customers.erase(61)
    assert [meter(62) in raw for (raw,) in customers.sql("SELECT aside_raw FROM $t_homes_aside")] == [True]
    assert warnings[0].endswith(": 1")
    customers.sql("VACUUM $t")
    assert traces(61, shared_cluster) == set()


def test_a_restored_dimension_loses_its_invalid_rows(shared_cluster: Cluster, tmp_path: Path) -> None:
    customers = with_invalid_homes(shared_cluster, 63, 64)
    shared_cluster.run("backup", tmp_path)
    customers.erase(63)
    customers.sql("DROP TABLE $t CASCADE")
    shared_cluster.run("restore", tmp_path, "--table", customers.table)
    assert [meter(64) in raw for (raw,) in customers.sql("SELECT aside_raw FROM $t_homes_aside")] == [True]
    assert customers.send([invalid_home(63)], "_homes") == {"erased": 1}
    assert customers.states() != [("purged", None)] or not traces(63, shared_cluster)
    customers.sql("VACUUM $t")
    assert traces(63, shared_cluster) == set()


def restore_after_expiry(cluster: Cluster, location: Path, table: str, unused: object, key: object) -> None:
    """Erases the key when only the backup still has the invalid rows."""
    node = cluster[0]
    cluster.run("backup", location)
    node.sql(f"ALTER TABLE {table} SET (retention = '1 second')")
    eventually(lambda: not node.sql(f"SELECT 1 FROM {table}_aside"))
    node.sql(f"CALL erase('{table}', '{json.dumps(unused)}')")
    node.sql(f"VACUUM {table}")  # Until their files are written again, an erasure still finds the rows.
    node.sql(f"CALL erase('{table}', '{json.dumps(key)}')")
    node.sql(f"DROP TABLE {table} CASCADE")
    cluster.run("restore", location, "--table", table)


def test_a_restore_lacks_an_invalid_row_that_had_expired_before_the_erasure(shared_cluster: Cluster,
                                                                            tmp_path: Path) -> None:
    customers = with_invalid_homes(shared_cluster)
    customers.send([invalid_home(66) | {"owner": meter(65)}], "_homes")
    customers.send(record(number, seconds) | {"kw": "none"} for number in (65, 66) for seconds in range(10))
    restore_after_expiry(shared_cluster, tmp_path, customers.table,
                         [{"meter": f"unused {number}"} for number in range(20)], {"meter": meter(65)})
    kept = [json.loads(raw)["meter"] for (raw,) in customers.sql(
        "SELECT aside_raw FROM $t_aside UNION ALL SELECT aside_raw FROM $t_homes_aside")]
    assert kept == [meter(66)] * 11


@known_issue("erase-11: a restore brings back an expired invalid row that spells too many keys")
def test_so_it_does_if_the_row_has_many_numbers(shared_cluster: Cluster, tmp_path: Path) -> None:
    node = shared_cluster[0]
    node.sql("""CREATE TABLE triples (a int, b int, c int, ts timestamptz, PRIMARY KEY (a, b, c, ts))
                WITH (event_time = 'ts', partitions = 1)""")
    numbers = " ".join(map(str, range(100, 200)))
    node.http("/v1/tables/triples/records?on_error=aside", f"ts,a,b,c\n{numbers},7,8,9\n",
              {"Content-Type": "text/csv"})
    restore_after_expiry(shared_cluster, tmp_path, "triples", dict(a=0, b=0, c=0), dict(a=7, b=8, c=9))
    with where_it_shows():
        assert node.sql("SELECT aside_raw FROM triples_aside") == []


def test_a_restore_says_if_it_searches_for_only_some_keys(cluster: Cluster, tmp_path: Path) -> None:
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 4)""")
    node.http("/v1/tables/t/records?on_error=aside", "id,ts\n-1,never\n", {"Content-Type": "text/csv"})
    cluster.run("backup", tmp_path)
    for first in range(0, 105_000, 15_000):
        node.sql(f"CALL erase('t', '{json.dumps([{'id': first + n} for n in range(15_000)])}')")
    assert "over 100000 keys" in cluster.run("restore", tmp_path, "--table", "t", "--as", "copy").stdout
    assert node.sql("SELECT count(*) FROM copy_aside") == [(1,)]

"""An erasure is `purged` only while no copy of its key is left, wherever that was kept."""

import json
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, meter, owner, record, traces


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


def test_an_invalid_row_goes_by_its_key_if_that_parses(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("""CREATE TABLE pairs (note text, ts timestamptz, kw int, meter bigint, site text,
                                    PRIMARY KEY (site, meter, ts))
                WITH (event_time = 'ts', partitions = 1)""")
    lines = ["own,soon,1,4711,a", "spelled,soon,1,+04711,a", "unparsed,soon,1,no. 4711,a", "short,4711,a",
             "other,soon,4711,9,a"]

    def send() -> Any:
        body = "\n".join(["note,ts,kw,meter,site", *lines, ""])
        return node.http("/v1/tables/pairs/records?on_error=aside", body, {"Content-Type": "text/csv"}).json()

    send()
    with node.connect() as session:
        session.execute("SET millrace.on_error = 'aside'")
        with session.cursor().copy("COPY pairs (site, kw, meter, ts) FROM STDIN") as copy:
            copy.write("a\t4711\t8\tsoon\n")
    keys = "SELECT meter, site FROM pairs_aside ORDER BY 1"
    assert node.sql(keys) == [(8, "a"), (9, "a"), (4711, "a"), (4711, "a"), (None, None), (None, None)]
    node.sql("""CALL erase('pairs', '{"meter": 4711, "site": "a"}', doubtful_rows => 'erase')""")
    assert send()["erased"] == 4
    assert node.sql(keys) == [(8, "a"), (9, "a")]
    assert node.sql("SELECT 1 FROM pairs_aside WHERE aside_cause NOT LIKE '%soon\"%'") == []


def test_the_feed_command_keeps_an_invalid_rows_key_too(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("""CREATE TABLE fed (id int, ts timestamptz, kw int, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts')""")
    shared_cluster.run("feed", "fed", "--on-error", "aside", input="id,ts,kw\n4711,soon,1\n9,soon,4711\n")
    node.sql("""CALL erase('fed', '{"id": 4711}')""")
    assert node.sql("SELECT id, aside_raw FROM fed_aside") == [(9, "9,soon,4711")]


def test_an_invalid_row_that_gives_its_key_twice_goes_with_either(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("CREATE TABLE twice (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts')")
    lines = ['{"id": 4711, "id": 5}', '{"ID": 4711, "id": 5}', '{"id": 5, "id": 4711}', '{"id": 5, "id": 6}']
    node.http("/v1/tables/twice/records?on_error=aside", "\n".join(lines),
              {"Content-Type": "application/x-ndjson"})
    node.sql("""CALL erase('twice', '{"id": 4711}', doubtful_rows => 'erase')""")
    assert node.sql("SELECT aside_raw FROM twice_aside") == [(lines[-1],)]


def test_an_invalid_row_that_is_cut_before_its_key_goes_with_any(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("""CREATE TABLE long (note text, id int, ts timestamptz, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts')""")
    long, longer = "x" * (2 << 20), "x" * (9 << 20)
    objects = [{"note": "json" + long, "id": 4711}, {"id": 4711, "note": long}, {"id": 9, "note": long}]
    rows = [f"wide{long},4711,{at(0)},more", f"endless{longer},4711,{at(0)}", f"other{long},9,{at(0)}"]
    for lines in map(json.dumps, objects), ["note,id,ts", f"valid,1,{at(0)}", *rows]:
        reply = node.http("/v1/tables/long/records?on_error=aside", "\n".join(lines) + "\n")
        assert len(reply.json()["aside"]) == 3
    node.sql("""CALL erase('long', '{"id": 4711}', doubtful_rows => 'erase')""")
    assert sorted(node.sql("SELECT left(aside_raw, 8) FROM long_aside")) == [("otherxxx",), ('{"id": 9',)]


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


def test_a_restore_leaves_out_the_text_of_an_erased_keys_invalid_rows(cluster: Cluster,
                                                                      tmp_path: Path) -> None:
    """The erasure cannot have found those that had expired by then, and left only the hash of its key."""
    customers = with_invalid_homes(cluster, 65, 66)
    invalid = [record(number, seconds) | {"kw": "none"} for number in (65, 66) for seconds in range(10)]
    customers.send([record(66, 0), record(66, 0, version=2), *invalid])
    customers.send(invalid)
    everything = "SELECT * FROM $t_aside ORDER BY aside_at, aside_raw"
    heads = "SELECT aside_reason, aside_feed, aside_at FROM $t_aside ORDER BY 3, 1"
    original = customers.sql(everything), customers.sql(heads)
    cluster.run("backup", tmp_path)
    cluster.run("restore", tmp_path, "--table", customers.table, "--as", "whole")
    assert customers.sql(everything.replace("$t", "whole")) == original[0]
    customers.sql("DROP TABLE whole")

    customers.sql("ALTER TABLE $t SET (retention = '1 second')")
    eventually(lambda: not customers.sql("SELECT 1 FROM $t_aside UNION ALL SELECT 1 FROM $t_homes_aside"))
    customers.erase(*range(70, 90))
    customers.sql("VACUUM $t")  # Until their files are written again, an erasure still finds the rows.
    customers.erase(65)
    customers.sql("DROP TABLE $t CASCADE")
    cluster.run("restore", tmp_path, "--table", customers.table)
    assert customers.sql(heads) == original[1]
    left = """SELECT aside_reason, meter, aside_cause LIKE '%left out%', count(aside_raw), count(*) FROM {}
              GROUP BY 1, 2, 3 ORDER BY 1, 2"""
    assert customers.sql(left.format("$t_aside")) == [
        ("invalid", meter(66), False, 10, 10), ("invalid", None, True, 0, 10),
        ("replaced", meter(66), None, 0, 1)]
    assert customers.sql(left.format("$t_homes_aside")) == [
        ("invalid", meter(66), False, 1, 1), ("invalid", None, True, 0, 1)]
    customers.sql("VACUUM")
    eventually(lambda: not traces(65, cluster))

    customers.send(invalid[:1])
    assert customers.sql("SELECT count(aside_raw) FROM $t_aside") == [(11,)]

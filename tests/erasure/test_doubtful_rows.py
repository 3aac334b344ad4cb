"""An erasure or a restore that cannot tell whose a row is changes nothing, until the operator has decided."""

from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import KEPT, Customers, at, meter, record, unfinalized


def send_wide_lines(customers: Customers, suffix: str = "") -> None:
    """Both are meter 9's. One mentions meter 7, and the other is cut, so that it may."""
    lines = [f"{meter(9)},{at(0)},1,{more}\n" for more in (meter(7), "x" * 1_100_000)]
    heading = f"meter,{'since' if suffix else 'ts'},version\n"
    reply = customers.node.http(f"/v1/tables/{customers.table}{suffix}/records?on_error=aside",
                                "".join([heading, *lines]), {"Content-Type": "text/csv"})
    assert len(reply.json()["aside"]) == 2


@pytest.mark.parametrize("suffix", ["", "_homes"], ids=["table", "dimension"])
def test_an_erasure_asks_about_invalid_rows_without_a_key(shared_cluster: Cluster, suffix: str) -> None:
    customers = Customers(shared_cluster[0])
    customers.dimension("homes")
    customers.send([record(7, 0), record(7, 1) | {"kw": "none"}])
    send_wide_lines(customers, suffix)
    left = "SELECT count(*) FROM (SELECT 1 FROM $t_aside UNION ALL SELECT 1 FROM $t_homes_aside) rows"
    with pytest.raises(psycopg.errors.InvalidParameterValue, match=rf"{suffix}_aside .* \(2\)"):
        customers.erase(7)
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="'erase' or 'keep'"):
        customers.erase(7, doubtful_rows="all")
    assert (customers.counts(), customers.sql(left), customers.states()) == ({7: 1}, [(3,)], [])

    assert any(warning.endswith("kept: 2") for warning in customers.erase(7, doubtful_rows="keep"))
    assert (customers.counts(), customers.sql(left)) == ({}, [(2,)])
    customers.erase(7, doubtful_rows="erase")
    assert customers.sql(left) == [(0,)]


def test_nobody_is_asked_about_rows_that_have_expired(shared_cluster: Cluster) -> None:
    customers = Customers(shared_cluster[0])
    send_wide_lines(customers)
    customers.sql("ALTER TABLE $t SET (retention = '1 second')")
    eventually(lambda: not customers.sql("SELECT 1 FROM $t_aside"))
    customers.erase(7)


def test_before_finalizing_it_asks_too(make_cluster: Callable[..., Cluster]) -> None:
    cluster = unfinalized(make_cluster())
    cluster.await_health()
    customers = Customers(cluster[0])
    customers.dimension("homes")
    customers.send([record(7, 0), record(8, 0), record(8, 1) | {"kw": "none"}])
    customers.erase(8)  # A JSON object says whose it is.
    send_wide_lines(customers)
    with pytest.raises(psycopg.errors.InvalidParameterValue, match=r"\(2\)"):
        customers.erase(7)
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        customers.erase(7, doubtful_rows="keep")
    # A change of leader could make these two undo a correction, and save records that nobody has asked for.
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="colocated dimension"):
        customers.erase(7, before=10, doubtful_rows="erase")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        customers.sql(f"CALL restate('$t', '{at(0)}', '{at(10)}')")
    assert (customers.counts(), customers.sql("SELECT count(*) FROM $t_aside")) == ({7: 1}, [(2,)])
    customers.erase(7, doubtful_rows="erase")
    assert (customers.counts(), customers.sql("SELECT count(*) FROM $t_aside")) == ({}, [(0,)])


def refusal_of_restore(cluster: Cluster, customers: Customers, location: Path) -> str:
    refused = cluster.run("restore", location, check=False)
    assert refused.returncode == 1 and not customers.sql("SELECT 1 FROM millrace.tables")
    return refused.stderr


def test_a_restore_asks_about_invalid_rows_without_a_key(cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(cluster[0])
    customers.send([record(8, 0) | {"kw": "none"}])
    send_wide_lines(customers)
    cluster.run("backup", tmp_path)
    customers.erase(7, doubtful_rows="keep")
    customers.sql("DROP TABLE $t")
    assert "--doubtful-rows=keep" in refusal_of_restore(cluster, customers, tmp_path)
    for choice, texts in ("keep", 3), ("erase", 1):
        cluster.run("restore", tmp_path, f"--doubtful-rows={choice}")
        assert customers.sql("SELECT count(*), count(aside_raw) FROM $t_aside") == [(3, texts)]
        customers.sql("DROP TABLE $t")


@pytest.mark.slow
def test_a_restore_asks_about_a_saved_window_that_an_erasure_cuts(cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(cluster[0])
    customers.send([record(3, 0), *(record(key, second) for key in (1, 2) for second in range(0, 240, 30))])
    customers.view("each", "count(*) AS n", "meter", KEPT)
    customers.expire_all()
    cluster.run("backup", tmp_path)
    customers.sql("DROP MATERIALIZED VIEW $t_each")
    customers.erase(3, before=150)  # It has no row in that window.
    customers.sql("DROP TABLE $t")
    cluster.run("restore", tmp_path)
    assert customers.counts("$t_each", "sum(n)") == {1: 8, 2: 8}

    customers.sql("DROP MATERIALIZED VIEW $t_each")
    customers.erase(1, before=150)
    customers.sql("DROP TABLE $t")
    refusal = refusal_of_restore(cluster, customers, tmp_path)
    assert f"{customers.table}_each" in refusal and at(240)[:19] in refusal
    for choice, counts in ("keep", {1: 4, 2: 8}), ("erase", {2: 8}):
        cluster.run("restore", tmp_path, f"--doubtful-rows={choice}")
        assert customers.counts("$t_each", "sum(n)") == counts
        customers.sql("DROP TABLE $t CASCADE")


@pytest.mark.parametrize("key, line", [
    ("7", '{"meter": "007", "unknown": 1}'),
    ("a,b", '{"meter": "a b", "unknown": 1}'),
    ("Jürgen", r'{"meter": "J\u00fcrgen", "owner": "x", "kw":'),
    ("Jürgen", r'{"meter": "J\u00fcrgen')], ids=["padded", "punctuated", "escaped", "broken"])
def test_a_row_whose_text_only_resembles_a_key_is_doubtful(shared_cluster: Cluster, key: str,
                                                           line: str) -> None:
    customers = Customers(shared_cluster[0])
    customers.node.http(f"/v1/tables/{customers.table}/records?on_error=aside", line + "\n",
                        {"Content-Type": "application/x-ndjson"})
    erase = f"""CALL erase('$t', '{{"meter": "{key}"}}'"""
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        customers.sql(erase + ")")
    assert customers.sql("SELECT aside_raw FROM $t_aside") == [(line,)]
    customers.sql(erase + ", doubtful_rows => 'erase')")
    assert customers.sql("SELECT aside_raw FROM $t_aside") == []

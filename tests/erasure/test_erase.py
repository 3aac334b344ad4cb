"""When CALL erase returns, no read shows the key's records, and no way in brings them back."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import KEPT, Customers, at, meter, owner, record
from harness.meters import ndjson, next_with, subscribe


def three_meters(cluster: Cluster, options: str = "partitions = 2") -> Customers:
    customers = Customers(cluster[0], options)
    customers.send(record(number, seconds, kw=number)
                   for number in (1, 2, 3) for seconds in range(0, 360, 30))
    return customers


def from_now(number: int, **offset: float) -> dict[str, object]:
    return record(number, 0) | {"ts": (datetime.now(timezone.utc) + timedelta(**offset)).isoformat()}


def test_records_go_with_their_audit_trail_and_what_was_set_aside(shared_cluster: Cluster) -> None:
    customers = three_meters(shared_cluster)
    for number in 1, 2, 3:
        changes = [record(number, 0, version=2), record(number, 300, kw=9), from_now(number, days=400)]
        assert customers.send(changes) == {"corrected": 1, "aside": 2}
    assert customers.erase(1) == []
    customers.erase(2, before=90)
    assert customers.counts() == {2: 9, 3: 12}
    assert customers.counts("$t_aside") == {2: 2, 3: 3}
    assert customers.sql("SELECT records FROM millrace.tables WHERE table_name = '$t'") == [(21,)]
    eventually(lambda: customers.states() == [("hidden", None)] * 2)
    customers.erase(2, 3, 3, 4)
    assert customers.counts() == customers.counts("$t_aside") == {}


def test_a_replay_is_erased_by_every_way_in(shared_cluster: Cluster, tmp_path: Path) -> None:
    customers = three_meters(shared_cluster)
    customers.erase(1, before=100)
    replay = [record(1, 0), record(1, 30, version=5), record(1, 99), record(2, 1)]
    assert customers.send([*replay, record(1, 100)]) == {"erased": 3, "saved": 2}
    (tmp_path / "replay.ndjson").write_text(ndjson(replay))
    assert "1 duplicate, 3 erased, 0 set aside" in shared_cluster.run(
        "feed", customers.table, tmp_path / "replay.ndjson").stdout
    row = list(record(1, 0, version=9).values())
    insert = f"INSERT INTO {customers.table} VALUES (%s, %s, %s, %s, %s)"
    with customers.node.connect() as connection:
        connection.execute(insert, row)
        upsert = f"{insert} ON CONFLICT (meter, ts) DO UPDATE SET version = 10"
        assert connection.execute(upsert, row).rowcount == 0
        with connection.cursor().copy(f"COPY {customers.table} FROM STDIN") as copy:
            copy.write_row(row)
    assert customers.counts() == {1: 9, 2: 13, 3: 12}
    assert customers.counts("$t_aside") == {}


def test_without_a_time_stored_rows_ahead_go_and_new_ones_are_saved(shared_cluster: Cluster) -> None:
    customers = three_meters(shared_cluster)
    ahead, never_sent = from_now(1, minutes=9), from_now(1, seconds=-5)
    customers.send([ahead])
    customers.erase(1)
    assert customers.counts() == {2: 12, 3: 12}
    assert customers.send([never_sent]) == {"erased": 1}
    assert customers.send([from_now(1), from_now(1, minutes=2), ahead]) == {"saved": 3}
    assert customers.counts()[1] == 3


@pytest.mark.parametrize("options", ["partitions = 2", "allowed_lateness = '0'"])
def test_views_and_subscribers_follow_even_in_closed_time(shared_cluster: Cluster, options: str) -> None:
    customers = three_meters(shared_cluster, options)
    customers.view("total", "sum(kw) AS kw, max(kw) AS peak, count(DISTINCT owner) AS owners")
    customers.view("each", "count(*) AS n", "meter", KEPT)
    customers.seal(240)
    customers.sql(f"ALTER TABLE $t SET (frozen_before = '{at(240)}')")
    customers.await_saved("each", 240)
    totals = "SELECT kw, peak, owners FROM $t_total ORDER BY window_start"
    assert customers.sql(totals) == [(24, 3, 3)] * 3
    with subscribe(customers.node, view=f"{customers.table}_each", emit="changes",
                   **{"from": at(0)}) as messages:
        for _ in range(2):
            next_with(messages, status="final")
        customers.erase(3, before=180)
        assert customers.sql(totals) == [(12, 2, 2), (18, 3, 3), (24, 3, 3)]
        assert customers.counts("$t_each", "sum(n)") == {1: 12, 2: 12, 3: 6}
        assert meter(3) not in json.dumps(next_with(messages, status="restated")["rows"])
    customers.erase(3)
    assert customers.sql(totals) == [(12, 2, 2)] * 3
    assert customers.counts("$t_each", "sum(n)") == {1: 12, 2: 12}
    shared_cluster.run("verify", f"{customers.table}_each")


def test_saved_windows_lose_the_key_after_its_records_have_expired(
        shared_cluster: Cluster, tmp_path: Path) -> None:
    customers = three_meters(shared_cluster)
    customers.view("each", "count(*) AS n", "owner, meter", KEPT)
    customers.view("total", "count(*) AS n", options=KEPT)
    customers.sql(f"""CREATE MATERIALIZED VIEW $t_hourly WITH ({KEPT}) AS
                      SELECT window_start, meter, sum(n) AS n
                      FROM TUMBLE($t_each, window_start, '6 minutes') GROUP BY 1, 2""")
    customers.expire_all()
    shared_cluster.run("backup", tmp_path)

    [warning] = customers.erase(1)
    assert warning.endswith(f": {customers.table}_total")
    customers.erase(2, before=240)

    def check() -> None:
        assert customers.counts("$t_each", "sum(n)") == {2: 4, 3: 12}
        assert customers.sql(f"SELECT 1 FROM $t_each WHERE owner = '{owner(1)}' OR meter IS NULL") == []
        assert customers.counts("$t_hourly", "sum(n)") == {2: 4, 3: 12}
        assert customers.sql("SELECT sum(n) FROM $t_total") == [(36,)]

    check()
    customers.sql("VACUUM $t")
    check()
    shared_cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t CASCADE")
    first = min(tmp_path.glob("backups/*")).name
    shared_cluster.run("restore", tmp_path, "--backup", first, "--table", customers.table)
    check()


def test_retention_goes_on_under_a_steady_stream_of_erasures(shared_cluster: Cluster) -> None:
    customers = Customers(shared_cluster[0])
    customers.send(record(number, 0) for number in range(5000))
    customers.view("total", "count(*) AS n", options=KEPT)
    customers.seal(120)
    customers.erase(0)
    has_expired = threading.Event()

    def keep_erasing() -> None:
        for number in range(1, 5000):
            if not has_expired.wait(0.2):
                customers.erase(number)

    with ThreadPoolExecutor(1) as pool:
        erasing = pool.submit(keep_erasing)
        try:
            customers.expire_all()
        finally:
            has_expired.set()
        erasing.result()


def test_a_key_is_the_hash_key_however_its_values_are_spelt(shared_cluster: Cluster) -> None:
    node = shared_cluster[1]
    node.sql("""CREATE TABLE sites (channel int, region text, site numeric, ts timestamptz,
                  PRIMARY KEY (channel, region, site, ts)) PARTITION BY HASH (site, region)
                  WITH (event_time = 'ts')""")
    fill = """INSERT INTO sites SELECT c, r, s, '2024-01-01Z' FROM generate_series(1, 3) c,
                (VALUES ('n'), ('s')) a (r), (VALUES ({}), (2)) b (s)"""
    node.sql(fill.format("1.50"))
    node.sql("""CALL erase(keys => '[{"region": "n", "site": 1.5}, {"site": "2", "region": "s"}]',
                           "table" => 'sites')""")
    node.sql("VACUUM sites")
    node.sql(fill.format("1.500"))
    assert node.sql("SELECT region, site::float, count(*) FROM sites GROUP BY 1, 2 ORDER BY 1") == [
        ("n", 2, 3), ("s", 1.5, 3)]


@pytest.mark.parametrize("arguments, message", [
    ("'{}'", "a value for meter"),
    ("""'{"owner": "x"}'""", "a value for meter"),
    ("""'[KEY, {"meter": "x", "kw": 1}]'""", "for nothing else"),
    ("""'[KEY, {"meter": null}]'""", "a value for meter"),
    ("'[KEY, 7]'", "a JSON object"),
    ("'KEY,'", "json"),
    ("NULL", "must not be null"),
    ("'KEY', NULL", "must not be null"),
    ("'KEY', before => now() + interval '1 day'", "max_ahead"),
    ("'KEY', after => now()", "the arguments of erase"),
])
def test_a_wrong_call_erases_nothing(shared_cluster: Cluster, arguments: str, message: str) -> None:
    customers = three_meters(shared_cluster, "partitions = 1")
    arguments = arguments.replace("KEY", json.dumps({"meter": meter(1)}))
    with pytest.raises(psycopg.Error, match=message):
        customers.node.sql(f"CALL erase('{customers.table}', {arguments})")
    assert len(customers.counts()) == 3 and customers.states() == []


def test_it_needs_admin_on_the_table(cluster: Cluster) -> None:
    customers = three_meters(cluster)
    table, key = customers.table, json.dumps({"meter": meter(1)})
    customers.sql("""CREATE USER boss PASSWORD 'boss'; CREATE USER ana PASSWORD 'ana';
                     CREATE USER dpo PASSWORD 'dpo';
                     GRANT SELECT, INSERT, UPDATE, DELETE ON $t TO ana; GRANT admin ON $t TO dpo""")
    for statement in f"CALL erase('{table}', '{key}')", f"VACUUM {table}":
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            cluster[0].sql(statement, user="ana", password="ana")
        cluster[0].sql(statement, user="dpo", password="dpo")
    for user, states in ("ana", []), ("dpo", [("purged",)]):
        assert cluster[0].sql("SELECT state FROM millrace.erasures", user=user, password=user) == states

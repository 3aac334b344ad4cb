"""What a write's error says after a cancel or a lost majority, and if a second run would give other keys."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, at
from harness.postgres import ask

NEW = f"SELECT i, '{at(10)}', 1 FROM generate_series(1, 3000) AS new(i)"
# Each with whether it may be run again after a part of it.
WRITES = {f"INSERT INTO {{r}} {NEW}": True,
          f"INSERT INTO {{r}} {NEW} ON CONFLICT DO NOTHING": True,
          f"INSERT INTO {{r}} AS r {NEW} ON CONFLICT (meter, ts) DO UPDATE SET kw = r.kw + 1": False,
          "INSERT INTO {r} SELECT i, now(), 1 FROM generate_series(1, 3000) i": False,
          "INSERT INTO {r} SELECT meter, ts + interval '1 second', 1 FROM {r}": False,
          "UPDATE {r} SET kw = kw * 10": False,
          "DELETE FROM {r} WHERE meter % 2 = 0": True,
          "DELETE FROM {r} WHERE meter < (SELECT avg(meter) FROM {r})": False}


def filled(node: Node) -> str:
    table = Meters(node, ", allowed_lateness = 'forever'", view=False, partitions=3).table
    node.sql(f"INSERT INTO {table} {NEW} WHERE i <= 2000")
    return table


def totals(node: Node, table: str) -> object:
    return node.sql(f"SELECT count(*), sum(meter), sum(kw) FROM {table}")


def after_one_run(node: Node, write: str) -> object:
    table = filled(node)
    node.sql(write.format(r=table))
    return totals(node, table)


@pytest.mark.parametrize("write", WRITES)
def test_a_cancelled_write_says_if_it_must_not_be_repeated(shared_cluster: Cluster, write: str) -> None:
    node = shared_cluster[0]
    once, table, millis = after_one_run(node, write), filled(node), 1
    with node.connect() as client:
        while True:
            ask(client, f"SET statement_timeout = {millis}")
            answer = ask(client, write.format(r=table))
            if not answer.error:
                break
            assert answer.error == "57014", answer.message
            if "may have been changed" in answer.message and not WRITES[write]:
                table = filled(node)
            millis += 1 + millis // 2
    assert totals(node, table) == once


@pytest.mark.slow
def test_a_write_without_a_majority_invites_only_a_harmless_retry(cluster: Cluster) -> None:
    node = cluster[0]
    once = {write: after_one_run(node, write) for write in WRITES}
    tables = {write: filled(node) for write in WRITES}
    clients = [node.connect() for _ in WRITES]
    for other in cluster.nodes[1:]:
        other.pause()
    with ThreadPoolExecutor(len(WRITES)) as pool:
        answers = list(pool.map(ask, clients, [write.format(r=tables[write]) for write in WRITES]))
    for other in cluster.nodes[1:]:
        other.resume()
    cluster.await_health()
    for (write, table), client, answer in zip(tables.items(), clients, answers):
        with client:
            assert answer.error in (["40003"] if "now()" in write else ["57P03", "40003"]), write
            if answer.error == "40003":
                assert not WRITES[write] and "safe" not in answer.message, write
                continue
            eventually(lambda: ask(client, write.format(r=table)).error != "57P03")
        assert totals(node, table) == once[write], write


@pytest.mark.parametrize("rows, is_safe", [
    ("VALUES (1, now())", False),
    ("VALUES (1, date_trunc('hour', now())) ON CONFLICT DO NOTHING", False),
    (f"VALUES (extract(epoch FROM statement_timestamp()), '{at(1)}')", False),
    ("SELECT 1, t FROM generate_series((SELECT now() - interval '1 hour'), now(), '1 minute') t", False),
    (f"VALUES (1, '{at(1)}', now())", True),
    (f"SELECT 1, t FROM (VALUES (timestamptz '{at(1)}')) v(t) WHERE t < now()", True)])
def test_an_insert_whose_keys_follow_the_clock_invites_no_retry(shared_cluster: Cluster, rows: str,
                                                                is_safe: bool) -> None:
    shared_cluster[0].sql("DROP TABLE IF EXISTS stamped")
    shared_cluster[0].sql("""CREATE TABLE stamped (id bigint, ts timestamptz,
        seen timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 1)""")
    with shared_cluster[0].connect() as client:
        answer = ask(client, f"INSERT INTO stamped {rows}; SELECT 1 / 0")
    assert answer.error == ("22012" if is_safe else "40003")


@pytest.mark.parametrize("text", ["BEGIN; {}; SELECT 1 / 0; COMMIT", "BEGIN; {}; COMMIT; SELECT 1 / 0"])
def test_an_error_over_http_hides_no_update(shared_cluster: Cluster, text: str) -> None:
    update = f"UPDATE {filled(shared_cluster[0])} SET kw = kw * 10"
    assert shared_cluster[0].http("/v1/sql", text.format(update)).json()["error"]["code"] == "40003"


def test_a_row_that_was_never_sent_keeps_its_error(shared_cluster: Cluster) -> None:
    table = Meters(shared_cluster[0], view=False, partitions=1).table
    with shared_cluster[0].connect() as client:
        assert ask(client, f"INSERT INTO {table} VALUES (NULL, now())").error == "23502"

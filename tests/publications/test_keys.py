"""No two groups look alike to a receiver."""

import json
from typing import Any

import pytest

from harness.cluster import Cluster, eventually
from harness.meters import at, next_with, reading, subscribe
from harness.published import Alarms, Destinations

MARK = "millrace.json_null"


def publish(alarms: Alarms, destinations: Destinations, key: str) -> None:
    alarms.view += "_by_key"
    alarms.node.sql(f"""CREATE MATERIALIZED VIEW {alarms.view} AS SELECT window_end, {key}, count(*) AS n
                        FROM TUMBLE({alarms.table}, ts, '10 seconds') GROUP BY 1, 2""")
    destinations.publish(alarms)


def test_the_null_of_json_is_not_that_of_sql(shared_cluster: Cluster, destinations: Destinations) -> None:
    alarms, delivered = Alarms(shared_cluster[0]), destinations.broker.delivered
    publish(alarms, destinations, "extra->'phase' AS phase")
    extras: list[object] = [{}, {"phase": None}, {"phase": None}, *[{"phase": "null"}] * 3]
    alarms.save(*(reading(meter, 1, extra=extra) for meter, extra in enumerate(extras)), progress=at(10))
    eventually(lambda: len(delivered) == 3)
    groups: list[dict[str, Any]] = [{"phase": None}, {"phase": None, MARK: ["phase"]}, {"phase": "null"}]
    assert {json.loads(message.value or "")["n"]: json.loads(message.key) for message in delivered} == {
        n: {"window_start": at(0), "window_end": at(10), **group} for n, group in enumerate(groups, 1)}

    with subscribe(alarms.node, view=alarms.view, emit="changes", since=at(0)) as messages:
        subscribed = next_with(messages, type="window")
    for message in subscribed, eventually(lambda: destinations.receiver.posts)[0].json()["messages"][0]:
        assert sorted(message["rows"], key=lambda row: row["n"]) == [
            {"window_end": at(10), "n": n, **group} for n, group in enumerate(groups, 1)]
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


@pytest.mark.parametrize("key, text", [("decode('00ff' || meter || '0', 'hex')", "\\x00ff70"),
                                       ("make_time(meter::int, 0, 0.5)", "07:00:00.5")],
                         ids=["bytea", "time"])
def test_a_key_of_this_type_is_its_text(shared_cluster: Cluster, destinations: Destinations, key: str,
                                        text: str) -> None:
    alarms = Alarms(shared_cluster[0])
    publish(alarms, destinations, f"{key} AS id")
    alarms.close_window(10, {7: 10})
    assert json.loads(eventually(lambda: destinations.broker.delivered)[0].key)["id"] == text
    post = eventually(lambda: destinations.receiver.posts)[0]
    assert post.json()["messages"][0]["rows"][0]["id"] == text
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")


def test_a_key_has_no_member_twice(shared_cluster: Cluster, destinations: Destinations) -> None:
    alarms = Alarms(shared_cluster[0])
    publish(alarms, destinations, "meter AS window_start")
    alarms.close_window(10, {7: 10})
    assert json.loads(eventually(lambda: destinations.broker.delivered)[0].key) == {
        "window_start": at(0), "window_end": at(10), "millrace.group.window_start": 7}
    alarms.node.sql(f"DROP TABLE {alarms.table} CASCADE")

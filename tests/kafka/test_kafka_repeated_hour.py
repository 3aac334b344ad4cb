"""The order of a partition's messages places the local times of an hour that comes twice."""

import json
from collections.abc import Iterator
from contextlib import closing
from datetime import datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import pytest

from harness.changing_broker import ChangingBroker
from harness.cluster import Cluster, eventually
from harness.topics import ChangingTopic

# In Berlin, the fifth to the twelfth are in that hour.
NIGHT = [datetime(2025, 10, 25, 23, tzinfo=timezone.utc) + step * timedelta(minutes=15) for step in range(16)]


@pytest.fixture
def topic(shared_cluster: Cluster) -> Iterator[ChangingTopic]:
    with closing(ChangingBroker()) as broker:
        made = ChangingTopic(shared_cluster[0], broker)
        made.node.sql(f"ALTER TABLE {made.table} SET (zone = 'Europe/Berlin', allowed_lateness = 'forever')")
        made.make([])
        made.subscribe("earliest")
        yield made
        made.node.sql(f"DROP TABLE {made.table} CASCADE")


def local(step: int, meter: int = 1) -> dict[str, object]:
    return {"meter": meter, "ts": f"{NIGHT[step].astimezone(ZoneInfo('Europe/Berlin')):%F %T}", "kw": step}


def stored(topic: ChangingTopic) -> list[datetime]:
    return [time for (time,) in topic.node.sql(f"SELECT DISTINCT ON (kw, ts) ts FROM {topic.table} "
                                               "ORDER BY kw, ts")]


@pytest.mark.parametrize("meters", [1, 3])
def test_the_hour_is_placed_across_fetches_and_a_restart(topic: ChangingTopic, meters: int) -> None:
    log = [json.dumps([local(step, meter) for meter in range(meters)], indent=1) if meters > 1
           else json.dumps(local(step)) for step in range(16)]
    log[6:6] = ['{"meter": ', json.dumps({"meter": 9, "ts": "never"})]
    topic.make(log[:4])
    topic.await_commit(4)
    topic.broker.open_from[0] = 11
    topic.make(log)
    eventually(topic.aside)
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} DISABLE")
    eventually(lambda: topic.readers("state") == {("disabled",)})
    topic.await_commit(4)
    topic.broker.open_from.clear()
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} ENABLE")
    topic.await_commit(18)
    assert stored(topic) == NIGHT and topic.count() == 16 * meters
    assert topic.aside("left(aside_cause, 9)") == [("offset 6:",), ("offset 7:",)]


def test_a_history_that_ends_in_the_hour_is_set_aside_until_the_rest_has_come(topic: ChangingTopic) -> None:
    log = [json.dumps(local(step)) for step in range(16)]
    topic.make(log[:7])
    topic.await_commit(7)
    assert stored(topic) == NIGHT[:4] and topic.aside() == [("invalid",)] * 3
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} DISABLE")
    eventually(lambda: topic.readers("state") == {("disabled",)})
    topic.make(log)
    for action in "REFRESH PUBLICATION", "ENABLE":
        topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} {action}")
    topic.await_commit(16)
    assert stored(topic) == NIGHT


def test_a_message_with_both_passes_may_be_repeated_while_others_wait(topic: ChangingTopic) -> None:
    log = [json.dumps(local(step)) for step in range(16)]
    log[6:6] = [json.dumps([local(step, 2) for step in range(16)])] * 2
    topic.make(log)
    topic.await_commit(18)
    assert stored(topic) == NIGHT and topic.count() == 32 and topic.aside() == []


def test_an_earlier_rule_places_the_hour_when_it_is_read_again(topic: ChangingTopic) -> None:
    topic.make([json.dumps(local(step)) for step in range(16)])
    topic.await_commit(16)
    topic.unsubscribe()
    topic.broker.offsets.clear()
    topic.node.sql(f"ALTER TABLE {topic.table} SET (zone = 'UTC')")
    topic.subscribe("earliest")
    topic.await_commit(16)
    assert stored(topic) == NIGHT and topic.aside() == []

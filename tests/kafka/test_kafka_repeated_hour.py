"""A message's local time in the hour that comes twice is invalid, until a transform states its pass."""

import json
from collections.abc import Callable, Iterator
from contextlib import closing
from datetime import datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import psycopg
import pytest

from harness.changing_broker import ChangingBroker
from harness.cluster import Cluster
from harness.erasure import upgrade
from harness.programs import PREVIOUS
from harness.topics import ChangingTopic

# In Berlin, the fifth to the twelfth are in that hour, and the thirteenth is its end.
NIGHT = [datetime(2025, 10, 25, 23, tzinfo=timezone.utc) + step * timedelta(minutes=15) for step in range(16)]

CLEAR = NIGHT[:4] + NIGHT[13:]
WITH_OFFSETS = """transform = $$
  SELECT (r->>'meter')::int AS meter, (r->>'kw')::int AS kw, r->'extra' AS extra,
         ((r->>'ts') || CASE WHEN (r#>>'{extra,summer}')::boolean THEN '+02' ELSE '+01' END)::timestamptz
         %s AS ts
  FROM message, jsonb_array_elements(value) r$$"""


@pytest.fixture
def topic(shared_cluster: Cluster) -> Iterator[ChangingTopic]:
    with closing(ChangingBroker()) as broker:
        made = subscribed(shared_cluster, broker)
        yield made
        made.node.sql(f"DROP TABLE {made.table} CASCADE")


def subscribed(cluster: Cluster, broker: ChangingBroker) -> ChangingTopic:
    topic = ChangingTopic(cluster[0], broker)
    topic.node.sql(f"ALTER TABLE {topic.table} SET (zone = 'Europe/Berlin', allowed_lateness = 'forever')")
    topic.make([])
    topic.subscribe("earliest")
    return topic


def local(step: int, meter: int = 1) -> dict[str, object]:
    return {"meter": meter, "ts": f"{NIGHT[step].astimezone(ZoneInfo('Europe/Berlin')):%F %T}", "kw": step,
            "extra": {"summer": step < 8}}


def stored(topic: ChangingTopic) -> list[datetime]:
    return [time for (time,) in topic.node.sql(f"SELECT DISTINCT ON (kw, ts) ts FROM {topic.table} "
                                               "ORDER BY kw, ts")]


def read_night(topic: ChangingTopic, per_message: int) -> list[str]:
    records = [local(step) for step in range(16)]
    topic.make(log := [json.dumps(records[at:at + per_message]) for at in range(0, 16, per_message)])
    topic.await_commit(len(log))
    assert stored(topic) == CLEAR and topic.aside() == [("invalid",)] * 9
    return log


def refresh(topic: ChangingTopic, log: list[str], options: str) -> None:
    topic.alter(f"SET ({options})", "REFRESH PUBLICATION")
    log.append("[]")
    topic.await_commit(len(log))


@pytest.mark.parametrize("per_message", [1, 16])
def test_a_transform_states_the_pass_of_what_was_set_aside(topic: ChangingTopic, per_message: int) -> None:
    log = read_night(topic, per_message)
    refresh(topic, log, WITH_OFFSETS % "")
    assert stored(topic) == NIGHT
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="takes no repeated_hour"):
        topic.alter("SET (repeated_hour = first)")
    topic.unsubscribe()
    topic.broker.offsets.clear()  # All is read once more, by the rules that it had.
    topic.subscribe("earliest")
    topic.await_commit(len(log))
    assert stored(topic) == NIGHT


@pytest.mark.parametrize("per_message", [1, 16])
def test_a_message_is_not_read_again_by_a_rule_that_gives_its_records_other_keys(topic: ChangingTopic,
                                                                                 per_message: int) -> None:
    refresh(topic, read_night(topic, per_message), WITH_OFFSETS % "+ INTERVAL '1 minute'")
    assert stored(topic) == CLEAR


@pytest.mark.parametrize("zone", ["UTC", "+01:00"])
def test_a_later_zone_does_not_place_the_hour(topic: ChangingTopic, zone: str) -> None:
    refresh(topic, read_night(topic, 1), f"zone = '{zone}'")
    assert stored(topic) == CLEAR


@pytest.mark.slow
@pytest.mark.parametrize("options", [
    pytest.param(WITH_OFFSETS % "+ INTERVAL '1 minute'", id="other keys"),
    pytest.param("repeated_hour = second", id="other pass")])
def test_a_night_that_0_5_1_inferred_gets_no_other_keys(make_cluster: Callable[..., Cluster],
                                                        options: str) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.program = PREVIOUS
    cluster.form()
    records = [local(step, meter) for step in range(16) for meter in (1, 2) if (step, meter) != (9, 2)]
    with closing(ChangingBroker()) as broker:
        topic = subscribed(cluster, broker)
        topic.make(log := ["invalid", *(json.dumps([record]) for record in records)])
        topic.await_commit(len(log))
        assert stored(topic) == NIGHT and topic.count() == len(records)
        upgrade(cluster)
        refresh(topic, log, options)
        assert stored(topic) == NIGHT and topic.count() == len(records)


def test_a_later_option_states_the_pass_of_what_this_release_set_aside(topic: ChangingTopic) -> None:
    topic.make(log := [json.dumps(local(step)) for step in range(8, 16)])
    topic.await_commit(len(log))
    assert stored(topic) == NIGHT[13:]
    refresh(topic, log, "repeated_hour = second")
    assert stored(topic) == NIGHT[8:]


def test_the_end_of_the_first_pass_is_not_taken_for_that_of_the_second(topic: ChangingTopic) -> None:
    log = [json.dumps([{"meter": 1, "ts": "2025-10-26 03:00", "kw": kw, "extra": {"summer": kw == 0}}])
           for kw in range(2)]
    topic.make(log)
    topic.await_commit(2)
    assert stored(topic) == [] and topic.aside() == [("invalid",)] * 2
    refresh(topic, log, WITH_OFFSETS % "")
    assert stored(topic) == [NIGHT[8], NIGHT[12]]

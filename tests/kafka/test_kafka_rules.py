"""A message is saved once, though the zone or the transform that makes its key is changed."""

import json
import random
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import psycopg
import pytest

from harness.changing_broker import DENIED, ChangingBroker
from harness.cluster import PROGRAM, Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import at
from harness.programs import PREVIOUS
from harness.proxies import behind_proxies
from harness.topics import ChangingTopic, first_reader, readers_started

EARLIER = """transform = $$SELECT (value->>'meter')::int AS meter,
                                  (value->>'ts')::timestamptz - INTERVAL '1 minute' AS ts FROM message$$"""
CREATE = """CREATE SUBSCRIPTION {table} CONNECTION 'bootstrap.servers={broker}' PUBLICATION {table}
            WITH (table = '{table}', %s)"""
CHANGES = {"zone": ["ALTER SUBSCRIPTION {table} SET (zone = 'Asia/Tokyo')"],
           "transform": [f"ALTER SUBSCRIPTION {{table}} SET ({EARLIER})"],
           "table": ["ALTER TABLE {table} SET (zone = 'Asia/Tokyo')"],
           "anew": ["DROP SUBSCRIPTION {table}", CREATE % "readers = 1, zone = 'Asia/Tokyo'"]}


@pytest.fixture
def topic(shared_cluster: Cluster) -> Iterator[ChangingTopic]:
    with closing(ChangingBroker()) as broker:
        made = subscribed(shared_cluster, broker)
        yield made
        made.node.sql(f"DROP TABLE {made.table} CASCADE")


def subscribed(cluster: Cluster, broker: ChangingBroker) -> ChangingTopic:
    topic = ChangingTopic(cluster[0], broker)
    topic.make([])
    run(topic, "ALTER TABLE {table} SET (zone = 'Asia/Dubai', allowed_lateness = 'forever')",
        CREATE % "readers = 1")
    return topic


def run(topic: ChangingTopic, *statements: str) -> None:
    for statement in statements:
        topic.node.sql(statement.format(table=topic.table, broker=topic.broker.address))


def produce(topic: ChangingTopic, count: int, **more: object) -> None:
    """Each message has a meter of its own, and a local time."""
    [log] = topic.broker.topics[topic.table]
    log += [json.dumps({"meter": len(log) + n, "ts": at(0).removesuffix("Z"), **more}) for n in range(count)]


def await_new_rule(topic: ChangingTopic) -> None:
    def has_changed() -> bool:
        produce(topic, 1)
        return topic.node.sql(f"SELECT count(DISTINCT ts) FROM {topic.table}") == [(2,)]

    eventually(has_changed)


def assert_each_is_saved_once(topic: ChangingTopic) -> None:
    [log] = topic.broker.topics[topic.table]
    eventually(lambda: topic.node.sql(f"SELECT count(DISTINCT meter) FROM {topic.table}") == [(len(log),)])
    topic.await_commit(len(log))
    assert topic.count() == len(log)


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_beside_a_live_topic_saves_no_message_twice(topic: ChangingTopic, change: str) -> None:
    for saved in 10, 20, 30:
        produce(topic, 10)
        eventually(lambda: topic.count() == saved)
    run(topic, *CHANGES[change])
    await_new_rule(topic)
    assert_each_is_saved_once(topic)


def change_after_an_invalid_message(topic: ChangingTopic, change: str) -> None:
    produce(topic, 1, volts=230)
    produce(topic, 9)
    topic.await_commit(10)
    run(topic, *CHANGES[change])
    await_new_rule(topic)


@pytest.mark.parametrize("change", CHANGES)
def test_a_refresh_after_a_change_saves_only_what_was_invalid(topic: ChangingTopic, change: str) -> None:
    change_after_an_invalid_message(topic, change)
    if change != "transform":
        run(topic, "ALTER TABLE {table} ADD COLUMN volts int")
    run(topic, "ALTER SUBSCRIPTION {table} REFRESH PUBLICATION")
    assert_each_is_saved_once(topic)


@pytest.mark.parametrize("transform", [False, True])
def test_a_subscription_goes_on_without_a_dropped_column(topic: ChangingTopic, transform: bool) -> None:
    run(topic, "ALTER TABLE {table} ADD COLUMN volts int, ADD COLUMN amps int")
    if transform:
        fields = ", ".join(f"(value->>'{name}')::int AS {name}" for name in ("meter", "volts", "amps"))
        run(topic, f"ALTER SUBSCRIPTION {{table}} SET (transform = $$SELECT {fields}, "
                   "(value->>'ts')::timestamptz AS ts FROM message$$)")
    for saved, change in (10, "DROP COLUMN volts"), (20, "ADD COLUMN volts int"), (30, ""):
        produce(topic, 10, volts=230, amps=16)
        eventually(lambda: topic.count() == saved)
        if change:
            run(topic, "ALTER TABLE {table} " + change)
    assert topic.node.sql(f"SELECT count(volts), sum(amps) FROM {topic.table}") == [(10, 480)]
    assert topic.node.sql(f"TABLE {topic.table}_aside") == []


@known_issue("reused-name: a message that is read again gives its field to the new column of that name")
def test_a_message_that_is_read_again_is_no_conflict_once_a_name_is_used_again(topic: ChangingTopic) -> None:
    run(topic, "ALTER TABLE {table} ADD COLUMN volts int")
    produce(topic, 10, volts=230)
    topic.await_commit(10)
    topic.unsubscribe()
    topic.broker.offsets.clear()  # As if the reader had failed before its commit.
    run(topic, "ALTER TABLE {table} DROP COLUMN volts, ADD COLUMN volts int", CREATE % "readers = 1")
    assert_each_is_saved_once(topic)
    with where_it_shows():
        assert topic.node.sql(f"SELECT aside_reason FROM {topic.table}_aside") == []


def test_a_restore_after_a_change_saves_no_message_twice(shared_cluster: Cluster, cluster: Cluster,
                                                         topic: ChangingTopic, tmp_path: Path) -> None:
    change_after_an_invalid_message(topic, "transform")
    shared_cluster.run("backup", tmp_path / "backup")
    topic.unsubscribe()
    topic.broker.offsets.clear()  # It has but one group.
    cluster.run("restore", tmp_path / "backup")
    topic.node = cluster[0]
    assert_each_is_saved_once(topic)


@pytest.mark.parametrize("anew", [True, False], ids=["made anew", "moved by hand"])
def test_a_log_that_is_to_be_read_afresh_goes_by_the_present_rule(topic: ChangingTopic, anew: bool) -> None:
    change_after_an_invalid_message(topic, "transform")
    topic.unsubscribe()
    if anew:
        topic.broker.delete(topic.table)
        topic.make([])
        produce(topic, 30, unused=1)
    else:
        topic.broker.offsets[topic.table, 0] = 0, ""
    run(topic, CREATE % EARLIER)
    by_new_rule = f"SELECT count(*) FROM {topic.table} GROUP BY ts ORDER BY ts LIMIT 1"
    eventually(lambda: topic.node.sql(by_new_rule) == [(len(topic.broker.topics[topic.table][0]),)])


@pytest.mark.slow
def test_what_was_read_during_an_upgrade_keeps_its_rule(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    for node in cluster.nodes:
        node.program = PREVIOUS
    cluster.form()
    with closing(ChangingBroker()) as broker:
        topic = subscribed(cluster, broker)
        for number, program in (0, PROGRAM), (1, PROGRAM), (0, PREVIOUS), (2, PROGRAM), (0, PROGRAM):
            cluster[number].program = program
            cluster[number].restart()
            cluster.await_health()
            produce(topic, 10)
            assert_each_is_saved_once(topic)
        run(topic, *CHANGES["zone"])
        await_new_rule(topic)
        assert topic.table not in cluster.run("upgrade", "--finalize", "--yes").stdout
        topic.alter("SET (readers = 2)")
        eventually(lambda: topic.readers("reader, state") == {(0, "running"), (1, "running")})
        produce(topic, 10)
        assert_each_is_saved_once(topic)
        topic.unsubscribe()
        broker.offsets.clear()
        run(topic, CHANGES["anew"][1])
        assert_each_is_saved_once(topic)


def test_a_change_after_a_lost_commit_saves_no_message_twice(topic: ChangingTopic) -> None:
    topic.broker.keeps_offsets = False
    produce(topic, 10)
    eventually(lambda: topic.count() == 10)
    topic.unsubscribe()
    topic.broker.keeps_offsets = True
    run(topic, CREATE % EARLIER)
    topic.await_commit(10)
    assert topic.count() == 10


def counts_by_rule(topic: ChangingTopic) -> list[int]:
    """Each change here makes the times earlier."""
    return [count for (count,) in topic.node.sql(f"SELECT count(*) FROM {topic.table} "
                                                 "GROUP BY ts ORDER BY ts DESC")]


def test_a_change_after_a_reader_has_died_with_its_commits_saves_no_message_twice(cluster: Cluster) -> None:
    with closing(ChangingBroker()) as broker:
        topic = subscribed(cluster, broker)
        broker.keeps_offsets = False
        produce(topic, 10)
        eventually(lambda: topic.count() == 10)
        dead = first_reader(cluster, topic)
        topic.node = next(node for node in cluster.nodes if node is not dead)
        dead.kill()
        eventually(lambda: first_reader(cluster, topic) is not dead)
        run(topic, *CHANGES["zone"])
        await_new_rule(topic)
        broker.keeps_offsets = True
        produce(topic, 1)
        assert_each_is_saved_once(topic)


def test_what_comes_while_it_is_disabled_goes_by_the_new_rule(topic: ChangingTopic) -> None:
    produce(topic, 10)
    topic.await_commit(10)
    topic.disable()
    produce(topic, 5)
    run(topic, *CHANGES["zone"], "ALTER SUBSCRIPTION {table} ENABLE")
    topic.await_commit(15)
    assert counts_by_rule(topic) == [10, 5]


def test_a_new_column_gives_an_old_rule_no_message_that_a_later_one_has_saved(topic: ChangingTopic) -> None:
    change_after_an_invalid_message(topic, "transform")
    run(topic, "ALTER SUBSCRIPTION {table} REFRESH PUBLICATION")
    assert_each_is_saved_once(topic)
    topic.unsubscribe()
    topic.broker.offsets.clear()
    run(topic, "ALTER TABLE {table} ADD COLUMN volts int", CREATE % EARLIER)
    assert_each_is_saved_once(topic)


@pytest.mark.parametrize("statement", [*(CHANGES[change][0] for change in ("zone", "transform", "table")),
                                       "ALTER SUBSCRIPTION {table} SET (readers = 2)"])
def test_the_rule_of_an_enabled_subscription_does_not_change_in_a_block(topic: ChangingTopic,
                                                                        statement: str) -> None:
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="inside a transaction"):
        run(topic, f"BEGIN; {statement}; COMMIT")
    run(topic, "BEGIN; ALTER SUBSCRIPTION {table} SET (idle_after = '1 minute', zone = 'Asia/Dubai'); COMMIT")


@pytest.mark.parametrize("change", ["zone", "table"])
def test_what_comes_after_a_change_goes_by_the_new_rule(topic: ChangingTopic, change: str) -> None:
    produce(topic, 10)
    topic.await_commit(10)
    with topic.node.connect() as session:  # As a driver sends it, with the extended protocol.
        session.execute(CHANGES[change][0].format(table=topic.table).encode(), prepare=True)
    produce(topic, 5)
    topic.await_commit(15)
    assert counts_by_rule(topic) == [10, 5]


def begin_held_change(cluster: Cluster, topic: ChangingTopic, pool: ThreadPoolExecutor) -> Future[None]:
    topic.broker.open_from[0] = 10
    produce(topic, 20)
    topic.await_commit(10)
    cluster.restart()  # The next reader cannot finish while that transaction is open.
    eventually(lambda: topic.readers("state") == {("running",)})
    change = pool.submit(run, topic, *CHANGES["zone"])
    eventually(lambda: topic.readers("state") == {("stopping",)} or change.done())
    return change


@pytest.mark.slow
def test_a_change_starts_again_if_another_statement_ends_its_pause(cluster: Cluster) -> None:
    with closing(ChangingBroker()) as broker, ThreadPoolExecutor() as pool:
        topic = subscribed(cluster, broker)
        change = begin_held_change(cluster, topic, pool)
        topic.alter("ENABLE")
        broker.open_from.clear()
        change.result()
        await_new_rule(topic)
        assert_each_is_saved_once(topic)


@pytest.mark.slow
@pytest.mark.parametrize("ending", ["timeout", "crash"])
def test_a_change_that_does_not_end_leaves_the_subscription_enabled(cluster: Cluster, ending: str) -> None:
    with closing(ChangingBroker()) as broker, ThreadPoolExecutor() as pool:
        topic = subscribed(cluster, broker)
        change = begin_held_change(cluster, topic, pool)
        if ending == "crash":
            topic.node.kill()
            topic.node = cluster[1]
        assert isinstance(change.exception(), psycopg.Error)
        eventually(lambda: topic.readers("state") == {("running",)}, 120)
        broker.open_from.clear()
        topic.await_commit(20)
        assert counts_by_rule(topic) == [20]


def test_two_changes_at_once_are_both_made(topic: ChangingTopic) -> None:
    with ThreadPoolExecutor() as pool:
        for hours in range(5, 9):
            produce(topic, 10)
            statements = [f"ALTER TABLE {{table}} SET (zone = 'Etc/GMT-{hours}')",
                          f"ALTER SUBSCRIPTION {{table}} SET (readers = {hours % 2 + 1})"]
            list(pool.map(lambda statement: run(topic, statement), statements))
    assert_each_is_saved_once(topic)


def test_a_change_does_not_commit_once_the_subscription_has_been_enabled(topic: ChangingTopic) -> None:
    topic.disable()
    with topic.node.connect() as session:
        session.execute(f"BEGIN; {CHANGES['table'][0].format(table=topic.table)}".encode())
        topic.alter("ENABLE")
        with pytest.raises(psycopg.errors.SerializationFailure, match="is enabled"):
            session.execute("COMMIT")


def test_a_first_reader_is_disabled_without_reading_its_backlog(cluster: Cluster) -> None:
    with closing(ChangingBroker()) as broker:
        topic = subscribed(cluster, broker)
        topic.disable()
        broker.open_from[0] = 10
        produce(topic, 30)
        started = readers_started(cluster)
        topic.alter("ENABLE")
        topic.await_commit(10)
        topic.alter("DISABLE")
        # An election gives it a successor, which must wait for the transaction.
        eventually(lambda: topic.readers("state") == {("disabled",)}
                   or readers_started(cluster) > started + 1)


@pytest.mark.slow
def test_a_successor_finishes_under_the_old_rule_before_that_can_change(cluster: Cluster) -> None:
    with closing(ChangingBroker()) as broker:
        topic = subscribed(cluster, broker)
        broker.keeps_offsets = False
        produce(topic, 10)
        eventually(lambda: topic.count() == 10)
        log, broker.missing_as = broker.topics.pop(topic.table), DENIED
        cluster.restart()
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has yet to finish"):
            run(topic, *CHANGES["zone"])
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="dropped before it had"):
            run(topic, *CHANGES["anew"])
        run(topic, CREATE % "readers = 1, enabled = false")
        log[0].append(log[0][0].replace('"meter": 0', '"meter": 10'))
        broker.topics[topic.table], broker.keeps_offsets = log, True
        eventually(lambda: topic.readers("state") == {("disabled",)})
        assert topic.count() == 11
        produce(topic, 5)
        run(topic, *CHANGES["zone"], "ALTER SUBSCRIPTION {table} ENABLE")
        topic.await_commit(16)
        assert counts_by_rule(topic) == [11, 5]


@pytest.mark.slow
def test_changes_among_crashes_give_each_message_the_rule_of_its_time(cluster: Cluster) -> None:
    """No commit is kept, so every reader starts again from the first message."""
    chance, counts = random.Random(), list[int]()
    with closing(ChangingBroker()) as broker:
        topic = subscribed(cluster, broker)
        broker.keeps_offsets = False
        for hours in range(5, 9):
            produce(topic, 20)
            eventually(lambda: topic.count() > sum(counts))
            for action in chance.sample(["DISABLE", "crash", "produce"], 3):
                print(action)
                if action == "crash":
                    victim = chance.choice(cluster.nodes)
                    victim.kill()
                    victim.start()
                    cluster.await_health()
                else:
                    produce(topic, 20) if action == "produce" else topic.alter(action)
            eventually(lambda: topic.readers("state") == {("disabled",)})
            counts.append(topic.count() - sum(counts))
            topic.alter(f"SET (zone = '+0{hours}:00')", "ENABLE")
        broker.keeps_offsets = True
        produce(topic, 1)
        assert_each_is_saved_once(topic)
        assert counts_by_rule(topic)[:-1] == counts


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_a_reader_that_has_missed_a_change_saves_nothing_by_its_rule(make_cluster: Callable[..., Cluster],
                                                                     fault: str) -> None:
    cluster, ended = make_cluster(), threading.Event()

    def keep_producing(topic: ChangingTopic) -> None:
        while not ended.wait(0.02):
            produce(topic, 1)

    def has_changed(topic: ChangingTopic) -> bool:
        with suppress(psycopg.OperationalError):  # While the others elect their leaders.
            run(topic, *CHANGES["table"])
            return True
        return False

    with behind_proxies(cluster) as network, closing(ChangingBroker()) as broker:
        cluster.form()
        topic = subscribed(cluster, broker)
        producer = threading.Thread(target=keep_producing, args=[topic], daemon=True)
        producer.start()
        eventually(topic.count)
        absent = first_reader(cluster, topic)
        topic.node = next(node for node in cluster.nodes if node is not absent)
        if fault == "pause":
            absent.pause()
        else:
            here = cluster.nodes.index(absent)
            network.cuts.append({link for other in range(3) for link in [(here, other), (other, here)]})
        eventually(lambda: has_changed(topic), 120)
        eventually(lambda: len(counts_by_rule(topic)) == 2)
        by_old_rule = counts_by_rule(topic)[0]
        network.cuts.clear()
        absent.resume()
        cluster.await_health()
        ended.set()
        producer.join()
        assert_each_is_saved_once(topic)
        assert counts_by_rule(topic)[0] == by_old_rule

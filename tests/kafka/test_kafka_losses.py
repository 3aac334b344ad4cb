"""No offset is committed past a message that is neither saved, set aside nor recorded as lost."""

import json
import struct
from collections.abc import Callable, Iterator
from contextlib import closing
from datetime import timedelta

import pytest

from harness.changing_broker import COMMIT, DENIED, FETCH, OUT_OF_RANGE, ChangingBroker, Request
from harness.checksum import crc32c
from harness.cluster import Cluster, eventually
from harness.known import known_issue, where_it_shows
from harness.meters import START, at, reading
from harness.topics import ChangingTopic, first_reader, readers_started

FORMAT_BYTE, IN_A_VALUE = 16, -3


@pytest.fixture
def make_topic(shared_cluster: Cluster) -> Iterator[Callable[..., ChangingTopic]]:
    made: list[ChangingTopic] = []

    def make(batch_size: int | None = 10) -> ChangingTopic:
        made.append(ChangingTopic(shared_cluster[0], ChangingBroker(batch_size)))
        return made[-1]

    yield make
    for topic in made:
        topic.node.sql(f"DROP TABLE {topic.table} CASCADE")
        topic.broker.close()


@pytest.fixture
def topic(make_topic: Callable[..., ChangingTopic]) -> ChangingTopic:
    return make_topic()


def read_from_start(topic: ChangingTopic, reset: str = "earliest", count: int = 100) -> list[str]:
    topic.make([])
    topic.subscribe(reset)
    topic.make(log := topic.messages(count))
    topic.await_commit(count)
    return log


def await_stored_bookmarks(topic: ChangingTopic) -> None:
    """A reader notes its first commit in the catalog at once, and commits a quiet partition every 5 s."""
    before = topic.broker.commits
    eventually(lambda: topic.broker.commits > before + 1)


def await_loss(topic: ChangingTopic) -> None:
    eventually(lambda: topic.readers("state, lag, last_loss IS NOT NULL") == {("running", 0, True)}, 30)


def test_a_short_cut_of_a_busy_log_is_noticed(topic: ChangingTopic) -> None:
    log = read_from_start(topic)
    for _ in range(4):
        log.extend(topic.messages(10))
        eventually(lambda: topic.count() == len(log))
    topic.make(log := log[:-5] + topic.messages(15))
    topic.await_commit(len(log))
    await_loss(topic)
    assert topic.count() + len(topic.aside()) >= len(log)


@pytest.mark.parametrize("batch_size, place", [(None, IN_A_VALUE), (1, FORMAT_BYTE), (10, IN_A_VALUE)])
def test_nothing_behind_a_damaged_batch_is_read(make_topic: Callable[..., ChangingTopic],
                                                batch_size: int | None,
                                                place: int) -> None:
    topic = make_topic(batch_size)
    topic.make([])
    topic.subscribe("earliest")
    topic.broker.damage[100] = place
    topic.make(topic.messages(200))
    eventually(lambda: topic.broker.offsets.get((topic.table, 0), (0,))[0] >= 100)
    assert topic.broker.offsets[topic.table, 0][0] == topic.count() == 100
    eventually(lambda: topic.readers("state, lag, last_loss") == {("failing", 100, None)})
    topic.broker.damage.clear()
    eventually(lambda: topic.count() == 200 and topic.readers("state, last_loss") == {("running", None)})


def test_a_reader_that_starts_at_a_damaged_batch_shows_its_lag_and_no_loss(shared_cluster: Cluster,
                                                                           topic: ChangingTopic) -> None:
    broker, log = topic.broker, read_from_start(topic)
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} DISABLE")
    eventually(lambda: topic.readers("state") == {("disabled",)})
    broker.damage[100] = IN_A_VALUE
    log += topic.messages(100)
    started = readers_started(shared_cluster) + 1   # One that an election starts has met no damage yet.
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} ENABLE")
    eventually(lambda: topic.readers("state, lag") == {("failing", 100)})

    # librdkafka can then ask for an offset that it took from the damaged bytes, which is refused.
    version, fetch = broker.answers[FETCH]
    refusals: list[object] = []

    def refuse(request: Request) -> bytes:
        def answer(name: str, number: int) -> bytes:
            refusals.append(request.numbers("qi"))
            return struct.pack(">hqqii", OUT_OF_RANGE, -1, -1, 0, 0)

        if refusals or struct.unpack(">qi", request.getvalue()[-12:])[0] != 100:
            return fetch(request)
        request.numbers("iiiib")
        return bytes(4) + request.by_partition(answer)

    broker.answers[FETCH] = version, refuse
    eventually(lambda: refusals)
    broker.damage.clear()
    topic.await_commit(200)
    assert topic.count() == 200
    assert topic.readers("last_loss") == {(None,)} or readers_started(shared_cluster) > started


def test_the_refusal_of_a_wild_offset_is_no_loss_though_no_damage_was_told(topic: ChangingTopic) -> None:
    broker, log = topic.broker, read_from_start(topic)
    # A batch without messages leads librdkafka astray as damaged bytes do, but it tells of nothing.
    body = struct.pack(">hiqqqhii", 0, 1_000_000, 0, 0, -1, -1, -1, 0)
    astray = [struct.pack(">qiibI", 100, len(body) + 9, 0, 2, crc32c(body)) + body]
    version, fetch = broker.answers[FETCH]

    def mislead(request: Request) -> bytes:
        def answer(name: str, number: int) -> bytes:
            return struct.pack(">hqqii", 0, 110, 110, 0, len(astray[0])) + astray.pop()

        if not astray or struct.unpack(">qi", request.getvalue()[-12:])[0] != 100:
            return fetch(request)
        request.numbers("iiiib")
        return bytes(4) + request.by_partition(answer)

    broker.answers[FETCH] = version, mislead
    eventually(lambda: not astray)
    log += topic.messages(10)
    topic.await_commit(110)
    assert topic.count() == 110 and topic.readers("last_loss") == {(None,)}


def test_a_loss_is_stored_before_the_offset_passes_it(cluster: Cluster) -> None:
    with closing(ChangingBroker(10)) as broker:
        topic = ChangingTopic(cluster[0], broker)
        log = read_from_start(topic)
        reader = first_reader(cluster, topic)
        topic.node = next(node for node in cluster.nodes if node is not reader)
        broker.first[topic.table] = 180
        log += topic.messages(100)
        topic.await_commit(200)
        reader.kill()
        await_loss(topic)


@pytest.mark.parametrize("way", ["running", "disabled", "made anew"])
def test_the_finals_that_may_lack_deleted_messages_name_their_feed(topic: ChangingTopic, way: str) -> None:
    """The messages of the seconds from 100 to 179 are lost."""
    log = read_from_start(topic)
    if way == "disabled":
        topic.disable()
    if way == "made anew":
        topic.broker.delete(topic.table)
        topic.make(log := topic.messages(300)[80:])
    else:
        topic.broker.first[topic.table] = 180
        log += topic.messages(300)
    topic.alter("ENABLE")
    topic.await_commit(len(log))
    topic.node.sql(f"CALL seal('{topic.table}', '{at(400)}')")

    def missing(second: int) -> object:
        return eventually(lambda: topic.node.sql(f"""SELECT missing_feeds FROM {topic.view}
            WHERE window_status = 'final' AND window_start = '{at(second)}'"""))[0][0]

    assert [missing(second) for second in (90, 180)] == [f"{topic.table}/{topic.table}/0"] * 2
    assert not missing(20) and (not missing(230) or way == "made anew")


def test_retention_of_what_was_read_is_no_loss(topic: ChangingTopic) -> None:
    log = read_from_start(topic)
    topic.broker.first[topic.table] = 100
    await_stored_bookmarks(topic)  # It has then seen that the log still ends where it was left.
    log += topic.messages(50)
    topic.await_commit(150)
    assert topic.count() == 150 and topic.readers("last_loss") == {(None,)}


def test_a_log_that_is_replaced_as_its_landmark_expires_has_nothing_skipped(topic: ChangingTopic) -> None:
    """Between two checks, the reader gets ten messages of the old log and then goes on in the new one."""
    log, of_old, after, of_new = (topic.messages(count) for count in (100, 10, 10, 10))

    class Fleeting(list[str]):
        def __len__(self) -> int:
            if topic.broker.served == 110:
                topic.make(log + of_new + after)
            return super().__len__()

    topic.make([])
    topic.subscribe("earliest")
    topic.make(log)
    eventually(lambda: topic.count() == 100)
    topic.broker.first[topic.table] = 100
    topic.make(Fleeting(log + of_old))
    eventually(lambda: topic.node.sql(f"SELECT max(ts) FROM {topic.table}") == [(START + timedelta(0, 129),)])


@pytest.mark.parametrize("watched", [True, False])
def test_a_topic_that_is_made_anew_without_its_offsets_is_a_loss(topic: ChangingTopic, watched: bool) -> None:
    read_from_start(topic, "latest")
    await_stored_bookmarks(topic) if watched else topic.unsubscribe()
    topic.broker.delete(topic.table)
    if watched:
        eventually(lambda: topic.readers("state") == {("failing",)})
    topic.make(topic.messages(150))
    if not watched:
        topic.subscribe("latest")
    await_loss(topic)
    assert topic.count() == 250


@pytest.mark.parametrize("watched", [True, False])
def test_a_change_is_noticed_before_any_message_was_read(topic: ChangingTopic, watched: bool) -> None:
    broker = topic.broker
    version, commit = broker.answers[COMMIT]

    def keep_only_the_first(request: Request) -> bytes:
        """Of the old log."""
        broker.keeps_offsets = not broker.offsets or topic.seconds > 100
        return commit(request)

    broker.answers[COMMIT] = version, keep_only_the_first
    topic.make(topic.messages(100))
    topic.subscribe("latest")
    if not watched:
        topic.unsubscribe()
    topic.make(topic.messages(150))
    if not watched:
        topic.subscribe("latest")
    await_loss(topic)
    eventually(lambda: topic.count() == 150)


def test_a_new_topic_that_has_deleted_up_to_the_old_offset_is_a_loss(topic: ChangingTopic) -> None:
    topic.broker.keeps_offsets = False  # As if they went with the topic, just after each commit.
    topic.make(topic.messages(100))
    topic.subscribe("earliest")
    eventually(lambda: topic.broker.commits > 1)
    topic.broker.first[topic.table] = 100
    topic.make(topic.messages(150))
    await_loss(topic)


def test_such_a_topic_is_a_loss_even_if_the_group_keeps_its_offset(topic: ChangingTopic) -> None:
    read_from_start(topic)
    topic.broker.first[topic.table] = 100
    topic.make(topic.messages(150))
    await_loss(topic)
    topic.await_commit(150)
    assert topic.count() == 150


@known_issue("kafka-unnoticed: a topic that is made anew with the same last message passes for the old")
def test_so_is_one_that_has_the_same_last_message(topic: ChangingTopic) -> None:
    old = read_from_start(topic)
    topic.disable()
    topic.make(topic.messages(99) + old[-1:] + topic.messages(10))
    topic.alter("ENABLE")
    topic.await_commit(110)
    with where_it_shows():
        assert topic.readers("last_loss IS NOT NULL") == {(True,)}


def test_what_an_added_partition_has_deleted_unread_is_a_loss(topic: ChangingTopic) -> None:
    log = read_from_start(topic)
    topic.unsubscribe()
    topic.broker.first[topic.table] = 20
    topic.make(log, topic.messages(50))
    topic.subscribe("earliest")
    await_loss(topic)
    assert topic.count() == 130


def test_a_deleted_topic_does_not_stop_the_others(topic: ChangingTopic) -> None:
    topic.broker.topics["other"] = [[]]
    log: list[str] = []
    topic.make(log)
    topic.subscribe("earliest", others=", other")
    log += topic.messages(10)
    topic.await_commit(10)
    await_stored_bookmarks(topic)
    topic.broker.delete("other")
    eventually(lambda: topic.readers("state") == {("failing",)})
    log += topic.messages(10)
    eventually(lambda: topic.count() == 20, 20)
    eventually(lambda: "topic other" in str(topic.readers("error")))


def test_a_topic_that_is_denied_does_not_stop_the_others(topic: ChangingTopic) -> None:
    topic.broker.topics["other"] = [[]]
    topic.make(log := topic.messages(10))
    topic.subscribe("earliest", others=", other")
    topic.await_commit(10)
    await_stored_bookmarks(topic)
    topic.broker.delete("other")
    eventually(lambda: topic.readers("state") == {("failing",)})
    topic.broker.missing_as = DENIED
    topic.make(log[:5] + topic.messages(15))  # The reader starts again.
    eventually(lambda: topic.count() + len(topic.aside()) >= 25, 30)
    eventually(lambda: "topic other: Broker: Topic authorization failed" in str(topic.readers("error")))


@pytest.mark.slow
def test_a_slow_broker_is_read(topic: ChangingTopic) -> None:
    log = read_from_start(topic)
    topic.broker.seconds_per_answer = 4
    log += topic.messages(50)
    topic.await_commit(150)
    assert topic.count() == 150 and topic.readers("last_loss") == {(None,)}


def test_a_backlog_is_not_fetched_twice(shared_cluster: Cluster,
                                        make_topic: Callable[..., ChangingTopic]) -> None:
    topic, before = make_topic(None), readers_started(shared_cluster)
    topic.broker.seconds_per_answer = 0.02
    topic.make(*([message.ljust(2000) for message in topic.messages(1500)] for _ in range(4)))
    topic.subscribe("earliest")
    eventually(lambda: [offset for offset, _ in [*topic.broker.offsets.values()]] == [1500] * 4)
    assert topic.broker.bytes_served < 1.5 * 4 * 1500 * 2034 * (readers_started(shared_cluster) - before)


@pytest.mark.parametrize("kept", [100, 1400])
def test_a_log_that_is_cut_while_its_backlog_is_read_has_nothing_skipped(
        make_topic: Callable[..., ChangingTopic], kept: int) -> None:
    topic = make_topic(None)
    old, new = ([message.ljust(2000) for message in topic.messages(count)] for count in (1500, 1500 - kept))

    class Fleeting(list[str]):
        def __len__(self) -> int:
            if topic.broker.bytes_served > 1 << 20:
                topic.make(old[:kept] + new)
            return super().__len__()

    topic.node.sql(f"ALTER TABLE {topic.table} SET (allowed_lateness = 'forever')")
    topic.make(Fleeting(old))
    topic.subscribe("earliest")
    of_new = f"SELECT count(*) FROM {topic.table} WHERE ts >= '{at(1500)}'"
    eventually(lambda: topic.node.sql(of_new) == [(len(new),)])


@pytest.mark.slow
def test_a_backlog_in_remote_storage_is_read(topic: ChangingTopic) -> None:
    topic.broker.remote_before = 50
    topic.make(topic.messages(100))
    topic.subscribe("earliest")
    topic.await_commit(100)
    assert topic.count() == 100


def test_a_fetch_leaves_room_to_be_decompressed(topic: ChangingTopic) -> None:
    read_from_start(topic)
    assert 0 < max(topic.broker.fetch_bytes_asked) <= 1 << 20  # A thousandth of the node's memory.


def test_a_small_node_makes_smaller_fetches(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(arguments=["--memory", "256MiB"])
    cluster.form()
    with closing(ChangingBroker(10)) as broker:
        topic = ChangingTopic(cluster[0], broker)
        topic.make([message.ljust(30_000) for message in topic.messages(10)])  # One batch, and a larger one.
        topic.subscribe("earliest")
        assert topic.count() == 10 and max(broker.fetch_bytes_asked) <= 128 << 10


def test_a_high_watermark_that_steps_back_is_no_loss(topic: ChangingTopic) -> None:
    log = read_from_start(topic)
    topic.broker.lagging_answers = 3
    eventually(lambda: topic.broker.lagging_answers == 0)
    log += topic.messages(10)
    topic.await_commit(110)
    assert topic.readers("last_loss") == {(None,)}


def test_a_partition_behind_an_open_transaction_is_not_idle(topic: ChangingTopic) -> None:
    held = topic.messages(10)
    topic.broker.open_from[1] = 0
    topic.make(topic.messages(100), held)
    topic.node.sql(f"""CREATE SUBSCRIPTION {topic.table} CONNECTION 'bootstrap.servers={topic.broker.address}'
                       PUBLICATION {topic.table}
                       WITH (table = '{topic.table}', readers = 1, idle_after = '1 second')""")
    topic.await_commit(100)
    await_stored_bookmarks(topic)  # That takes longer than `idle_after`.
    eventually(lambda: topic.readers("lag") == {(10,)}, 20)
    assert topic.watermark() is None
    topic.broker.open_from.clear()
    eventually(lambda: topic.count() == 110)


def test_a_backlog_that_begins_behind_the_watermark_holds_it(topic: ChangingTopic) -> None:
    """As after a restore. An open transaction keeps the second partition in its past."""
    topic.node.sql(f"ALTER TABLE {topic.table} SET (allowed_lateness = 'forever')")
    topic.node.sql(f"CALL seal('{topic.table}', '{at(50)}')")
    slow, quick = ([json.dumps(reading(meter, second)) for second in range(200)] for meter in (1, 2))
    topic.broker.open_from[1] = 20
    topic.make(quick[:20], slow)
    topic.node.sql(f"""CREATE SUBSCRIPTION {topic.table} CONNECTION 'bootstrap.servers={topic.broker.address}'
                       PUBLICATION {topic.table} WITH (table = '{topic.table}')""")
    eventually(lambda: [offset for offset, _ in [*topic.broker.offsets.values()]] == [20, 20])
    topic.make(quick, slow)
    ahead = f"SELECT 1 FROM millrace.feeds WHERE feed LIKE '%{topic.table}/0' AND progress > '{at(50)}'"
    eventually(lambda: topic.node.sql(ahead))
    assert topic.watermark() == at(50)
    topic.broker.open_from.clear()
    eventually(lambda: topic.watermark() != at(50))


def test_a_reader_that_starts_again_leaves_a_silent_feed_alone(cluster: Cluster) -> None:
    with closing(ChangingBroker(10)) as broker:
        topic = ChangingTopic(cluster[0], broker)
        topic.node.sql(f"ALTER TABLE {topic.table} SET (feed_timeout = '3 seconds')")
        log: list[str] = []
        topic.make(log, [])
        topic.subscribe("earliest")
        silent = f"SELECT 1 FROM millrace.feeds WHERE feed LIKE '%{topic.table}/1' AND state = 'silent'"

        def times_out() -> bool:
            log.extend(topic.messages(1))
            return bool(topic.node.sql(silent))

        eventually(times_out)
        topic.node.sql(f"ALTER TABLE {topic.table} SET (feed_timeout = '1 hour')")
        cluster.restart()
        log += topic.messages(10)
        topic.await_commit(len(log))
        assert topic.node.sql(silent)

"""Subscriptions to Kafka topics, against librdkafka's mock of a broker."""

import json
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import psycopg
import pytest

from harness.broker import Broker
from harness.cluster import Cluster, eventually
from harness.meters import START, Meters, at, next_with, reading, subscribe
from harness.topics import Topic, first_reader, readers_started


@pytest.fixture
def broker() -> Iterator[Broker]:
    with closing(Broker()) as made:
        yield made


def test_partitions_that_are_far_apart_lose_nothing(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=4)
    for partition, codec in enumerate(["none", "gzip", "lz4", "zstd"]):
        topic.produce(partition, range(partition * 600, partition * 600 + 200), "-z", codec)
    with topic.counting(shared_cluster, "saved", (2000,), (1000,), (1000,)):
        topic.subscribe(", idle_after = 'never'")
    eventually(lambda: topic.count() == 4000 and topic.watermark())
    assert topic.aside() == []
    assert topic.feeds() == {f"{topic.table}/{topic.table}/{partition}": "open" for partition in range(4)}
    assert str(topic.watermark()) < at(200)
    eventually(lambda: topic.readers("state, partitions, lag") == [
        ("running", 2, 0), ("running", 1, 0), ("running", 1, 0)])
    eventually(lambda: [topic.committed(partition) for partition in range(4)] == [1000] * 4)


def test_an_idle_partition_follows_the_others_not_the_clock(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=3)
    topic.subscribe(", idle_after = '1 second'")
    topic.produce(0, [20])
    eventually(lambda: topic.watermark() == at(15))
    topic.produce(1, [16])
    eventually(lambda: topic.count() == 10)
    assert topic.watermark() == at(15)


def test_finals_name_a_partition_that_only_follows_others(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=2)
    topic.subscribe(", idle_after = '1 second'")
    topic.produce(0, [5])
    topic.await_watermark(at(0))
    topic.produce(0, [30] * 2)
    finals = f"SELECT DISTINCT missing_feeds FROM {topic.view} WHERE window_status = 'final'"
    assert eventually(lambda: topic.node.sql(finals)) == [(f"{topic.table}/{topic.table}/1",)]


def test_a_quiet_partition_is_waited_for_and_then_named(shared_cluster: Cluster, broker: Broker) -> None:
    def keep_delivering() -> bool:
        topic.produce(0, [20])
        return topic.watermark() == at(15)

    topic = Topic(shared_cluster[0], broker, partitions=2, options=", feed_timeout = '8 seconds'")
    topic.subscribe()
    with subscribe(topic.node, view=topic.view, emit="final", since=at(0)) as messages:
        topic.produce(0, [0])
        eventually(keep_delivering)
        assert next_with(messages, type="window")["missing_feeds"] == [f"{topic.table}/{topic.table}/1"]


def test_a_bad_message_is_set_aside_and_blocks_nothing(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=1)
    bad = ['{"meter": 2, "ts": ', '{"meter": 3}', json.dumps(reading(4, 0, "much"))]
    broker.produce(topic.table, 0, [json.dumps(reading(1, 0)), *bad, b"\x00\xff avro",
                                    json.dumps(reading(5, 0), indent=2), json.dumps([reading(6, 0)]),
                                    json.dumps({"meter": 7, "ts": int(START.timestamp() * 1000)})])
    with topic.counting(shared_cluster, "saved, set_aside, last_invalid LIKE '%not a JSON object%'",
                        (4, 4, True)):
        topic.subscribe(", readers = 1, epoch = 'ms'")
    eventually(lambda: topic.committed() == 8)
    assert topic.node.sql(f"SELECT meter, ts FROM {topic.table} ORDER BY 1") == [
        (meter, START) for meter in (1, 5, 6, 7)]
    assert {raw.strip() for (raw,) in topic.aside("aside_raw")} == {
        *(text.strip() for text in bad), r"\x00\xff avro"}


def test_an_erasure_takes_every_part_of_a_long_message(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=1)
    messages = [{"note": "x" * 1_500_000, "meter": 4711, "more": "y" * 1_000_000}, {"meter": 9}]
    broker.produce(topic.table, 0, map(json.dumps, messages), "-X", "message.max.bytes=9000000")
    topic.subscribe(", readers = 1")
    eventually(lambda: topic.committed() == 2)
    assert len(topic.aside()) == 4
    topic.node.sql(f"""CALL erase('{topic.table}', '{{"meter": 4711}}', doubtful_rows => 'erase')""")
    assert topic.aside("left(aside_raw, 20)") == [('{"meter": 9}',)]


def test_a_message_may_have_a_byte_order_mark(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=1)
    topic.subscribe(", readers = 1")
    broker.produce(topic.table, 0, [b"\xef\xbb\xbf" + json.dumps(reading(1, 0)).encode()])
    eventually(lambda: topic.count() or topic.aside())
    assert topic.count() == 1


def test_a_damaged_batch_is_not_skipped(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=1)
    topic.produce(0, [0])
    broker.produce_damaged(topic.table, 0)
    topic.produce(0, [1])
    topic.subscribe(", readers = 1")
    eventually(lambda: "CRC32C" in str(topic.readers("error")))
    eventually(lambda: topic.committed() > 0)
    time.sleep(2.5)  # Two rounds of commits.
    assert (topic.committed(), topic.count()) == (5, 5)
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")


def test_a_lost_broker_is_reported_and_its_partitions_are_not_idle(shared_cluster: Cluster,
                                                                   broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=1)
    topic.subscribe(", readers = 1, idle_after = '1 second'")
    topic.produce(0, [20])
    eventually(lambda: topic.watermark() == at(15))
    broker.stop()
    assert topic.send(feed="other", progress=at(100)).status == 200
    eventually(lambda: topic.readers("state, lag, error IS NOT NULL") == [("failing", None, True)])
    assert topic.watermark() == at(15)
    broker.start()
    eventually(lambda: topic.watermark() == at(100) and topic.readers("state") == [("running",)])


def test_dropping_closes_the_feeds_and_creating_again_carries_on(shared_cluster: Cluster,
                                                                 broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=2)
    topic.subscribe(", readers = 1")
    topic.produce(0, [0])
    eventually(lambda: topic.committed() == 5)
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    eventually(lambda: set(topic.feeds().values()) == {"closed"})
    topic.produce(0, [1, 2])
    with topic.counting(shared_cluster, "saved, duplicate", (10, 0)):
        topic.subscribe(", readers = 1")
    eventually(lambda: topic.count() == 15)
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        topic.node.sql(f"DROP TABLE {topic.table}")
    topic.node.sql(f"DROP TABLE {topic.table} CASCADE")
    assert topic.readers("state") == []


def test_a_subscription_follows_its_table_to_a_new_name(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=1)
    topic.subscribe(", readers = 1")
    topic.produce(0, [0])
    eventually(lambda: topic.committed() == 5)
    topic.node.sql(f"ALTER TABLE {topic.table} RENAME TO {topic.table}_new")
    topic.produce(0, [1, 2])
    eventually(lambda: topic.committed() == 15)
    assert topic.node.sql(f"SELECT count(*) FROM {topic.table}_new") == [(15,)]
    topic.node.sql(f"DROP TABLE {topic.table}_new CASCADE")


def test_a_subscription_closes_no_other_senders_feed(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=1)
    others = [f"{topic.table}/{rest}" for rest in ("gateway1", "gateway/1")]
    others += [f"{topic.table}/{topic.table}/{rest}" for rest in ("gateway", "01", "20270108")]
    for feed in others:
        topic.save(reading(99, 0), feed=feed)
    topic.subscribe(", readers = 1")
    topic.produce(0, [0])
    eventually(lambda: topic.committed() == 5)
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    eventually(lambda: topic.feeds()[f"{topic.table}/{topic.table}/0"] == "closed")
    assert "closed" not in [topic.feeds()[feed] for feed in others]


def test_messages_that_kafka_deleted_unread_are_logged(cluster: Cluster, broker: Broker) -> None:
    def complaints() -> list[str]:
        return [line for node in cluster.nodes for line in node.log.read_text().splitlines()
                if f"subscription {topic.table}: Kafka may have deleted" in line]

    topic = Topic(cluster[0], broker, partitions=1)
    topic.subscribe(", readers = 1")
    topic.produce(0, [0])
    eventually(lambda: topic.committed() == 5)
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    eventually(lambda: set(topic.feeds().values()) == {"closed"})
    assert complaints() == []
    # The mock keeps 5 MB of a partition.
    broker.produce(topic.table, 0, (json.dumps(reading(meter, 1, note="x" * 1000)) for meter in range(8000)))
    topic.subscribe(", readers = 1")
    eventually(lambda: topic.committed() == 8005)
    assert "out of range" in eventually(complaints)[0] and 5 < topic.count() < 8005
    assert "out of range" in topic.readers("last_loss")[0][0]
    losses = sum(node.metric("millrace_kafka_losses_total") for node in cluster.nodes)
    assert 1 <= losses < readers_started(cluster)  # Without an election, there were two readers.


def test_another_node_takes_over_from_a_killed_one(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster[0], broker, partitions=3)
    topic.subscribe(", idle_after = 'never'")
    eventually(lambda: topic.readers("state") == [("running",)] * 3)
    victim = first_reader(cluster, topic)
    topic.node = next(node for node in cluster.nodes if node is not victim)
    for step in range(10):
        for partition in range(3):
            topic.produce(partition, range(step * 10, step * 10 + 10))
        if step == 4:
            victim.kill()
    eventually(lambda: topic.count() == 1500)
    assert topic.aside() == []
    assert (victim.address,) not in topic.readers("node")
    topic.node.sql(f"CALL seal('{topic.table}', '{at(100)}')")
    assert topic.node.sql(f"SELECT count(*), min(kw), max(kw) FROM {topic.view}") == [(150, 10, 10)]


def test_no_offset_is_committed_before_its_record_is_saved(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster[0], broker, partitions=1)
    topic.subscribe(", readers = 1")
    topic.produce(0, [0])
    eventually(lambda: topic.committed() == 5)
    for node in set(cluster.nodes) - {first_reader(cluster, topic)}:
        node.pause()
    topic.produce(0, [1, 2])
    time.sleep(2.5)  # Two rounds of commits.
    assert topic.committed() == 5
    cluster.restart()
    eventually(lambda: topic.committed() == 15)
    assert topic.count() == 15


@pytest.mark.parametrize("connection, options, message", [
    ("plugin.library.paths=hidden", "", "item 2 of CONNECTION"),
    ("sasl.kerberos.kinit.cmd=hidden", "", "item 2 of CONNECTION"),
    ("ssl.key.location=hidden", "", "item 2 of CONNECTION"),
    ("enable.auto.offset.store=true", "", "item 2 of CONNECTION"),
    ("sasl.mechanism=GSSAPI", "", "sasl.mechanism must be"),
    ("sasl.password=half hidden=", "", "item 3 of CONNECTION"),
    ('sasl.password="hidden', "", "unclosed quote"),
    ("security.protocol=hidden", "", "security.protocol must be"),
    ("isolation.level=hidden", "", "isolation.level cannot take"),
    ("", ", readers = 0", "readers must be"),
    ("", ", idle_after = '1 month'", "idle_after must be"),
    ("", ', "sasl.password" = hidden', 'option "sasl.password"'),
    ("", ", format = 'avro'", "need the option schema_registry"),
])
def test_wrong_options_are_refused_without_repeating_secrets(
        shared_cluster: Cluster, broker: Broker, connection: str, options: str, message: str) -> None:
    meters = Meters(shared_cluster[0], view=False)
    with pytest.raises(psycopg.errors.InvalidParameterValue, match=message) as refusal:
        meters.node.sql(f"""CREATE SUBSCRIPTION wrong
                            CONNECTION 'bootstrap.servers={broker.address} {connection}'
                            PUBLICATION topic WITH (table = '{meters.table}' {options})""")
    assert "hidden" not in str(refusal.value)


def test_the_cause_of_a_failed_handshake_stays_in_view(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=1)
    topic.node.sql(f"""CREATE SUBSCRIPTION {topic.table}
                       CONNECTION 'bootstrap.servers={broker.address} security.protocol=ssl'
                       PUBLICATION {topic.table} WITH (table = '{topic.table}', readers = 1)""")
    eventually(lambda: "SSL" in str(topic.readers("error")))
    time.sleep(5)  # Another round of asking.
    eventually(lambda: "SSL" in str(topic.readers("error")), 15)  # librdkafka repeats it only after 30 s.
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")


def test_a_password_is_in_no_view_log_or_backup(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster[0], broker, partitions=1)
    topic.node.sql(f"""CREATE SUBSCRIPTION {topic.table} CONNECTION 'bootstrap.servers={broker.address}
                         security.protocol=sasl_plaintext sasl.username=ana sasl.password="hidden word"'
                       PUBLICATION {topic.table} WITH (table = '{topic.table}', readers = 1)""")
    eventually(lambda: topic.readers("state") == [("failing",)])  # The mock knows no SASL.
    assert "hidden" not in str(topic.readers("*"))
    backup = cluster.directory / "backup"
    cluster.run("backup", backup)
    for file in [*(node.log for node in cluster.nodes), *backup.rglob("*")]:
        assert file.is_dir() or b"hidden" not in file.read_bytes(), file
    topic.node.sql("CREATE USER boss SUPERUSER PASSWORD 'one'")
    topic.node.sql("CREATE USER ana PASSWORD 'two'; GRANT read TO ana", user="boss", password="one")
    assert topic.node.sql("SELECT * FROM millrace.subscriptions", user="ana", password="two") == []


def test_a_restored_subscription_catches_up_and_its_password_needs_the_secret(
        make_cluster: Callable[..., Cluster], broker: Broker, tmp_path: Path) -> None:
    def secured(secret: str) -> Cluster:
        (tmp_path / "secret").write_text(secret)
        made = make_cluster(arguments=["--secret-file", tmp_path / "secret"])
        made.form("--secret-file", tmp_path / "secret", "--admin-password-file", tmp_path / "password")
        made[0].dsn += " user=admin password=adm1n"
        return made

    (tmp_path / "password").write_text("adm1n")
    login = ["--secret-file", tmp_path / "secret"]
    old = secured("01" * 32)
    topic = Topic(old[0], broker, partitions=1)
    topic.node.sql(f"""CREATE SUBSCRIPTION {topic.table} CONNECTION 'bootstrap.servers={broker.address}
                         group.id={topic.table} ssl.key.password=hidden'
                       PUBLICATION {topic.table} WITH (table = '{topic.table}', readers = 1)""")
    topic.produce(0, [0])
    eventually(lambda: topic.count() == 5)
    old.run("backup", tmp_path / "backup", *login)
    topic.produce(0, [1])
    eventually(lambda: topic.committed() == 10)
    old[0].kill()
    for file in [*old[0].data.rglob("*"), *(tmp_path / "backup").rglob("*")]:
        assert file.is_dir() or b"hidden" not in file.read_bytes(), file
    old.close()

    new = secured("01" * 32)
    new.run("restore", tmp_path / "backup", *login)
    topic.node = new[0]
    topic.produce(0, [2])
    eventually(lambda: topic.count() == 15)
    assert topic.committed() == 10
    new.close()

    other = secured("02" * 32)
    topic.node = other[0]
    other.run("restore", tmp_path / "backup", "--no-subscriptions", *login)
    assert topic.readers("state") == []
    topic.node.sql(f"DROP TABLE {topic.table} CASCADE")
    other.run("restore", tmp_path / "backup", *login)
    eventually(lambda: "another --secret-file" in str(topic.readers("error")))

    # The old secret is needed only until the password has been stored under the new one.
    (tmp_path / "old").write_text("01" * 32)
    other[0].arguments += ["--old-secret-file", tmp_path / "old"]
    other[0].restart()
    eventually(lambda: "encrypted under the new secret" in other[0].log.read_text())
    del other[0].arguments[-2:]
    other[0].restart()
    other.run("status", "--wait", 120, *login)
    eventually(lambda: topic.count() == 15)


def test_a_time_without_a_zone_is_waited_at_until_the_table_has_one(shared_cluster: Cluster,
                                                                    broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=1)
    broker.produce(topic.table, 0, ['{"meter": 1, "ts": "2025-07-01 12:00:00"}'])
    with topic.counting(shared_cluster, "saved, set_aside", (1, 0)):
        topic.subscribe(", readers = 1")
        eventually(lambda: "waiting for a zone" in str(topic.readers("error")))
        assert topic.count() == 0 and topic.aside() == [] and set(topic.feeds().values()) == {"open"}
        topic.node.sql(f"ALTER TABLE {topic.table} SET (zone = 'Europe/Berlin')")
    eventually(lambda: topic.readers("state, lag") == [("running", 0)])
    assert topic.node.sql(f"SELECT ts::text FROM {topic.table}") == [("2025-07-01 10:00:00+00",)]


def test_a_subscriptions_zone_comes_before_the_tables(shared_cluster: Cluster, broker: Broker) -> None:
    topic = Topic(shared_cluster[0], broker, partitions=1, options=", zone = 'Europe/Berlin'")
    broker.produce(topic.table, 0, ['{"meter": 1, "ts": "2025-07-01 12:00:00"}'])
    topic.subscribe(", zone = 'Asia/Tokyo'")
    eventually(lambda: topic.node.sql(f"SELECT ts::text FROM {topic.table}") == [("2025-07-01 03:00:00+00",)])


def test_a_topics_name_is_not_cut_short(shared_cluster: Cluster, broker: Broker) -> None:
    meters = Meters(shared_cluster[0], view=False)
    names = ["t" * 63, "t" * 248 + "a", "t" * 248 + "b"]
    for meter, name in enumerate(names):
        broker.create_topic(name, 1)
        broker.produce(name, 0, [json.dumps(reading(meter, 0))])

    def subscribe_to(publication: str, options: str = "") -> None:
        meters.node.sql(f"""CREATE SUBSCRIPTION {meters.table} CONNECTION 'bootstrap.servers={broker.address}'
                            PUBLICATION {publication} WITH (table = '{meters.table}' {options})""")

    for publication in names[1], f'"{names[0]}.v2"':
        with pytest.raises(psycopg.errors.NameTooLong, match="topic = "):
            subscribe_to(publication)
    for meter, name in enumerate(names):
        subscribe_to(name) if meter == 0 else subscribe_to("any_name", f", topic = '{name}'")
        eventually(lambda: meters.node.sql(f"SELECT 1 FROM {meters.table} WHERE meter = {meter}"))
        meters.node.sql(f"DROP SUBSCRIPTION {meters.table}")
    assert len(meters.node.sql(f"SELECT feed FROM millrace.feeds WHERE table_name = '{meters.table}'")) == 3

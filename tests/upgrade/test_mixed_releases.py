"""Kafka subscriptions and new features, while some nodes run the previous release or may go back to it."""

import json
import time
from collections.abc import Callable, Iterator
from contextlib import closing

import pytest

from harness.changing_broker import ChangingBroker
from harness.cluster import PROGRAM, Cluster, eventually
from harness.erasure import previous_release
from harness.meters import at
from harness.parquet import MEDIA_TYPE
from harness.postgres import ask
from harness.programs import PREVIOUS
from harness.topics import ChangingTopic


@pytest.fixture
def broker() -> Iterator[ChangingBroker]:
    with closing(ChangingBroker()) as made:
        yield made


@pytest.mark.slow
def test_a_subscription_saves_each_message_once_on_the_way_there_and_back(
        make_cluster: Callable[..., Cluster], broker: ChangingBroker) -> None:
    cluster = previous_release(make_cluster())
    topic = ChangingTopic(cluster[0], broker)
    topic.node.sql(f"ALTER TABLE {topic.table} SET (zone = 'Asia/Dubai', allowed_lateness = 'forever')")
    topic.make([], [], [])
    topic.subscribe("earliest", readers=3)
    logs = broker.topics[topic.table]

    def produce_and_check() -> None:
        """Each message has a meter of its own and the same local time."""
        for log in logs:
            first = sum(map(len, logs))
            log += [json.dumps({"meter": first + n, "ts": at(0).removesuffix("Z")}) for n in range(5)]
        eventually(lambda: topic.count() >= sum(map(len, logs)))
        stored = topic.node.sql(f"SELECT count(*), count(DISTINCT ts) FROM {topic.table}")
        assert (stored, topic.aside()) == ([(sum(map(len, logs)), 1)], [])

    steps = [(0, PROGRAM), (1, PROGRAM), (2, PROGRAM), (0, PREVIOUS), (1, PREVIOUS), (2, PREVIOUS),
             (0, PROGRAM), (1, PROGRAM), (2, PROGRAM)]
    for number, program in steps:
        topic.node = cluster[number]
        topic.node.program = program
        topic.node.restart()
        cluster.await_health()
        produce_and_check()
        topic.disable()
        topic.alter("ENABLE", "REFRESH PUBLICATION")
        produce_and_check()
    cluster.run("upgrade", "--finalize", "--yes")
    produce_and_check()
    topic.alter("SET (zone = 'Asia/Muscat')", "REFRESH PUBLICATION")
    produce_and_check()


def test_each_new_feature_is_refused_until_the_upgrade_is_finalized(make_cluster: Callable[..., Cluster],
                                                                    broker: ChangingBroker) -> None:
    cluster = previous_release(make_cluster())
    node = cluster[0]
    node.sql("CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts)")
    node.sql("CREATE TABLE d (id int, since timestamptz, PRIMARY KEY (id, since)) WITH (valid_from = since)")
    node.sql("""CREATE MATERIALIZED VIEW v AS
                SELECT window_end, count(*) FROM TUMBLE(t, ts, '1 hour') GROUP BY 1""")
    broker.topics["t"] = [[]]
    kafka = f"'bootstrap.servers={broker.address}'"
    statements = [
        f"CALL confirm_time(to_timestamp({time.time()}))",
        "CREATE TEMP TABLE own (n int)",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY p ON v USING (true)",
        "ALTER SYSTEM SET oidc.audience = 'millrace'",
        "CREATE USER op IN ROLE oidc_login",
        "GRANT oidc_login TO CURRENT_USER",
        "CREATE USER ann PASSWORD 'ann' BYPASSRLS",
        "ALTER ROLE CURRENT_USER SET millrace.max_queries = 1",
        "SELECT pg_has_role('ann', 'member')",
        "CREATE TABLE tariffs (starts time)",
        "ALTER TABLE t ADD COLUMN frame bytea",
        "SELECT ts::time FROM t",
        "CREATE VIEW now AS SELECT localtime",
        "CREATE TABLE made AS SELECT make_time(1, 2, 3)",
        "SELECT max(convert_to(id::text, 'UTF8')) FROM t",
        "PREPARE hex AS SELECT encode($1, 'hex') FROM t",
        "CREATE VIEW costs AS TABLE millrace.query_log",
        "CALL redate_erasures('t', now())",
        f"CREATE PUBLICATION l FOR TABLE t WITH (connector = 'parquet', location = '{cluster.directory}/l')",
        """CALL erase('d', '{"id": 1}')""",
        "SELECT 1 FROM t JOIN AS_OF(d, t.ts, closed => 'right') d USING (id)",
        "SELECT 1 FROM t JOIN PREVIOUS(t, t.ts, within => '1 hour') p USING (id)",
        """CREATE MATERIALIZED VIEW pairs AS SELECT window_end, count(p.ts)
           FROM TUMBLE(t, ts, '1 hour') t JOIN PREVIOUS(t, t.ts, '1 hour') p USING (id) GROUP BY 1""",
        f"""CREATE SUBSCRIPTION s CONNECTION {kafka} PUBLICATION t
            WITH (table = 't', repeated_hour = 'first')""",
        f"""CREATE PUBLICATION p FOR TABLE v
            WITH (connector = 'kafka', connection = {kafka}, topic = 't', mode = 'append')"""]
    for each in cluster.nodes:
        each.program = None
        each.restart()
        cluster.await_health()
        with node.connect() as session:
            assert [ask(session, statement).error for statement in statements] == ["0A000"] * len(statements)
    export = "COPY (SELECT 1 AS id, timestamptz '2026-01-01Z' AS ts) TO STDOUT (FORMAT parquet)"
    file = cluster.directory / "t.parquet"
    file.write_bytes(b"PAR1\x15")
    for reply in (node.http("/v1/sql", export), node.http("/v1/tables/t/records", file.read_bytes()),
                  node.http("/v1/sql", "SELECT 1", {"Accept": MEDIA_TYPE})):
        assert reply.json()["error"]["code"] == "0A000"
    assert "--finalize" in cluster.run("feed", "t", file, check=False).stderr
    cluster.run("upgrade", "--finalize", "--yes")
    eventually(lambda: node.http("/v1/sql", export).status == 200)
    file.write_bytes(node.http("/v1/sql", export).body)
    eventually(lambda: "1 saved" in cluster.run("feed", "t", file, check=False).stdout)
    with node.connect() as session:
        eventually(lambda: not ask(session, statements[0]).error)
        assert "0A000" not in [ask(session, statement).error for statement in statements]

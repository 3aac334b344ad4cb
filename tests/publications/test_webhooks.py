"""Publications to webhooks, and what all publications have in common."""

import base64
import hmac
import threading
from collections.abc import Callable, Iterator
from contextlib import closing
from datetime import datetime, timezone
from pathlib import Path

import psycopg
import pytest

from harness.broker import Broker
from harness.cluster import Cluster, eventually
from harness.memory import within_memory
from harness.meters import START, at, reading
from harness.published import Alarms, copy_at
from harness.receiver import Post, Receiver


@pytest.fixture
def receiver() -> Iterator[Receiver]:
    with closing(Receiver()) as made:
        yield made


def to(receiver: Receiver) -> str:
    return f"connector = 'webhook', url = '{receiver.url}/hook'"


def is_signed(post: Post, key: bytes) -> bool:
    signed = f"{post.headers['webhook-id']}.{post.headers['webhook-timestamp']}.".encode() + post.body
    signature = base64.b64encode(hmac.digest(key, signed, "sha256")).decode()
    return post.headers["webhook-signature"] == f"v1,{signature}"


def test_signed_batches_begin_with_the_next_final(shared_cluster: Cluster, receiver: Receiver) -> None:
    alarms = Alarms(shared_cluster[0])
    alarms.close_window(10, {1: 10})
    eventually(lambda: alarms.watermark() == at(10))
    alarms.publish(f"{to(receiver)}, secret = 'first'")
    alarms.close_window(20, {1: 10, 2: 1})
    post = eventually(lambda: receiver.posts)[0]
    assert is_signed(post, b"first") and post.headers["idempotency-key"] == post.headers["webhook-id"]
    bounds: dict[str, object] = {"window_start": at(10), "window_end": at(20)}
    assert post.json()["messages"] == [{
        "type": "window", "view": alarms.view, "status": "final", "restatement": 0, "missing_feeds": [],
        **bounds, "whole": True, "rows": [bounds | {"meter": 1, "kw": 10}], "removed": [], "more": False}]

    alarms.alter(f"secret = 'whsec_{base64.b64encode(b'second').decode()}', enabled = false")
    eventually(lambda: alarms.status("state") == "disabled")
    alarms.alter("enabled")
    alarms.save(reading(1, 1, 1), reading(1, 11, -1), reading(2, 11, 10))
    eventually(lambda: copy_at(receiver) == {(at(20), 2): 11})
    assert is_signed(receiver.posts[-1], b"second")

    alarms.close_window(30, dict.fromkeys(range(20_000), 10))
    eventually(lambda: len(copy_at(receiver)) == 20_001)
    assert max(len(post.body) for post in receiver.posts) < 300_000
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")


def test_a_refused_batch_is_sent_again_and_holds_up_no_other(shared_cluster: Cluster,
                                                             receiver: Receiver) -> None:
    receiver.answer = lambda _: 307
    alarms = Alarms(shared_cluster[0])
    alarms.publish(f"{to(receiver)}, from = '{at(0)}'")
    with closing(Receiver()) as other:
        alarms.node.sql(f"CREATE PUBLICATION other FOR TABLE {alarms.view} WITH ({to(other)})")
        alarms.close_window(10, {1: 10})
        eventually(lambda: len(receiver.posts) >= 3)
        alarms.close_window(70, {1: 10})
        eventually(lambda: len(copy_at(other)) == 2)
    assert len({(post.path, post.headers["idempotency-key"], post.body) for post in receiver.posts}) == 1
    eventually(lambda: alarms.status("state = 'failing' AND error LIKE '%307%' AND lag = '1 minute'"))
    eventually(lambda: f"{alarms.table} is failing, 60 s behind: the" in shared_cluster.run("status").stdout)
    for name, value in ("millrace_publications_failing", 1), ("millrace_publication_lag_seconds", 60):
        eventually(lambda: sum(node.metric(name) for node in shared_cluster.nodes) == value)

    receiver.answer = lambda _: 204
    eventually(lambda: len(copy_at(receiver)) == 2 and alarms.status("state") == "running")
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}, other")


@pytest.mark.parametrize("is_emptied", [False, True])
def test_the_batch_in_flight_is_settled_after_a_failover(cluster: Cluster, receiver: Receiver,
                                                         is_emptied: bool) -> None:
    released = threading.Event()
    receiver.answer = lambda _: 200 if released.wait() else 500
    alarms = Alarms(cluster[0])
    alarms.publish(to(receiver))
    alarms.close_window(10, {1: 10})
    first = eventually(lambda: receiver.posts)[0]
    if is_emptied:
        alarms.save(reading(1, 1, -1))
        alarms.node.sql(f"CALL restate('{alarms.table}', '{at(0)}', '{at(10)}')")
    alarms.close_window(20, {2: 10})
    alarms.leave_sender(cluster).kill()
    released.set()
    eventually(lambda: (at(20), 2) in copy_at(receiver) and copy_at(receiver) == alarms.rows())
    if not is_emptied:
        keys = [post.headers["idempotency-key"] for post in receiver.posts if b'"meter":1' in post.body]
        assert len(keys) > 1 and set(keys) == {first.headers["idempotency-key"]}


@pytest.mark.slow
@pytest.mark.parametrize("unsent", ["final", "change"])
def test_it_holds_retention_up_to_its_limit_and_then_stops(shared_cluster: Cluster, receiver: Receiver,
                                                           unsent: str) -> None:
    alarms = Alarms(shared_cluster[0])
    alarms.publish(f"{to(receiver)}, hold_retention = '2 hours'")
    alarms.close_window(-60, {1: 10})
    alarms.close_window(10, {1: 10})
    if unsent == "change":
        alarms.close_window(3000, {1: 10})
    eventually(lambda: alarms.status(f"sent_through = '{at(10 if unsent == 'final' else 3000)}'"))
    receiver.answer = lambda _: 503
    alarms.save(reading(1, 15, 10), reading(1, 2995, 10), feed="f", progress=at(3000))
    eventually(lambda: alarms.status("state") == "failing")
    retention = (datetime.now(timezone.utc) - START).seconds - 300
    alarms.node.sql(f"ALTER TABLE {alarms.table} SET (retention = '{retention} seconds')")
    eventually(lambda: f"{alarms.table}, which is behind" in shared_cluster.run("status").stdout, 120)
    # Once the oldest record has gone, retention has run as far as the hold lets it.
    eventually(lambda: not alarms.node.sql(f"SELECT 1 FROM {alarms.table} WHERE ts < '{at(0)}'"))
    assert alarms.node.sql(f"SELECT count(*) FROM {alarms.table} WHERE ts >= '{at(10)}'") == [(2,)]

    alarms.alter("hold_retention = '1 minute', enabled = false")
    eventually(lambda: alarms.count() == 1)
    receiver.answer = lambda _: 200
    alarms.alter("enabled = true")
    eventually(lambda: alarms.status("state = 'stopped' AND error LIKE 'retention has removed%'"))
    alarms.alter(f"from = '{at(2000)}'")
    alarms.close_window(3010, {1: 10})
    eventually(lambda: {(at(3000), 1), (at(3010), 1)} <= copy_at(receiver).keys())
    eventually(lambda: alarms.status("state") == "running")
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")


def test_wrong_statements_are_refused(shared_cluster: Cluster, receiver: Receiver) -> None:
    alarms = Alarms(shared_cluster[0])
    node, view, hook = alarms.node, alarms.view, to(receiver)
    keyless = f"SELECT sum(kw) AS kw FROM TUMBLE({alarms.table}, ts, '1 minute') GROUP BY window_end"
    node.sql(f"CREATE MATERIALIZED VIEW keyless AS {keyless}, meter")
    node.sql(f"""BEGIN; CREATE MATERIALIZED VIEW total AS {keyless};
                 CREATE PUBLICATION taken FOR TABLE total WITH ({hook});
                 ALTER PUBLICATION taken SET (from = '{at(0)}'); COMMIT""")
    create = f"CREATE PUBLICATION p FOR TABLE {view} WITH"
    kafka = "connector = 'kafka', connection = 'bootstrap.servers=127.0.0.1:1"
    for statement, complaint in {
        f"CREATE PUBLICATION p FOR ALL TABLES WITH ({hook})": "one materialized view",
        f"CREATE PUBLICATION p FOR TABLE {view} (meter) WITH ({hook})": "no list of columns",
        f"CREATE PUBLICATION p FOR TABLE {alarms.table} WITH ({hook})": "only a materialized view",
        f"CREATE PUBLICATION p FOR TABLE keyless WITH ({hook})": "must show every key",
        f"CREATE OR REPLACE MATERIALIZED VIEW total AS {keyless}, meter": "must show every key",
        f"CREATE PUBLICATION taken FOR TABLE {view} WITH ({hook})": "already exists",
        f"{create} (connector = 'mail')": "needs WITH",
        f"{create} (connector = 'webhook')": "needs the option url",
        f"{create} (connector = 'webhook', url = 'file:///hushed')": "http or https",
        f"{create} ({hook}, secret = 'whsec_hushed!')": "base64",
        f"{create} ({hook}, secret 'hushed')": "syntax error",
        f"{create} ({hook}, topic = 't')": "unrecognized option",
        f"{create} ({hook}, from = '2027-01-01')": "offset or a zone",
        f"{create} ({kafka}')": "needs the option topic",
        f"{create} ({kafka}', topic = 'a b')": "cannot name a topic",
        f"{create} ({kafka} plugin.library.paths=hushed', topic = 't')": "item 2",
        "ALTER PUBLICATION taken SET (connector = 'kafka')": "cannot be changed",
        "ALTER PUBLICATION taken SET (from = '-infinity')": "cannot go back",
        f"ALTER PUBLICATION taken ADD TABLE {view}": "not supported",
        "ALTER PUBLICATION p SET (enabled)": "does not exist",
        "DROP PUBLICATION taken, p": "does not exist",
        "DROP MATERIALIZED VIEW total": "taken depends on it",
    }.items():
        with pytest.raises(psycopg.Error, match=complaint) as refusal:
            node.sql(statement)
        assert "hushed" not in str(refusal.value)
    node.sql("DROP PUBLICATION IF EXISTS p")
    node.sql(f"DROP TABLE {alarms.table} CASCADE")
    assert node.sql("SELECT 1 FROM millrace.publications WHERE publication = 'taken'") == []


def test_secrets_stay_hidden_and_a_restore_sends_nothing(make_cluster: Callable[..., Cluster],
                                                         receiver: Receiver, tmp_path: Path) -> None:
    (tmp_path / "secret").write_text("5e" * 32)
    (tmp_path / "password").write_text("adm1n")
    login = ["--secret-file", tmp_path / "secret"]
    cluster = make_cluster(arguments=login)
    cluster.form(*login, "--admin-password-file", tmp_path / "password")
    node = cluster[0]
    node.dsn += " user=admin password=adm1n"
    alarms = Alarms(node)
    receiver.answer = lambda _: 401
    url = receiver.url.replace("//", "//ann:hushed@") + "/hushed?hushed"
    alarms.publish(f"connector = 'webhook', url = '{url}', secret = 'hushed'")
    with closing(Broker()) as broker:  # The mock knows no SASL.
        node.sql(f"""CREATE PUBLICATION to_kafka FOR TABLE {alarms.view} WITH (
                       connector = 'kafka', topic = 't',
                       connection = 'bootstrap.servers={broker.address} security.protocol=sasl_plaintext
                                     sasl.username=ann sasl.password=hushed')""")
        node.sql(f"INSERT INTO {alarms.table} VALUES (1, '{at(5)}', 10)")
        node.sql(f"CALL seal('{alarms.table}', '{at(10)}')")
        eventually(lambda: node.sql("SELECT DISTINCT state FROM millrace.publications") == [("failing",)])
    post = eventually(lambda: receiver.posts)[0]
    assert is_signed(post, b"hushed") and post.headers["authorization"] == "Basic YW5uOmh1c2hlZA=="
    assert "hushed" not in str(node.sql("TABLE millrace.publications")) + cluster.run("status", *login).stdout

    node.sql("CREATE USER ann PASSWORD 'hers'; GRANT read, write TO ann")
    assert node.sql("TABLE millrace.publications", user="ann", password="hers") == []
    for statement in (f"CREATE PUBLICATION p FOR TABLE {alarms.view} WITH ({to(receiver)})",
                      "ALTER PUBLICATION to_kafka SET (topic = 'hers')", "DROP PUBLICATION to_kafka"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            node.sql(statement, user="ann", password="hers")

    cluster.run("backup", tmp_path / "backup", *login)
    node.sql(f"DROP TABLE {alarms.table} CASCADE")
    assert "to_kafka is not restored" in cluster.run("restore", tmp_path / "backup", *login).stdout
    assert node.sql("TABLE millrace.publications") == []
    for each in cluster.nodes:
        each.kill()
    for file in [*cluster.directory.rglob("*"), *(tmp_path / "backup").rglob("*")]:
        assert file.is_dir() or b"hushed" not in file.read_bytes(), file


def test_a_change_that_spans_years_of_empty_windows(cluster: Cluster, receiver: Receiver) -> None:
    for statement in (
        """CREATE TABLE readings (meter int, ts timestamptz, PRIMARY KEY (meter, ts))
           WITH (event_time = 'ts', partitions = 1, lateness = '1000 days')""",
        "CREATE TABLE price (since timestamptz PRIMARY KEY, cents int) WITH (valid_from = 'since')",
        "INSERT INTO price VALUES ('1990-01-01Z', 10)",
        "INSERT INTO readings VALUES (1, '2021-01-01Z'), (1, '2025-01-01Z'), (1, '2026-01-01Z')",
        """CREATE MATERIALIZED VIEW cost AS SELECT window_start, sum(cents) AS cents
           FROM TUMBLE(readings, ts, '1 second') CROSS JOIN AS_OF(price, ts) GROUP BY 1""",
        f"CREATE PUBLICATION costs FOR TABLE cost WITH ({to(receiver)}, secret = 'first')",
        "CALL seal('readings', '2025-01-02Z')",
    ):
        cluster[0].sql(statement)

    def has_come(of_year: int, cents: int) -> bool:
        row = {"window_start": f"{of_year}-01-01T00:00:00Z", "cents": cents}
        return any(row in sent.get("rows", [])
                   for post in receiver.posts[:] for sent in post.json()["messages"])

    eventually(lambda: has_come(2025, 10))
    cluster[0].sql("UPDATE price SET cents = 20")
    within_memory(cluster.nodes, lambda: eventually(lambda: has_come(2021, 20)))
    within_memory(cluster.nodes, lambda: cluster[0].sql("CALL seal('readings', '2026-01-02Z')"))
    within_memory(cluster.nodes, lambda: eventually(lambda: has_come(2025, 20) and has_come(2026, 20)))


def test_a_deletion_that_spans_years(shared_cluster: Cluster, receiver: Receiver) -> None:
    Alarms(shared_cluster[0]).delete_across_years(to(receiver), lambda: copy_at(receiver))


def test_a_long_answer_counts_by_its_status(shared_cluster: Cluster, receiver: Receiver) -> None:
    alarms, receiver.body = Alarms(shared_cluster[0]), bytes(2 << 20)
    alarms.publish(to(receiver))
    for end in 10, 20:
        alarms.close_window(end, {1: 10})
        eventually(lambda: (at(end), 1) in copy_at(receiver))
    alarms.node.sql(f"DROP PUBLICATION {alarms.table}")

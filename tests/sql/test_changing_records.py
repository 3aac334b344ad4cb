"""UPDATE, DELETE and ON CONFLICT on stream tables."""

from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random
from threading import Event

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.meters import Meters, StrictMeters, at, next_with, reading, subscribe
from harness.postgres import ask, running_postgres

COLUMNS = "id int, ts timestamptz, kw int, grp text, PRIMARY KEY (id, ts)"
AGGREGATES = "count(*), sum(kw), min(kw), max(kw), count(DISTINCT kw) AS kinds"
SAVES_LATE = ", allowed_lateness = 'forever'"


def random_statement(rng: Random) -> str:
    def time() -> str:
        return f"'{at(rng.randrange(60))}'"

    def value() -> str:
        return rng.choice(["NULL", *map(str, range(-3, 9))])

    condition = rng.choice([
        f"id = {rng.randrange(6)} AND ts >= {time()}", f"kw = {value()}", f"ts BETWEEN {time()} AND {time()}",
        f"grp = '{rng.choice('abc')}' AND id % 2 = 0", "kw = (SELECT max(kw) FROM r)",
        "EXISTS (SELECT FROM r o WHERE o.ts = r.ts AND o.id = r.id + 1)"])
    rows = ", ".join(f"({rng.randrange(6)}, {time()}, {value()}, '{rng.choice('abc')}')"
                     for _ in range(rng.choice([1, 3, 12, 25])))
    merged = rng.choice(["excluded.kw", "r.kw + excluded.kw", "r.kw / excluded.kw"])
    return rng.choice([
        f"INSERT INTO r VALUES {rows} ON CONFLICT DO NOTHING",
        f"INSERT INTO r VALUES {rows} ON CONFLICT (id, ts) DO UPDATE SET kw = {merged}",
        f"INSERT INTO r VALUES {rows} ON CONFLICT (id, ts) DO UPDATE SET grp = excluded.grp WHERE r.kw > 2",
        f"INSERT INTO r SELECT (id + 1) % 6, ts, kw, grp FROM r WHERE {condition} "
        f"ON CONFLICT (id, ts) DO UPDATE SET kw = {merged}",
        f"UPDATE r SET kw = {rng.choice([value(), 'kw + 1', '-kw', '8 / kw'])} WHERE {condition}",
        f"UPDATE r SET grp = '{rng.choice('abcd')}' WHERE {condition}",
        "UPDATE r SET kw = o.kw FROM r o WHERE o.ts = r.ts AND o.id = r.id + 1",
        f"DELETE FROM r WHERE {condition}"])


@pytest.mark.parametrize("seed", range(2))
def test_random_changes_leave_what_they_leave_in_postgres(cluster: Cluster, seed: int) -> None:
    rng = Random(seed)
    tags: Counter[str] = Counter()
    with running_postgres() as server, psycopg.connect(server, autocommit=True) as theirs, \
            cluster[0].connect() as ours:
        theirs.execute(f"CREATE TABLE r ({COLUMNS})")
        theirs.execute(f"""CREATE VIEW v AS
                           SELECT date_bin('10 s', ts, '{at(0)}') + n * interval '10 s' AS window_end,
                                  grp, {AGGREGATES} FROM r, generate_series(1, 2) n GROUP BY 1, 2""")
        ours.execute(f"CREATE TABLE r ({COLUMNS}) WITH (event_time = 'ts', partitions = 3)")
        ours.execute(f"""CREATE MATERIALIZED VIEW v AS SELECT window_end, grp, {AGGREGATES}
                         FROM HOP(r, ts, '10 seconds', '20 seconds') GROUP BY 1, 2""")
        ours.execute(f"CALL seal('r', '{at(80)}')")
        reads = ["TABLE r ORDER BY 1, 2", f"""SELECT window_end, grp, count, sum, min, max, kinds FROM v
                                              WHERE window_end > '{at(0)}' ORDER BY 1, 2"""]
        for step in range(150):
            statement = random_statement(rng)
            expected, actual = ask(theirs, statement), ask(ours, statement)
            outcomes = {answer.error or answer.message for answer in (expected, actual)}
            assert len(outcomes) == 1 or outcomes == {"21000", "22012"}, statement  # Either may come first.
            tags[expected.error or statement[:6]] += not expected.message.endswith(" 0")
            for read in reads[:1 + (step % 5 == 0)]:
                assert ask(ours, read).rows == ask(theirs, read).rows, statement
    assert all(tags[kind] >= 3 for kind in ("INSERT", "UPDATE", "DELETE", "21000")), tags


def increments(meters: Meters) -> list[str]:
    return [f"UPDATE {meters.table} SET kw = kw + 1",
            f"""INSERT INTO {meters.table} AS r SELECT i, '{at(1)}', 1 FROM generate_series(0, 7) i
                ON CONFLICT (meter, ts) DO UPDATE SET kw = r.kw + 1"""]


def test_no_increment_is_lost_among_concurrent_ones(cluster: Cluster) -> None:
    meters = Meters(cluster[0], SAVES_LATE)

    def add(worker: int) -> None:
        with cluster[worker % 3].connect() as connection:
            for statement in reversed(increments(meters) * 10):
                assert connection.execute(statement).rowcount == 8

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add, range(4)))
    assert cluster[0].sql(f"SELECT kw, count(*) FROM {meters.table} GROUP BY 1") == [(80, 8)]


def test_an_error_that_invites_a_retry_has_changed_nothing(cluster: Cluster) -> None:
    meters = Meters(cluster[0], SAVES_LATE, partitions=6)
    meters.save(*(reading(meter, 1, 0) for meter in range(8)))
    outcomes: Counter[str | None] = Counter()
    enough = Event()

    def add() -> None:
        with cluster[0].connect() as connection:
            while not enough.is_set():
                outcomes.update(ask(connection, statement).error for statement in increments(meters))

    with ThreadPoolExecutor(1) as pool:
        adding = pool.submit(add)
        try:
            for node in cluster.nodes[1:] * 2:
                done = outcomes[None]
                eventually(lambda: outcomes[None] > done + 5)
                node.restart()
                cluster.await_health()
        finally:
            enough.set()
        adding.result()
    assert set(outcomes) <= {None, "40003", "57P03"}
    [(least, most)] = cluster[0].sql(f"SELECT min(kw), max(kw) FROM {meters.table}")
    assert outcomes[None] <= least <= most <= outcomes[None] + outcomes["40003"]


def test_a_text_whose_update_took_effect_invites_no_retry(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    near, wide = Meters(cluster[0], SAVES_LATE, partitions=1), StrictMeters(cluster[0], partitions=6)
    near.save(reading(1, 1, 1))
    held = cluster[0].sql(f"SELECT node FROM millrace.replicas WHERE table_name = '{near.table}'")
    others = [node for node in cluster.nodes if (node.address,) not in held]
    node = next(node for node in cluster.nodes if node not in others)
    for other in others:
        other.kill()
    text = f"UPDATE {near.table} SET kw = kw * 10; SELECT count(*) FROM {wide.table}"
    code = eventually(lambda: {node.http("/v1/sql", text).json()["error"]["code"]} - {"57P03"})
    assert code == {"40003"}
    assert node.sql(f"SELECT kw FROM {near.table}") == [(10,)]


def test_each_statement_needs_its_own_right(cluster: Cluster) -> None:
    meters = Meters(cluster[0], SAVES_LATE)
    admin, clerk = {"user": "root", "password": "one"}, {"user": "clerk", "password": "two"}
    cluster[0].sql("CREATE USER root PASSWORD 'one'")
    cluster[0].sql("CREATE USER clerk PASSWORD 'two'", **admin)
    cluster[0].sql(f"GRANT SELECT, INSERT ON {meters.table} TO clerk", **admin)
    cluster[0].sql(f"INSERT INTO {meters.table} VALUES (1, '{at(1)}') ON CONFLICT DO NOTHING", **clerk)
    for right, statements in [("UPDATE", increments(meters)), ("DELETE", [f"DELETE FROM {meters.table}"])]:
        for statement in statements:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                cluster[0].sql(statement, **clerk)
        cluster[0].sql(f"GRANT {right} ON {meters.table} TO clerk", **admin)
        for statement in statements:
            cluster[0].sql(statement, **clerk)
    assert cluster[0].sql(f"SELECT count(*) FROM {meters.table}", **admin) == [(0,)]


def test_a_driver_upserts_with_parameters(cluster: Cluster) -> None:
    meters = Meters(cluster[0], SAVES_LATE)
    upsert = f"""INSERT INTO {meters.table} AS r (meter, ts, kw) VALUES (%s, %s, %s)
                 ON CONFLICT (meter, ts) DO UPDATE SET kw = r.kw + excluded.kw, note = %s"""
    with cluster[0].connect() as connection, connection.cursor() as cursor:
        cursor.executemany(upsert, [(number % 2, at(1), number, f"n{number}") for number in range(6)])
        assert cursor.rowcount == 6
        cursor.execute(f"DELETE FROM {meters.table} WHERE meter = %s AND ts = %s", (0, at(1)))
    assert cluster[0].sql(f"SELECT meter, kw, note FROM {meters.table}") == [(1, 9, "n5")]


@pytest.mark.parametrize("statement", [
    "UPDATE {0} SET kw = kw + 1 WHERE meter > 0",
    "INSERT INTO {0} AS r SELECT -1 - meter, ts, 1 FROM {0} "
    "ON CONFLICT (meter, ts) DO UPDATE SET kw = r.kw + 1"],
    ids=["update", "upsert"])
def test_a_cancelled_statement_changes_nothing_after_its_error(cluster: Cluster, statement: str) -> None:
    table = Meters(cluster[0], SAVES_LATE, partitions=1).table
    cluster[0].sql(f"INSERT INTO {table} SELECT i, '{at(1)}', 0 FROM generate_series(0, 100000) i")
    cluster[0].sql(f"INSERT INTO {table} SELECT -1 - meter, ts, 0 FROM {table}")
    cluster[0].sql(f"DELETE FROM {table} WHERE meter < 0")  # Bringing a key back is the slowest insert.
    total = f"SELECT sum(kw) FROM {table}"
    with cluster[0].connect() as connection, ThreadPoolExecutor(1) as pool:
        updating = pool.submit(ask, connection, statement.format(table))
        while not updating.done() and cluster[0].sql(total) == [(0,)]:
            pass
        connection.cancel()
        assert updating.result().error in (None, "57014")
    changed = cluster[0].sql(total)
    cluster[0].sql(f"DELETE FROM {table} WHERE meter = 0")  # It queues behind what is on its way.
    assert cluster[0].sql(total) == changed
    replaced = cluster[0].sql(f"SELECT count(*) FROM {table}_aside WHERE aside_reason = 'replaced'")
    assert replaced == cluster[0].sql(f"{total} WHERE meter > 0")


@pytest.mark.parametrize("kind, old, new", [("numeric", "1.0", "1.00"), ("float8", "0", "-0"),
                                            ("interval", "1 day", "24 hours")])
def test_a_subscriber_hears_of_a_value_that_is_only_written_differently(
        shared_cluster: Cluster, kind: str, old: str, new: str) -> None:
    node, table = shared_cluster[0], f"respelled_{kind}"
    node.sql(f"CREATE TABLE {table} (id int, ts timestamptz, x {kind}, PRIMARY KEY (id, ts)) "
             "WITH (event_time = 'ts', partitions = 1)")
    node.sql(f"CREATE MATERIALIZED VIEW {table}_last AS "
             f"SELECT window_end, last(x) FROM TUMBLE({table}, ts, '10 seconds') GROUP BY 1")
    node.sql(f"INSERT INTO {table} VALUES (1, '{at(1)}', '{old}'), (1, '{at(11)}', NULL)")
    node.sql(f"CALL seal('{table}', '{at(20)}')")
    with subscribe(node, view=f"{table}_last", emit="final", since=at(0)) as messages:
        next_with(messages, window_end=at(20))
        node.sql(f"UPDATE {table} SET x = '{new}'")
        assert next_with(messages, status="restated")["window_end"] == at(10)


def test_a_record_that_a_view_keeps_past_its_retention_is_refused(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("CREATE TABLE kept (id int, ts timestamptz, kw int, PRIMARY KEY (id, ts)) "
             "WITH (event_time = 'ts', partitions = 1)")
    node.sql("CREATE MATERIALIZED VIEW kept_sum AS "
             "SELECT window_end, sum(kw) FROM HOP(kept, ts, '1 day', '7 days') GROUP BY 1")
    node.sql("INSERT INTO kept VALUES (1, now() - interval '2 hours', 1), (2, now(), 1)")
    node.sql("ALTER TABLE kept SET (retention = '1 hour')")
    for statement in "UPDATE kept SET kw = 2", "DELETE FROM kept":
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="retention"):
            node.sql(statement, options="-c statement_timeout=30s")
    assert node.sql("SELECT kw FROM kept") == [(1,), (1,)]

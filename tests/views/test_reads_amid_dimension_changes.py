"""Each window of a result joins one state of its dimensions."""

import itertools
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import unfinalized
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, at, reading, subscribe
from harness.postgres import ask


def join_homes_and_towns(cluster: Cluster) -> Meters:
    meters, node = Meters(cluster[0], view=False, partitions=3), cluster[0]
    for name, options in ("homes", f", colocate_with = '{meters.table}'"), ("towns", ""):
        node.sql(f"""CREATE TABLE {name} (id bigint, since timestamptz, parent bigint,
                     PRIMARY KEY (id, since)) WITH (valid_from = 'since'{options})""")
        node.sql(f"INSERT INTO {name} SELECT g, '2020-01-01Z', g FROM generate_series(0, 5) g")
    node.sql(f"""CREATE MATERIALIZED VIEW v WITH (revise_every = '1 second') AS
                 SELECT window_end, meter, t.parent, count(*), max(kw)
                 FROM HOP({meters.table}, ts, '10 seconds', '30 seconds') r
                 JOIN AS_OF(homes, r.ts) h ON h.id = meter JOIN AS_OF(towns, r.ts) t ON t.id = h.parent
                 GROUP BY 1, 2, 3""")
    return meters


def change(meters: Meters) -> None:
    draw = random.Random(1).randrange
    for step in range(60):
        meters.save(*(reading(meter, 2 * step) for meter in range(6)), progress=at(2 * step))
        for name in "homes", "homes", "homes" if step % 10 else "towns":
            meters.node.sql(f"UPDATE {name} SET parent = {draw(6)} WHERE id = {draw(6)}")
            time.sleep(0.02)


def test_a_meter_is_in_one_group_of_each_window(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    halved = []
    with ThreadPoolExecutor() as pool:
        changing = pool.submit(change, join_homes_and_towns(cluster))
        while not changing.done():
            halved += cluster[1].sql("SELECT window_end, meter FROM v GROUP BY 1, 2 HAVING count(*) > 1")
        changing.result()
    assert not halved


def test_a_meter_is_in_one_group_of_each_revision(cluster: Cluster) -> None:
    meters = join_homes_and_towns(cluster)
    with subscribe(meters.node, view="v", since=at(0)) as messages:
        change(meters)
        for message in messages:
            if message.get("status") == "provisional":
                assert len(message["rows"]) <= 6
            elif message.get("window_end") == at(110):
                break


@pytest.mark.parametrize("options", ["", "WITH (retention = '1 year')"], ids=["view", "rollup"])
def test_views_on_views_join_one_price_while_a_node_is_lost(cluster: Cluster, options: str) -> None:
    expect_one_price(cluster, options)


@pytest.mark.slow
@known_issue("before-finalizing: a window can join two versions of a dimension")
def test_they_join_one_price_before_finalizing(make_cluster: Callable[..., Cluster]) -> None:
    for _ in range(10):
        cluster = unfinalized(make_cluster())
        with where_it_shows(TwoPrices):
            expect_one_price(cluster, "")
        for node in cluster.nodes:
            node.kill()


class TwoPrices(AssertionError):
    pass


def expect_one_price(cluster: Cluster, options: str) -> None:
    """All meters have the same price, which keeps changing."""
    meters, node = Meters(cluster[0], view=False, partitions=12), cluster[0]
    node.sql("CREATE TABLE price (since timestamptz PRIMARY KEY, cents int) WITH (valid_from = 'since')")
    node.sql("INSERT INTO price VALUES ('2020-01-01Z', 0)")
    node.sql(f"""CREATE MATERIALIZED VIEW v {options} AS
                 SELECT window_start, meter, min(cents) AS low, max(cents) AS high
                 FROM TUMBLE({meters.table}, ts, '2 seconds') CROSS JOIN AS_OF(price, ts) GROUP BY 1, 2""")
    node.sql("""CREATE MATERIALIZED VIEW above AS SELECT window_start, min(low) AS low, max(high) AS high
                FROM TUMBLE(v, window_start, '20 seconds') GROUP BY 1""")
    has_ended = threading.Event()

    def change_price() -> None:
        for cents in itertools.count(1):
            if has_ended.wait(0.02):
                return
            assert ask(writer, f"UPDATE price SET cents = {cents}").error in (None, "57P03")

    def read(view: str) -> list[tuple[str, ...]]:
        answer = ask(reader, f"SELECT max(high) - min(low) FROM {view} GROUP BY window_start")
        assert answer.error in (None, "57P03")
        return answer.rows

    with node.connect() as writer, node.connect() as reader, ThreadPoolExecutor() as pool:
        changing = pool.submit(change_price)
        try:
            for step in range(30):
                meters.save(*(reading(meter, 2 * step) for meter in range(40)), progress=at(2 * step))
                if step == 20:
                    pool.submit(cluster[2].kill)
                for view in "above", "v":
                    if (spreads := set(eventually(partial(read, view)))) != {("0",)}:
                        raise TwoPrices(view, spreads)
        finally:
            has_ended.set()
        changing.result()


def test_all_channels_of_a_meter_join_one_price_in_a_saved_window(cluster: Cluster) -> None:
    """Corrections have the reader read the records of channel 1 again, and a price may change meanwhile."""
    node, meters = cluster[0], 100
    node.sql("""CREATE TABLE r (meter int, channel int, ts timestamptz, kw int,
                PRIMARY KEY (meter, channel, ts))
                PARTITION BY HASH (meter) WITH (event_time = 'ts', partitions = 1)""")
    node.sql("""CREATE TABLE price (meter int, since timestamptz, cents int, PRIMARY KEY (meter, since))
                WITH (valid_from = 'since', colocate_with = 'r')""")
    node.sql("INSERT INTO price SELECT g, '2020-01-01Z', 0 FROM generate_series(1, 400) g")
    node.sql(f"""INSERT INTO r SELECT g, c, '{at(1)}', 0
                 FROM generate_series(1, 400) g, generate_series(1, 3) c""")
    node.sql("""CREATE MATERIALIZED VIEW v WITH (retention = '1 year') AS
                SELECT window_start, meter, channel, max(kw) AS kw, max(cents) AS cents
                FROM TUMBLE(r, ts, '1 minute') JOIN AS_OF(price, ts) USING (meter) GROUP BY 1, 2, 3""")
    node.sql(f"CALL seal('r', '{at(3500)}')")
    eventually(lambda: sum(one.metric("millrace_window_finals_saved_total") for one in cluster.nodes))

    def change() -> None:
        with node.connect() as writer:
            for step in range(4 * meters):
                if step % 10 == 0:
                    writer.execute("UPDATE r SET kw = kw - 1 WHERE channel = 1 AND meter <= %s", [meters])
                writer.execute("UPDATE price SET cents = cents + 1 WHERE meter = %s", [step % meters + 1])

    with cluster[1].connect() as reader, ThreadPoolExecutor() as pool:
        changing = pool.submit(change)
        while not changing.done():
            answer = ask(reader, """SELECT meter FROM v WHERE meter > 0
                                    GROUP BY 1 HAVING min(cents) < max(cents)""")
            assert (answer.error, answer.rows) == (None, [])
        changing.result()

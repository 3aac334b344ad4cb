"""Each window of a result joins one state of its dimensions."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.meters import Meters, at, reading, subscribe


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

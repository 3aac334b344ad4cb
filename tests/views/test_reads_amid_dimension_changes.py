"""Each window of a read joins one state of its dimensions."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.known import known_issue, where_it_shows
from harness.meters import Meters, at, reading


@known_issue("joins-4: a read that races a dimension's change can have it in part of a window", repeats=False)
def test_a_meter_is_in_one_group_of_each_window(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters, node = Meters(cluster[0], view=False, partitions=3), cluster[0]
    for name, options in ("homes", f", colocate_with = '{meters.table}'"), ("towns", ""):
        node.sql(f"""CREATE TABLE {name} (id bigint, since timestamptz, parent bigint,
                     PRIMARY KEY (id, since)) WITH (valid_from = 'since'{options})""")
        node.sql(f"INSERT INTO {name} SELECT g, '2020-01-01Z', g FROM generate_series(0, 5) g")
    node.sql(f"""CREATE MATERIALIZED VIEW v AS SELECT window_end, meter, t.parent, count(*), max(kw)
                 FROM HOP({meters.table}, ts, '10 seconds', '30 seconds') r
                 JOIN AS_OF(homes, r.ts) h ON h.id = meter JOIN AS_OF(towns, r.ts) t ON t.id = h.parent
                 GROUP BY 1, 2, 3""")

    def change() -> None:
        draw = random.Random(1).randrange
        for step in range(60):
            meters.save(*(reading(meter, 2 * step) for meter in range(6)), progress=at(2 * step))
            for name in "homes", "homes", "homes" if step % 10 else "towns":
                node.sql(f"UPDATE {name} SET parent = {draw(6)} WHERE id = {draw(6)}")
                time.sleep(0.02)

    halved = []
    with ThreadPoolExecutor() as pool:
        changing = pool.submit(change)
        while not changing.done():
            halved += cluster[1].sql("SELECT window_end, meter FROM v GROUP BY 1, 2 HAVING count(*) > 1")
        changing.result()
    with where_it_shows():
        assert not halved

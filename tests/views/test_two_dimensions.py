"""Views that join different dimensions each wait for their own."""

from collections.abc import Callable
from contextlib import ExitStack

from harness.cluster import Cluster
from harness.meters import Meters, at, next_with, reading, subscribe

METERS = 20


def test_finals_of_several_shards_have_the_changes_of_each(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], view=False, partitions=6)
    names = "homes", "tariffs"
    for name in names:
        meters.node.sql(f"""CREATE TABLE {name} (meter int, since timestamptz, step int,
                            PRIMARY KEY (meter, since)) WITH (valid_from = 'since')""")
        meters.node.sql(f"""CREATE MATERIALIZED VIEW by_{name} AS SELECT window_end, step, count(*) AS n
                            FROM TUMBLE({meters.table}, ts, '10 seconds') r
                            JOIN AS_OF({name}, r.ts) d USING (meter) GROUP BY 1, 2""")
    with ExitStack() as stack:
        streams = [stack.enter_context(subscribe(meters.node, view=f"by_{name}", emit="final", since=at(0)))
                   for name in names]
        for step in range(20):
            start, end = at(10 * step), at(10 * step + 10)
            meters.save(*(reading(meter, 10 * step) for meter in range(METERS)), progress=start)
            for name in names:
                meters.node.sql(f"""INSERT INTO {name}
                                    SELECT m, '{start}', {step} FROM generate_series(0, {METERS - 1}) m""")
            meters.save(progress=end)
            for stream in streams:
                rows = next_with(stream, type="window", window_end=end)["rows"]
                assert {row["step"]: row["n"] for row in rows} == {step: METERS}

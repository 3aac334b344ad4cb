"""The top groups of each window, for a subscriber on a cluster that loses a node."""

import random
from collections.abc import Iterator
from typing import Any

from harness.cluster import Cluster
from harness.meters import Meters, at, next_with, reading, subscribe


def test_a_subscriber_has_the_top_that_the_query_gives_ad_hoc(make_cluster: Any) -> None:
    cluster: Cluster = make_cluster(6)
    cluster.form()
    meters = Meters(cluster[0], view=False, partitions=6)
    loads = f"""SELECT window_end, meter, sum(kw)::int AS kw FROM TUMBLE({meters.table}, ts, '10 seconds')
                GROUP BY 1, 2"""
    numbered = f"""SELECT meter, kw, row_number() OVER (PARTITION BY window_end ORDER BY kw DESC, meter) AS n,
                   window_end FROM ({loads}) AS loads"""
    for name, query in {"limited": f"{loads} ORDER BY kw DESC LIMIT 5",
                        "numbered": f"SELECT * FROM ({numbered}) AS ranks WHERE n <= 5"}.items():
        cluster[0].sql(f"CREATE MATERIALIZED VIEW {name} WITH (revise_every = '100 ms') AS {query}")

    def ad_hoc(end: str) -> list[tuple[Any, ...]]:
        return cluster[1].sql(f"""SELECT meter, kw FROM ({numbered}) AS ranks
                                  WHERE n <= 5 AND window_end = '{end}' ORDER BY n""")

    def revise_until(messages: Iterator[Any], rows: dict[int, int], wanted: list[tuple[Any, ...]]) -> None:
        while set(rows.items()) != set(wanted):
            revision = next_with(messages, type="window")
            for row in revision["removed"]:
                del rows[row["meter"]]
            rows.update((row["meter"], row["kw"]) for row in revision["rows"])
            assert len(rows) <= 5

    rng = random.Random(1)
    with (subscribe(cluster[1], view="limited", since=at(0)) as limited,
          subscribe(cluster[0], view="numbered", emit="final", since=at(0)) as numbers):
        for start in 0, 10:
            rows: dict[int, int] = {}
            for second in range(start, start + 3):
                if second == 11:
                    mergers = {merger for merger, in cluster[0].sql("SELECT merger FROM millrace.shards")}
                    max(cluster.nodes[2:], key=lambda node: node.address in mergers).kill()
                meters.save(*(reading(meter, second, rng.randrange(9)) for meter in range(200)),
                            progress=at(second))
                revise_until(limited, rows, ad_hoc(at(start + 10)))
            meters.save(progress=at(start + 10))

            expected = ad_hoc(at(start + 10))
            final = next_with(limited, status="final")["rows"]
            assert [(row["meter"], row["kw"]) for row in final] == expected
            final = next_with(numbers, status="final")["rows"]
            assert [(row["n"], (row["meter"], row["kw"])) for row in final] == list(enumerate(expected, 1))
    cluster.run("verify", "numbered")

"""An open window has an erased key's records from before the watermark."""

import pytest

from harness.cluster import Cluster
from harness.meters import Meters, at, next_with, reading, subscribe


@pytest.mark.parametrize("window", ["TUMBLE({table}, ts, '1 minute')",
                                    "HOP({table}, ts, '10 seconds', '30 seconds')"], ids=["tumble", "hop"])
def test_a_new_subscriber_gets_no_key_that_was_erased_behind_the_watermark(shared_cluster: Cluster,
                                                                           window: str) -> None:
    meters = Meters(shared_cluster[0], ", allowed_lateness = 'forever'", view=False)
    meters.node.sql(f"CREATE MATERIALIZED VIEW {meters.view} WITH (revise_every = '15 minutes') AS "
                    + meters.select(window))
    meters.save(reading(1, 3), reading(2, 3), feed="f", progress=at(12))
    meters.await_watermark(at(12))
    with subscribe(meters.node, view=meters.view) as earlier:
        next_with(earlier, status="provisional")
        meters.node.sql(f"""CALL erase('{meters.table}', '{{"meter": 1}}')""")
        with subscribe(meters.node, view=meters.view) as later:
            rows = next_with(later, status="provisional")["rows"]
    assert [row["meter"] for row in rows] == [2]

"""An open window has an erased key's records from before the watermark."""

from collections.abc import Callable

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


def test_a_revision_that_none_can_follow_is_withdrawn_after_an_erasure(
        make_cluster: Callable[..., Cluster]) -> None:
    """The window grows too large to be revised, so its subscriber would keep the erased key.

    That takes over a page of rows in each of its two shards, and more distinct text than a node can compare.
    """
    cluster = make_cluster(3, arguments=("--memory", "512MiB"))
    cluster.form()
    meters = Meters(cluster[0], view=False)
    meters.node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} WITH (revise_every = '1 second') AS
                        SELECT window_end, meter, repeat(max(note), 60) AS note
                        FROM TUMBLE({meters.table}, ts, '1 minute') GROUP BY 1, 2""")
    meters.save(reading(1, 3, note="a"), feed="f", progress=at(3))
    with subscribe(meters.node, view=meters.view) as messages:
        assert next_with(messages, status="provisional")["rows"][0]["meter"] == 1
        meters.node.sql(f"""INSERT INTO {meters.table} (meter, ts, note)
                            SELECT g, '{at(3)}', md5(g::text) FROM generate_series(2, 50000) g""")
        meters.node.sql(f"""CALL erase('{meters.table}', '{{"meter": 1}}')""")
        assert next_with(messages, status="incomplete")["rows"] == []

"""Leaders pin snapshots for late shards, for up to a minute. Those must not keep an erased key's files."""

import time
from collections.abc import Callable

import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, record, traces


@pytest.mark.slow
@pytest.mark.parametrize("statement", ["SELECT 1", "DROP MATERIALIZED VIEW $t_long",
                                       "DROP TABLE $t CASCADE"])
def test_a_needless_cut_keeps_no_file(make_cluster: Callable[..., Cluster], statement: str) -> None:
    cluster = make_cluster(4)
    cluster.form()
    customers = Customers(cluster[0], "partitions = 4")
    customers.view("short", "count(*) AS n", "meter", size="5 seconds")
    customers.view("long", "max(kw) AS n", "owner", size="1 minute")
    customers.send(record(number, step / 20) for number in range(1, 40) for step in range(1000))
    # So many that they go to files of their own.
    customers.sql(f"INSERT INTO $t SELECT 'x' || g, '{at(1)}', 'o', 1, 1 FROM generate_series(1, 400000) g")
    customers.seal(1200)
    for view in ("short", "long"):
        customers.sql(f"SELECT * FROM $t_{view}")
    customers.erase(8)
    customers.sql("VACUUM $t")  # The records are now in files.
    customers.send([record(2, 1201)])
    customers.seal(1205)  # The long view has no edge there.
    assert customers.sql(f"SELECT * FROM $t_short WHERE window_start = '{at(1200)}'")
    assert traces(1, cluster)

    customers.erase(1)
    customers.sql(statement)
    began = time.monotonic()
    customers.sql("VACUUM")
    eventually(lambda: not traces(1, cluster), 90)
    assert time.monotonic() - began < 45, "it takes a few seconds, unless it waits out the minute"

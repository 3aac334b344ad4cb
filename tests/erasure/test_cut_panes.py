"""Mergers drop the panes that count expired records, since no erasure could take a key out of those."""

import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, files_with, meter, record, traces
from harness.meters import next_with, subscribe


def with_sliding_view(cluster: Cluster) -> Customers:
    customers = Customers(cluster[0])
    customers.sql("""CREATE MATERIALIZED VIEW $t_v AS SELECT window_end, meter, sum(kw) AS kw
                     FROM HOP($t, ts, '1 minute', '6 minutes') GROUP BY 1, 2""")
    return customers


def send_minute(customers: Customers, minute: int) -> None:
    """Meter 0 reports only in the first ten."""
    customers.send(record(number, 60 * minute) for number in range(0 if minute < 10 else 1, 3))
    customers.seal(60 * minute + 60)


def expire_first_minutes(customers: Customers) -> None:
    [(age,)] = customers.sql(f"SELECT now() - timestamptz '{at(12 * 60)}'")
    customers.sql(f"ALTER TABLE $t SET (retention = '{age.total_seconds():.0f} seconds')")
    eventually(lambda: 0 not in customers.counts(), 120)


@pytest.mark.slow
def test_an_erasure_sends_no_rows_of_the_key_and_leaves_no_bytes(cluster: Cluster) -> None:
    customers = with_sliding_view(cluster)
    with subscribe(customers.node, view=f"{customers.table}_v", emit="changes", since=at(0)) as messages:
        for minute in range(30):
            send_minute(customers, minute)
            next_with(messages, type="window")
        # Followers and the files keep the history in which records keep changing.
        for kw in 2, 3:
            customers.sql(f"UPDATE $t SET kw = {kw}, version = {kw} WHERE meter = '{meter(2)}'")
            while next_with(messages, status="restated")["window_end"][14:16] != "30":
                continue
        pane_files = [node.data / "panes" for node in cluster.nodes]
        eventually(lambda: files_with(0, pane_files), 120)
        expire_first_minutes(customers)

        customers.erase(1)
        while True:
            message = next_with(messages, status="restated")
            assert meter(1) not in [row["meter"] for row in message["rows"]]
            if message["window_end"][14:16] == "30":
                break
    customers.sql("VACUUM $t")
    assert traces(1, cluster) == set()
    assert files_with(0, pane_files) == set()

"""A saved total whose records have all expired keeps an erased key's share."""

import pytest

from harness.cluster import Cluster
from harness.erasure import Customers, record
from harness.known import known_issue, where_it_shows


@pytest.mark.slow
@known_issue("totals-1: the last total whose records have all expired loses an erased key's share")
def test_so_does_the_last_that_retention_has_reached(cluster: Cluster) -> None:
    customers = Customers(cluster[0])
    customers.view("each", "sum(kw) AS kw", "meter", "retention = 'forever'", "1 minute")
    customers.sql("""CREATE MATERIALIZED VIEW $t_total WITH (retention = 'forever') AS SELECT window_start,
                     sum(kw) AS kw FROM TUMBLE($t_each, window_start, '10 minutes') GROUP BY 1""")
    customers.send(record(meter, seconds) for meter in (1, 2) for seconds in (0, 600))
    customers.expire_all()
    customers.await_saved("total", 1200)
    customers.erase(2)
    first, last = customers.sql("SELECT kw FROM $t_total ORDER BY window_start")
    assert first == (2,) and last in [(1,), (2,)]
    with where_it_shows():
        assert last == (2,)

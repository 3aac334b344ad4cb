"""A record that changes its group counts once in every read of a saved window."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster
from harness.erasure import KEPT, Customers, at, meter, record


@pytest.mark.parametrize("changed", ["$t", "$t_homes"], ids=["records", "dimension"])
def test_the_groups_add_up_while_records_move_between_them(shared_cluster: Cluster, changed: str) -> None:
    customers = Customers(shared_cluster[0], "partitions = 3")
    customers.dimension("homes")
    customers.send(({"meter": meter(number), "since": at(0), "owner": "first", "version": 1}
                    for number in range(20)), "_homes")
    customers.send(record(number, seconds, kw=number) for number in range(20) for seconds in (0, 120, 240))
    customers.sql(f"""CREATE MATERIALIZED VIEW $t_each WITH ({KEPT}) AS
                      SELECT window_start, {"r" if changed == "$t" else "h"}.owner, count(*) AS n, max(kw)
                      FROM TUMBLE($t, ts, '2 minutes') r JOIN AS_OF($t_homes, r.ts) h USING (meter)
                      GROUP BY 1, 2""")
    customers.stack("coarse", "each", "owner", KEPT)
    customers.sql("CALL seal('$t', now())")
    customers.await_saved("coarse", 360)

    def move() -> None:
        for step in range(100):
            customers.sql(f"""UPDATE {changed} SET owner = '{step}', version = version + 1
                              WHERE meter = '{meter(step % 3)}'""")

    with ThreadPoolExecutor() as pool:
        moving = pool.submit(move)
        for view, totals in itertools.cycle([("each", [(20,)] * 3), ("coarse", [(60,)])]):
            assert customers.sql(f"SELECT sum(n) FROM $t_{view} GROUP BY window_start") == totals
            if moving.done():
                break
        moving.result()

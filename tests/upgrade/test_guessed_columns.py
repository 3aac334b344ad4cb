"""A plain view of 0.5.0 does not name its release, and must not be taken for an earlier one's."""

from collections.abc import Callable

import pytest

from harness.cluster import Cluster
from harness.erasure import Customers, record, release_0_5_0, upgrade


@pytest.mark.parametrize("rest", [
    "NATURAL JOIN $t_aside", "WHERE EXISTS (SELECT 1 FROM $t_aside WHERE aside_cause = advice.aside_cause)",
    "WHERE aside_cause IN (SELECT aside_cause FROM $t_aside)"], ids=["natural", "exists", "in"])
def test_a_view_keeps_its_answer_through_an_upgrade(make_cluster: Callable[..., Cluster], rest: str) -> None:
    cluster = release_0_5_0(make_cluster())
    customers = Customers(cluster[0])
    customers.send([record(1, 0), record(2, 0) | {"kw": "much"}])
    customers.sql("CREATE TABLE advice (aside_cause text PRIMARY KEY, remedy text)")
    customers.sql("INSERT INTO advice SELECT aside_cause, 'needed' FROM $t_aside")
    customers.sql("INSERT INTO advice VALUES ('another', 'not needed')")
    customers.sql(f"CREATE VIEW remedies AS SELECT remedy FROM advice {rest}")
    assert customers.sql("TABLE remedies") == [("needed",)]
    upgrade(cluster)
    rows = customers.sql("TABLE remedies")
    assert rows == [("needed",)]


def test_nested_views_are_not_too_complex_after_an_upgrade(make_cluster: Callable[..., Cluster]) -> None:
    cluster = release_0_5_0(make_cluster())
    customers = Customers(cluster[0])
    customers.send([record(1, 0)])
    customers.sql("CREATE VIEW sound_0 AS SELECT kw FROM $t")
    for level in range(10):
        customers.sql(f"""CREATE VIEW sound_{level + 1} AS SELECT kw FROM sound_{level}
                          WHERE kw NOT IN (SELECT kw FROM $t_aside WHERE version = {level})""")
    upgrade(cluster)
    assert customers.sql("TABLE sound_10") == [(1,)]

"""Views that join a dimension come and go, and leave nothing behind in the panes of others."""

from collections.abc import Callable

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.erasure import release_0_5_0, upgrade
from harness.meters import at, next_with, subscribe

WINDOWS = "TUMBLE(r, ts, '1 minute') r"
PRICES = f"""CREATE MATERIALIZED VIEW prices AS SELECT window_end, r.id, max(price) AS n
             FROM {WINDOWS} LEFT JOIN AS_OF(tariff, r.ts) t ON t.id = r.id GROUP BY 1, 2"""
USAGE = f"CREATE MATERIALIZED VIEW usage AS SELECT window_end, id, sum(kwh) AS n FROM {WINDOWS} GROUP BY 1, 2"
TOTAL = f"CREATE MATERIALIZED VIEW total AS SELECT window_end, count(*) AS n FROM {WINDOWS} GROUP BY 1"
KINDS = {"small": "", "colocated": ", colocate_with = 'r'"}


def create(node: Node, kind: str, *views: str) -> None:
    node.sql("""CREATE TABLE r (id int, ts timestamptz, kwh int, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 3)""")
    node.sql(f"""CREATE TABLE tariff (id int, since timestamptz, price int, PRIMARY KEY (id, since))
                 WITH (valid_from = 'since' {KINDS[kind]})""")
    node.sql("INSERT INTO tariff SELECT g, '2000-01-01Z', 1 FROM generate_series(1, 10) g")
    for view in views:
        node.sql(view)


def close_minute(node: Node, minute: int) -> None:
    node.sql(f"INSERT INTO r SELECT g, '{at(60 * minute)}', 5 FROM generate_series(1, 10) g")
    node.sql(f"CALL seal('r', '{at(60 * minute + 60)}')")


def final(node: Node, view: str, minute: int) -> list[int]:
    """It gives up after about 20 messages of progress."""
    with subscribe(node, view=view, since=at(60 * minute)) as messages:
        told = next_with((next(messages) for _ in range(20)), window_end=at(60 * minute + 60))
        return [row["n"] for row in told["rows"]]


def finals_keep_up(node: Node, minute: int) -> bool:
    end = at(60 * minute + 60)
    return node.sql(f"SELECT DISTINCT final_through >= '{end}' FROM millrace.views") == [(True,)]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("drop", ["DROP MATERIALIZED VIEW prices", "DROP TABLE tariff CASCADE"])
def test_other_views_outlive_the_last_that_joins(cluster: Cluster, kind: str, drop: str) -> None:
    node = cluster[0]
    create(node, kind, TOTAL, USAGE, PRICES)
    for minute in range(3):
        close_minute(node, minute)
        eventually(lambda: finals_keep_up(node, minute), 20)
        if minute == 0:
            node.sql(drop)
    assert final(node, "usage", 2) == [5] * 10
    assert final(node, "total", 2) == [10]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("others", [[], [USAGE]], ids=["alone", "with_another"])
def test_a_view_that_is_made_again_joins_the_rows_of_now(cluster: Cluster, kind: str,
                                                         others: list[str]) -> None:
    node = cluster[0]
    create(node, kind, PRICES, *others)
    for minute in range(3):
        close_minute(node, minute)
        eventually(lambda: finals_keep_up(node, minute))
    node.sql("DROP MATERIALIZED VIEW prices")
    node.sql("UPDATE tariff SET price = 2")
    node.sql(PRICES)
    eventually(lambda: finals_keep_up(node, 2))
    assert [final(node, "prices", minute) for minute in range(3)] == [[2] * 10] * 3
    assert node.sql("SELECT DISTINCT n FROM prices") == [(2,)]


def test_an_upgrade_frees_the_views_that_a_drop_had_stopped(make_cluster: Callable[..., Cluster]) -> None:
    cluster = release_0_5_0(make_cluster())
    create(cluster[0], "small", TOTAL, USAGE, PRICES)
    close_minute(cluster[0], 0)
    eventually(lambda: finals_keep_up(cluster[0], 0))
    cluster[0].sql("DROP MATERIALIZED VIEW prices")
    close_minute(cluster[0], 1)
    upgrade(cluster)
    close_minute(cluster[0], 2)
    eventually(lambda: finals_keep_up(cluster[0], 2), 20)
    assert final(cluster[0], "usage", 1) == [5] * 10

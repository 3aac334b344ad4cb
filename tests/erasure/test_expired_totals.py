"""A total equals its query over its source, also once its records have expired. So an erasure lowers it."""

from collections.abc import Callable
from datetime import datetime, timezone
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, previous_release, record, upgrade
from harness.meters import next_with, subscribe
from harness.programs import PREVIOUS

FOREVER = "retention = 'forever'"


def with_expired_total(cluster: Cluster) -> Customers:
    """Its only window has 1 of meter 0, 2 of meter 1, 4 of meter 2 and 8 of meter 3."""
    customers = Customers(cluster[0])
    customers.view("each", "sum(kw) AS n", "meter", FOREVER, "1 minute")
    customers.stack("total", "each", options=FOREVER)
    customers.stack("upper", "total", options=FOREVER, size="12 minutes")
    customers.view("direct", "sum(kw) AS n", options=FOREVER)
    customers.send(record(number, 0, 2**number) for number in range(4))
    customers.expire_all()
    customers.await_saved("upper", 720)
    return customers


def totals(customers: Customers) -> list[int]:
    return [n for view in ("total", "upper", "direct") for (n,) in customers.sql(f"SELECT n FROM $t_{view}")]


@pytest.mark.slow
def test_an_erasure_lowers_it_and_says_so(shared_cluster: Cluster, tmp_path: Path) -> None:
    customers = with_expired_total(shared_cluster)
    table = customers.table
    shared_cluster.run("backup", tmp_path)
    with subscribe(customers.node, view=f"{table}_upper", emit="final", since=at(0)) as messages:
        final = next_with(messages, type="window")
        assert final["rows"][0]["n"] == 15
        lowered, unchanged = customers.erase(3)
        assert "lose" in lowered and lowered.endswith(f"in: {table}_total, {table}_upper")
        assert "stay" in unchanged and unchanged.endswith(f"in: {table}_direct")
        assert totals(customers) == [7, 7, 15]
        assert next_with(messages, status="restated", window_end=final["window_end"])["rows"][0]["n"] == 7
    assert customers.erase(9) == [unchanged]
    customers.sql("VACUUM $t")  # It waits until the totals are saved.
    assert totals(customers) == [7, 7, 15]

    customers.sql("DROP TABLE $t CASCADE")
    shared_cluster.run("restore", tmp_path, "--table", table)
    assert totals(customers) == [7, 7, 15]


@pytest.mark.slow
def test_it_stays_once_its_source_has_lost_the_windows(shared_cluster: Cluster) -> None:
    customers = with_expired_total(shared_cluster)
    customers.erase(3)
    customers.sql("ALTER MATERIALIZED VIEW $t_each SET (retention = '2 seconds')")
    eventually(lambda: not customers.sql("SELECT 1 FROM $t_each"), 120)
    assert totals(customers) == [7, 7, 15]
    [warning] = customers.erase(2)
    assert "stay" in warning and f"{customers.table}_total" in warning
    assert totals(customers) == [7, 7, 15]


@pytest.mark.slow
def test_it_is_named_if_the_total_under_it_is_lowered_only_in_part(shared_cluster: Cluster) -> None:
    customers = Customers(shared_cluster[0])
    table = customers.table
    customers.view("each", "sum(kw) AS n", "meter", FOREVER, "1 minute")
    customers.stack("total", "each", options=FOREVER)
    customers.stack("upper", "total", options=FOREVER, size="1 hour")
    customers.send([record(0, 0, 1), record(1, 0, 2), record(0, 3000, 4), record(1, 3000, 8)])
    customers.expire_all()
    customers.await_saved("upper", 3600)
    age = datetime.now(timezone.utc) - datetime.fromisoformat(at(120))
    customers.sql(f"ALTER MATERIALIZED VIEW $t_each SET (retention = '{age.total_seconds():.0f} seconds')")
    eventually(lambda: customers.counts("$t_each") == {0: 1, 1: 1}, 120)

    lowered, unchanged = customers.erase(1)
    assert customers.sql("SELECT n FROM $t_total ORDER BY window_start") == [(3,), (4,)]
    assert customers.sql("SELECT n FROM $t_upper") == [(7,)]
    assert lowered.endswith(f"in: {table}_total, {table}_upper")
    assert unchanged.endswith(f"in: {table}_total")


@pytest.mark.slow
def test_an_accepted_loss_does_not_change_it(cluster: Cluster) -> None:
    customers = with_expired_total(cluster)
    customers.erase(3)
    customers.sql("VACUUM $t")  # So the survivor has the erasure too.
    assert totals(customers) == [7, 7, 15]
    for node in cluster.nodes:
        node.kill()
    cluster[0].start()
    cluster.recover()
    assert totals(customers) == [7, 7, 15]


@pytest.mark.slow
def test_a_share_that_0_5_1_kept_goes_only_with_consent(make_cluster: Callable[..., Cluster],
                                                        tmp_path: Path) -> None:
    cluster = previous_release(make_cluster())
    customers = with_expired_total(cluster)
    table = customers.table
    customers.erase(3)
    customers.sql("VACUUM $t")  # An erasure that the totals' savers have yet to pass goes by the new rule.
    assert totals(customers) == [15, 15, 15]
    cluster.run("backup", tmp_path)
    for node in cluster.nodes:
        node.program = None
    cluster.restart()
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=f"saved totals of \"{table}_"):
        customers.erase(2)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="finalize"):
        customers.sql("ALTER MATERIALIZED VIEW $t_upper RESET (retention)")
    assert customers.counts("$t_each") == {0: 1, 1: 1, 2: 1}
    asked = cluster.run("upgrade", "--finalize", check=False)
    assert asked.returncode != 0 and f"{table}_total, {table}_upper" in asked.stdout + asked.stderr
    eventually(lambda: cluster.run("upgrade", "--finalize", "--yes", check=False).returncode == 0)
    assert totals(customers) == [15, 15, 15]
    eventually(lambda: customers.erase(2))
    assert totals(customers) == [3, 3, 15]

    customers.sql("DROP TABLE $t CASCADE")
    restored = cluster.run("restore", tmp_path)
    assert f"View {table}_total is computed from its source again" in restored.stdout + restored.stderr
    assert totals(customers) == [3, 3, 15]


@pytest.mark.slow
def test_subscribers_hear_when_a_share_that_0_5_1_restored_goes(make_cluster: Callable[..., Cluster],
                                                                tmp_path: Path) -> None:
    cluster = previous_release(make_cluster())
    customers = with_expired_total(cluster)
    customers.erase(3)
    cluster.program = PREVIOUS
    cluster.run("backup", tmp_path)
    customers.sql("DROP TABLE $t CASCADE")
    cluster.run("restore", tmp_path)
    upgrade(cluster)
    customers.sql("DROP MATERIALIZED VIEW $t_upper")
    with subscribe(customers.node, view=f"{customers.table}_total", emit="final", since=at(0)) as messages:
        final = next_with(messages, type="window")
        assert final["rows"][0]["n"] == 15
        customers.sql("ALTER MATERIALIZED VIEW $t_total RESET (retention)")
        assert customers.sql("SELECT n FROM $t_total") == [(7,)]
        assert next_with(messages, status="restated", window_end=final["window_end"])["rows"][0]["n"] == 7

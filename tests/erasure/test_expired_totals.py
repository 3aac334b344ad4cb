"""A saved total whose records have all expired keeps an erased key's share."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import Customers, at, meter, previous_release, record, upgrade
from harness.known import known_issue, where_it_shows
from harness.meters import next_with, subscribe
from harness.shims import form_with_shims, set_shims


@pytest.mark.slow
def test_so_does_the_last_that_retention_has_reached(cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(cluster[0])
    customers.view("each", "sum(kw) AS kw", "meter, owner", "retention = 'forever'", "1 minute")
    customers.view("total", "sum(kw) AS kw", "owner", "retention = 'forever'", "10 minutes",
                   "$t_each, window_start")
    customers.view("short", "sum(kw) AS kw", "", "retention = 'forever'", "2 minutes",
                   "$t_each, window_start")
    customers.sql("""CREATE TABLE tariffs (id int, since timestamptz, price int, PRIMARY KEY (id, since))
                     WITH (valid_from = 'since')""")
    customers.sql("""CREATE MATERIALIZED VIEW priced AS SELECT window_start, sum(price)
                     FROM TUMBLE($t, ts, '1 minute') r JOIN AS_OF(tariffs, r.ts) t ON t.id = r.kw
                     GROUP BY 1""")
    customers.send(record(number, seconds, 2**number) for number in range(4) for seconds in (0, 600))
    customers.expire_all()
    customers.sql("ALTER TABLE $t SET (retention = '10 years')")
    customers.await_saved("total", 1200)

    def totals() -> list[int]:
        return [kw for (kw,) in customers.sql(
            "SELECT sum(kw) FROM $t_total GROUP BY window_start ORDER BY window_start")]

    def expect(wanted: list[int]) -> None:
        assert totals() == wanted
        customers.erase(9)
        customers.sql("VACUUM $t")  # After an erasure, it waits until the changes are saved.
        assert totals() == wanted

    cluster.run("backup", tmp_path)
    customers.erase(0)
    expect([15, 15])

    customers.sql("DROP TABLE $t CASCADE")
    customers.sql("DROP TABLE tariffs")
    cluster.run("restore", tmp_path)
    assert customers.counts("$t_each") == {1: 2, 2: 2, 3: 2}
    customers.sql(f"INSERT INTO tariffs VALUES (1, '{at(0)}', 1)")
    expect([15, 15])

    # With a record, it loses the erased shares, also in the groups that the record is not in.
    assert customers.send([record(1, 780, 50), record(1, 900, 50)]) == {"saved": 2}
    assert customers.sql("SELECT sum(kw) FROM $t_short") == [(130,)]
    expect([15, 114])
    customers.erase(1)
    expect([15, 12])

    assert customers.send([record(3, 900, 100)]) == {"saved": 1}
    customers.sql(f"DELETE FROM $t WHERE meter = '{meter(3)}'")
    customers.erase(2)
    expect([15, 12])


def with_expired_total(cluster: Cluster) -> Customers:
    """Its only window counts one record of meter 1, and one of meter 2."""
    customers = Customers(cluster[0])
    customers.view("each", "count(*) AS n", "meter", "retention = 'forever'", "1 minute")
    customers.stack("total", "each", options="retention = 'forever'")
    customers.send([record(1, 0), record(2, 0)])
    customers.expire_all()
    customers.await_saved("total", 360)
    return customers


@pytest.mark.slow
def test_subscribers_hear_when_it_is_no_longer_saved(shared_cluster: Cluster) -> None:
    customers = with_expired_total(shared_cluster)
    customers.stack("kept", "each", options="retention = 'forever'")
    customers.await_saved("kept", 360)
    customers.erase(1)
    with subscribe(customers.node, view=f"{customers.table}_total", emit="final", since=at(0)) as messages:
        final = next_with(messages, type="window")
        assert final["rows"][0]["n"] == 2
        customers.sql("ALTER MATERIALIZED VIEW $t_total RESET (retention)")
        assert customers.sql("SELECT n FROM $t_total") == [(1,)]
        assert next_with(messages, status="restated", window_end=final["window_end"])["rows"][0]["n"] == 1
    customers.sql("VACUUM $t")
    assert customers.sql("SELECT n FROM $t_kept") == [(2,)]


def restore_after_erasure(cluster: Cluster, customers: Customers, location: Path) -> None:
    customers.erase(1)
    customers.sql("DROP TABLE $t CASCADE")
    cluster.run("restore", location, "--table", customers.table)
    assert customers.counts("$t_each") == {2: 1}


@pytest.mark.slow
def test_so_does_one_in_a_backup_of_full_disks(make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = make_cluster()
    form_with_shims(cluster)
    customers = with_expired_total(cluster)
    set_shims(cluster.nodes, "free_bytes", 1 << 20)
    eventually(lambda: all(node.metric("millrace_log_full") for node in cluster.nodes))
    cluster.run("backup", tmp_path / "backup")
    set_shims(cluster.nodes, "free_bytes", 1 << 40)
    cluster.restart()  # A node that runs would refuse erasures until it has noticed the room.
    restore_after_erasure(cluster, customers, tmp_path / "backup")
    assert customers.sql("SELECT n FROM $t_total") == [(2,)]


@pytest.mark.slow
def test_so_does_one_in_a_backup_of_the_previous_release(make_cluster: Callable[..., Cluster],
                                                         tmp_path: Path) -> None:
    cluster = previous_release(make_cluster())
    with ThreadPoolExecutor() as pool:
        emptied, refilled = pool.map(with_expired_total, [cluster, cluster])
    refilled.sql("ALTER TABLE $t SET (retention = '10 years')")
    eventually(lambda: refilled.send([record(1, 300)]) == {"saved": 1})
    cluster.run("backup", tmp_path / "backup")
    upgrade(cluster)
    for customers, total in (emptied, 2), (refilled, 1):
        restore_after_erasure(cluster, customers, tmp_path / "backup")
        assert customers.sql("SELECT n FROM $t_total") == [(total,)]


@pytest.mark.slow
@known_issue("totals-3: an accepted loss takes an erased share from the last expired total")
def test_so_it_does_after_an_accepted_loss(cluster: Cluster) -> None:
    customers = with_expired_total(cluster)
    customers.erase(1)
    customers.sql("VACUUM $t")  # So the survivor has the erasure too.
    assert customers.sql("SELECT n FROM $t_total") == [(2,)]
    for node in cluster.nodes:
        node.kill()
    cluster[0].start()
    cluster.recover()
    totals = customers.sql("SELECT n FROM $t_total")
    with where_it_shows():
        assert totals == [(2,)]

"""`erase` on a dimension that is not colocated."""

import json
from pathlib import Path

from harness.cluster import Cluster, eventually
from harness.erasure import KEPT, Customers, at, meter, owner, record, traces


def with_homes(cluster: Cluster, *numbers: int) -> Customers:
    """Each home has had two owners, and its records name no meter."""
    customers = Customers(cluster[0])
    customers.sql("""CREATE TABLE $t_homes (home int, since timestamptz, owner text,
                                            PRIMARY KEY (home, since)) WITH (valid_from = 'since')""")
    for number in numbers:
        customers.sql(f"""INSERT INTO $t_homes VALUES ({number}, '{at(-60)}', '{owner(number)}'),
                                                      ({number}, '{at(60)}', '{meter(number)}')""")
    return customers


def erase_home(customers: Customers, number: int, more: str = "") -> None:
    customers.sql(f"CALL erase('$t_homes', '{json.dumps({'home': number})}'{more})")


def test_no_row_view_or_file_keeps_the_key(cluster: Cluster) -> None:
    customers = with_homes(cluster, 1, 2, 3)
    for name, options in ("live", ""), ("saved", f"WITH ({KEPT})"):
        customers.sql(f"""CREATE MATERIALIZED VIEW $t_{name} {options} AS
                          SELECT window_start, h.owner, count(*) AS n FROM TUMBLE($t, ts, '1 minute') r
                          JOIN AS_OF($t_homes, r.ts) h ON h.home = r.kw GROUP BY 1, 2""")
    customers.send(record(50 + home, seconds, kw=home) for home in (1, 2, 3) for seconds in (0, 70))
    customers.seal(600)
    customers.await_saved("saved", 600)
    customers.sql("DELETE FROM $t_homes WHERE home = 2")
    assert traces(1, cluster) and traces(2, cluster)

    for number in 1, 2:
        erase_home(customers, number)
    for source in "$t_homes", "$t_live", "$t_saved":
        assert set(customers.sql(f"SELECT owner FROM {source}")) == {(owner(3),), (meter(3),)}, source
    assert customers.sql("TABLE $t_homes_aside") == []
    customers.sql("VACUUM")
    assert customers.sql("SELECT DISTINCT table_name, state FROM millrace.erasures") == [
        (f"{customers.table}_homes", "purged")]
    assert traces(1, cluster) | traces(2, cluster) == set()
    assert customers.send([{"home": 1, "since": at(-60), "owner": owner(1)}], "_homes") == {"erased": 1}


def test_the_row_in_force_starts_again_at_before(shared_cluster: Cluster) -> None:
    customers = with_homes(shared_cluster, 4)
    erase_home(customers, 4, f", before => '{at(90)}'")
    assert customers.sql(f"SELECT owner, since = '{at(90)}' FROM $t_homes") == [(meter(4), True)]


def test_a_restore_applies_it(cluster: Cluster, tmp_path: Path) -> None:
    customers = with_homes(cluster, 5, 6)
    customers.sql(f"DELETE FROM $t_homes WHERE since = '{at(60)}'")
    cluster.run("backup", tmp_path)
    erase_home(customers, 5)
    customers.sql("DROP TABLE $t, $t_homes")
    cluster.run("restore", tmp_path)
    for source in "$t_homes", "$t_homes_aside":
        assert customers.sql(f"SELECT home FROM {source}") == [(6,)]
    customers.sql("VACUUM")
    eventually(lambda: not traces(5, cluster))

"""A key and a value lie in every place that can hold them, and are erased amid the cluster's upkeep."""

import json
from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import KEPT, Customers, at, meter, owner, previous_release, record, traces, upgrade

ERASED, STAYING = 1, 2
RELATIONS = ["", "_aside", "_homes", "_homes_aside", "_live", "_each", "_coarse", "_owners", "_joined"]


def plant(customers: Customers) -> None:
    for name in "homes", "dropped_homes":
        customers.dimension(name)
    for name in "each", "dropped":
        customers.view(name, "count(*) AS n", "meter, owner", KEPT)
    customers.stack("coarse", "each", "meter", KEPT)
    customers.stack("owners", "each", "owner")
    customers.view("failed", f"sum(meter::int) FILTER (WHERE kw = {ERASED}) AS n", "meter", KEPT)
    customers.sql(f"""CREATE MATERIALIZED VIEW $t_joined WITH ({KEPT}) AS
                      SELECT window_start, r.meter, max(h.owner) FROM TUMBLE($t, ts, '2 minutes') r
                      JOIN AS_OF($t_homes, r.ts) h USING (meter) GROUP BY 1, 2""")
    for number in ERASED, STAYING:
        for name in "_homes", "_dropped_homes":
            customers.send([{"meter": meter(number), "since": since, "owner": owner(number), "version": n}
                            for n in (1, 2) for since in (at(0), "2200-01-01Z", "2201-01-01Z")], name)
        customers.send(record(number, seconds, kw=number) for seconds in range(0, 360, 30))
    customers.sql("DELETE FROM $t_homes WHERE since = '2201-01-01Z'")
    customers.expire_all()

    customers.sql("ALTER TABLE $t SET (retention = '10 years')")
    customers.view("live", "count(*) AS n", "meter, owner")
    for number in ERASED, STAYING:
        customers.sql(f"""INSERT INTO $t SELECT '{meter(number)}', now() + g * interval '2 minutes',
                                                '{owner(number)}', g, 1 FROM generate_series(-1, 4) g""")
        customers.send([record(number, 0) | odd for odd in ({"ts": "2200-01-01Z"}, {"kw": "none"})])
    customers.sql("UPDATE $t SET version = 2")
    customers.sql("DELETE FROM $t WHERE kw IN (0, 4)")


def places_with(number: int, customers: Customers) -> list[str]:
    def shown(relation: str) -> str:
        try:
            return json.dumps(customers.sql(f"SELECT * FROM $t{relation}"), default=str)
        except psycopg.errors.InvalidTextRepresentation as error:
            return str(error)

    return [relation for relation in [*RELATIONS, "_failed"]
            if meter(number) in (text := shown(relation)) or owner(number) in text]


def check_purged(customers: Customers, cluster: Cluster) -> None:
    assert places_with(ERASED, customers) == []
    customers.sql("VACUUM $t")
    eventually(lambda: customers.states() == [("purged", None)])
    assert traces(ERASED, cluster) == set()
    assert places_with(ERASED, customers) == []
    assert traces(STAYING, cluster) and places_with(STAYING, customers) == RELATIONS


@pytest.mark.slow
def test_no_read_and_no_file_has_them_once_they_are_purged(make_cluster: Callable[..., Cluster],
                                                           tmp_path: Path) -> None:
    cluster = previous_release(make_cluster(4))
    customers = Customers(cluster[0], "partitions = 4")
    plant(customers)
    upgrade(cluster)
    cluster.run("backup", tmp_path)
    [first] = tmp_path.glob("backups/*")
    assert traces(ERASED, cluster) and places_with(ERASED, customers) == [*RELATIONS, "_failed"]

    cluster[2].wipe()
    cluster[2].start()
    cluster.await_health()
    customers.sql("DROP TABLE $t_dropped_homes")
    assert cluster.begin_drain(cluster[3])
    customers.erase(ERASED)
    customers.sql("DROP MATERIALIZED VIEW $t_dropped")
    check_purged(customers, cluster)

    cluster.run("backup", tmp_path)
    restored = make_cluster()
    restored.form()
    restored.run("restore", tmp_path, "--backup", first.name, "--doubtful-rows=erase")
    customers.node = restored[0]
    check_purged(customers, restored)


def test_they_leave_a_file_in_which_they_are_compressed(cluster: Cluster, tmp_path: Path) -> None:
    customers = Customers(cluster[0], "partitions = 1")
    customers.send([record(ERASED, 0)])
    customers.sql("""INSERT INTO $t SELECT left(meter, 11) || rest, ts, left(owner, 11) || rest, 9, 1
                     FROM $t, (SELECT CASE WHEN g % 2 = 0 THEN ' ' ELSE '~~' END || g AS rest
                               FROM generate_series(1, 20000) g) others""")
    cluster.run("backup", tmp_path)  # That flushes.
    eventually(lambda: traces(ERASED, cluster) - traces(ERASED, cluster, decodes=False))
    customers.erase(ERASED)
    customers.sql("VACUUM $t")
    assert customers.states() == [("purged", None)] and traces(ERASED, cluster) == set()
    assert customers.sql("SELECT count(*) FROM $t") == [(20000,)]

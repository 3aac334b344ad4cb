"""A statement that meets another session's change reads only that record again, and never its own work."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count
from threading import Event

import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import Meters, at
from harness.postgres import ask


@contextmanager
def annotating(node: Node, table: str) -> Iterator[None]:
    """Keeps changing the notes of two meters."""
    done = Event()

    def annotate() -> None:
        with node.connect() as connection:
            for number in count():
                if done.wait(0.005):
                    return
                ask(connection, f"UPDATE {table} SET note = '{number}' WHERE meter IN (7, 1999)")

    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(annotate)
        try:
            eventually(lambda: node.sql(f"SELECT 1 FROM {table} WHERE note IS NOT NULL"))
            yield
        finally:
            done.set()
        running.result()


@pytest.fixture(scope="module", autouse=True)
def factors(shared_cluster: Cluster) -> None:
    shared_cluster[0].sql("""CREATE TABLE factors (meter bigint, since timestamptz, factor int,
                             PRIMARY KEY (meter, since)) WITH (valid_from = 'since')""")
    shared_cluster[0].sql("INSERT INTO factors SELECT m, '2020-01-01Z', m FROM generate_series(1, 2000) m")


def filled(node: Node) -> str:
    table = Meters(node, ", allowed_lateness = 'forever'", view=False, partitions=3).table
    node.sql(f"""INSERT INTO {table} SELECT m, timestamptz '{at(0)}' + i * interval '1 s', 100 + i
                 FROM generate_series(1, 2000) m, generate_series(0, 9) i""")
    return table


@pytest.mark.parametrize("statement", [
    "UPDATE {0} SET kw = kw - (SELECT min(kw) FROM {0})",
    "UPDATE {0} SET kw = kw - least FROM (SELECT min(kw) FROM {0}) AS m(least)",
    "UPDATE {0} r SET kw = r.kw + o.kw FROM {0} o WHERE o.ts = r.ts AND o.meter = r.meter + 1",
    "UPDATE {0} r SET kw = kw + (SELECT max(kw) FROM {0} o WHERE o.ts = r.ts)",
    "UPDATE {0} SET kw = kw + 1 WHERE kw IN (SELECT DISTINCT kw FROM {0} ORDER BY 1 DESC LIMIT 5)",
    "WITH w AS MATERIALIZED (SELECT max(kw) AS most FROM {0}) "
    "UPDATE {0} SET kw = kw + most + (TABLE w) FROM w WHERE meter > 0 OR kw = (SELECT kw FROM {0})",
    "UPDATE {0} r SET kw = twice FROM LATERAL (SELECT r.kw * 2) AS l(twice)",
    "UPDATE {0} r SET kw = kw * factor FROM AS_OF(factors, r.ts) f WHERE f.meter = r.meter",
    "UPDATE {0} r SET kw = (SELECT factor FROM AS_OF(factors, r.ts) f WHERE f.meter = r.kw::int)",
    "DELETE FROM {0} WHERE kw - 100 < (SELECT count(*) / 4000 FROM {0})",
    "DELETE FROM {0} r WHERE EXISTS (SELECT FROM {0} o WHERE o.meter = r.meter - 1 AND o.kw = r.kw)"])
def test_a_change_of_other_columns_makes_no_difference(shared_cluster: Cluster, statement: str) -> None:
    node = shared_cluster[0]
    quiet, busy = filled(node), filled(node)
    node.sql(statement.format(quiet))
    with annotating(shared_cluster[1], busy):
        node.sql(statement.format(busy))
    assert node.sql(f"""SELECT meter, ts, q.kw, b.kw FROM {quiet} q FULL JOIN {busy} b USING (meter, ts)
                        WHERE q.kw IS DISTINCT FROM b.kw""") == []


def test_a_subquery_is_not_asked_again_about_a_changed_value(shared_cluster: Cluster) -> None:
    table = filled(shared_cluster[0])
    update = f"UPDATE {table} r SET kw = kw + 1 + (SELECT count(*) % 2 FROM {table} o WHERE o.note = r.note)"
    with annotating(shared_cluster[1], table), shared_cluster[0].connect() as connection:
        assert eventually(lambda: ask(connection, update).error, 20) == "40003"

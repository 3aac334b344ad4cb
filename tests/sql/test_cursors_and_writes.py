"""A cursor does not see what its own session writes later, as in PostgreSQL."""

import psycopg
import pytest

from harness.cluster import Cluster
from harness.meters import Meters, at, reading
from harness.postgres import ask


@pytest.fixture
def meters(shared_cluster: Cluster) -> Meters:
    made = Meters(shared_cluster[0])
    made.save(*(reading(meter, 0) for meter in (1, 2, 3)))
    return made


@pytest.mark.parametrize("write", [
    "DELETE FROM {0}", "UPDATE {0} SET kw = 0", "INSERT INTO {0} SELECT -meter, ts, kw FROM {0}",
    "INSERT INTO {0} SELECT * FROM {0} ON CONFLICT (meter, ts) DO UPDATE SET kw = 0"])
def test_a_cursor_keeps_its_rows(meters: Meters, write: str) -> None:
    with meters.node.connect() as session:
        session.execute(f"""DECLARE held CURSOR WITH HOLD FOR SELECT kw FROM {meters.table}; COMMIT; BEGIN;
                            DECLARE of_view CURSOR FOR SELECT kw FROM {meters.view};
                            DECLARE begun CURSOR FOR SELECT 1 UNION ALL SELECT kw FROM {meters.table};
                            MOVE 1 FROM begun""")
        session.execute(write.format(meters.table))
        for cursor in "held", "of_view", "begun":
            assert session.execute(f"FETCH ALL FROM {cursor}").fetchall() == [(1,)] * 3, cursor


def test_a_write_is_not_made_if_a_cursor_cannot_keep_its_rows(meters: Meters) -> None:
    other = Meters(meters.node, view=False)
    with meters.node.connect() as session:
        session.execute(f"DECLARE c CURSOR WITH HOLD FOR SELECT 1 / (meter - 2) FROM {meters.table}")
        session.execute(f"DELETE FROM {other.table}")
        session.execute(f"CALL open_feed('{meters.table}', 'f')")
        with pytest.raises(psycopg.errors.DivisionByZero):
            session.execute(f"DELETE FROM {meters.table}")
        with pytest.raises(psycopg.errors.QueryCanceled):
            session.execute("FETCH 1 FROM c")
        assert session.execute(f"DELETE FROM {meters.table}").rowcount == 3


def test_nor_is_a_long_insert_of_literals(meters: Meters) -> None:
    rows = ", ".join(f"({meter}, '{at(0)}', 1)" for meter in range(10, 200))
    with meters.node.connect() as session:
        session.execute(f"DECLARE c CURSOR WITH HOLD FOR SELECT 1 / (meter - 2) FROM {meters.table}")
        error = ask(session, f"INSERT INTO {meters.table} (meter, ts, kw) VALUES {rows}").error
    assert error == "22012"
    assert meters.node.sql(f"SELECT count(*) FROM {meters.table}") == [(3,)]

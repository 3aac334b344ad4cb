"""set_config changes a setting as SET does. The answers are those of PostgreSQL."""

import pytest

from harness.cluster import Cluster
from harness.postgres import Connection, ask


def zone(session: Connection) -> str:
    return str(session.execute("SHOW TimeZone").fetchall()[0][0])


def test_it_gives_the_new_value_and_null_resets(shared_cluster: Cluster) -> None:
    with shared_cluster[0].connect() as session:
        change = """SELECT current_setting('lock_timeout'), pg_catalog.set_config(%s, %s, %s),
                           current_setting('lock_timeout')"""
        assert session.execute(change, ("lock_timeout", "60000", None)).fetchall() == [("0", "1min", "1min")]
        assert session.execute(change, ("LOCK_TIMEOUT", None, False)).fetchall() == [("1min", "0", "0")]
        session.execute("SELECT set_config('TimeZone', 'Asia/Tokyo', false)")
        assert session.info.parameter_status("TimeZone") == "Asia/Tokyo"
        assert session.execute("SELECT timestamptz '2026-07-01 12:00Z'::text").fetchall() == [
            ("2026-07-01 21:00:00+09",)]


@pytest.mark.parametrize("is_local, end, stays", [
    (False, "COMMIT", True), (False, "ROLLBACK", False), (True, "COMMIT", False)])
def test_it_follows_its_transaction(shared_cluster: Cluster, is_local: bool, end: str, stays: bool) -> None:
    with shared_cluster[0].connect() as session:
        session.execute("BEGIN")
        session.execute("SELECT set_config('TimeZone', 'Asia/Tokyo', %s)", (is_local,))
        assert zone(session) == "Asia/Tokyo"
        session.execute(end.encode())
        assert zone(session) == ("Asia/Tokyo" if stays else "UTC")


@pytest.mark.parametrize("statement, error", [
    ("SELECT set_config('TimeZone', 'Asia/Tokyo', true)", None),
    ("SELECT set_config('TimeZone', 'Asia/Tokyo', false) WHERE false", None),
    ("PREPARE later AS SELECT set_config('TimeZone', 'Asia/Tokyo', false)", None),
    ("SELECT set_config('TimeZone', 'Asia/Tokyo', false), set_config('nothing', '', false)", "42704"),
    ("SELECT set_config('TimeZone', 'Asia/Tokyo', false), 1 / g FROM generate_series(0, 1) g", "22012"),
    ("SELECT set_config('TimeZone', 'Nowhere', false)", "22023"),
    ("SELECT set_config(NULL, 'Asia/Tokyo', false)", "22004"),
    ("SELECT set_config('TimeZone', 'Asia/Tokyo')", "42883"),
    # PostgreSQL runs these two.
    ("SELECT CASE WHEN true THEN set_config('TimeZone', 'Asia/Tokyo', false) END", "0A000"),
    ("SELECT set_config('TimeZone', z, false) FROM (VALUES ('Asia/Tokyo')) AS zones (z)", "0A000")])
def test_these_change_nothing(shared_cluster: Cluster, statement: str, error: str | None) -> None:
    with shared_cluster[0].connect() as session:
        assert ask(session, statement).error == error
        assert zone(session) == "UTC"

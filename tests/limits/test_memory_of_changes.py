"""Changes of stored rows keep to --memory, however many run at once and however large the rows are."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness.cluster import Cluster, eventually
from harness.memory import LIMIT_MIB, within_memory
from harness.meters import Meters, at
from harness.postgres import ask


@pytest.fixture
def small(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(3, ["--memory", f"{LIMIT_MIB}MiB"])
    cluster.form()
    return cluster


@pytest.mark.slow
def test_many_updates_at_once(small: Cluster) -> None:
    node, sessions = small[0], 100
    table = Meters(node, ", allowed_lateness = 'forever'", view=False, partitions=18).table
    node.sql(f"""INSERT INTO {table} SELECT m, to_timestamp(1735689600 + s * 900), 1, md5((m * s)::text)
                 FROM generate_series(1, {sessions}) m, generate_series(1, 20000) s""")

    def update(meter: int) -> None:
        """One that finds no room has changed nothing, and so is run again."""
        with node.connect() as connection:
            statement = f"UPDATE {table} SET kw = kw * 10 WHERE meter = {meter}"
            assert eventually(lambda: {ask(connection, statement).error} - {"53200"}) == {None}

    with ThreadPoolExecutor(sessions) as pool:
        within_memory(small.nodes, lambda: list(pool.map(update, range(1, sessions + 1))))
    assert node.sql(f"SELECT DISTINCT kw FROM {table}") == [(10,)]


def test_uncommitted_new_tables(small: Cluster) -> None:
    rows = "SELECT m, md5(m::text) FROM generate_series(1, 400000) m"
    with ExitStack() as sessions:
        errors = within_memory(small.nodes, lambda: {
            ask(sessions.enter_context(small[0].connect()), f"BEGIN; CREATE TABLE t{n} AS {rows}").error
            for n in range(20)})
    assert errors == {None, "53200"}


@pytest.mark.slow
def test_a_small_request_that_corrects_large_records(small: Cluster) -> None:
    node, keys = small[0], range(1500)
    node.sql("""CREATE TABLE t (id int, ts timestamptz, s text, v int NOT NULL, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', version_column = 'v', partitions = 18)""")

    def save(some: range, value: str, version: int) -> None:
        rows = "id,ts,s,v\n" + "".join(f"{key},{at(0)},{value}{key},{version}\n" for key in some)
        csv = {"Content-Type": "text/csv"}
        eventually(lambda: node.http("/v1/tables/t/records", rows, csv).status == 200)

    for first in keys[::10]:
        save(keys[first:first + 10], "x" * 400_000, 1)
    within_memory(small.nodes, lambda: save(keys, "x", 2))
    assert node.sql("SELECT DISTINCT v FROM t") == [(2,)]


@pytest.mark.slow
def test_many_changes_of_a_dimension_under_a_large_view(small: Cluster) -> None:
    """Each moves a meter to another group, in all of the view's panes."""
    node, meters = small[0], 150_000
    table = Meters(node, view=False, partitions=3).table
    node.sql(f"""CREATE TABLE homes (id bigint, since timestamptz, town bigint, PRIMARY KEY (id, since))
                 WITH (valid_from = 'since', colocate_with = '{table}')""")
    node.sql(f"INSERT INTO homes SELECT g, '2020-01-01Z', 0 FROM generate_series(1, {meters}) g")
    node.sql(f"""CREATE MATERIALIZED VIEW v AS SELECT window_end, meter, town, count(*), max(kw)
                 FROM HOP({table}, ts, '10 seconds', '30 seconds') r JOIN AS_OF(homes, r.ts) h ON id = meter
                 GROUP BY 1, 2, 3""")
    errors: set[str | None] = set()

    def load_and_move() -> None:
        for step in range(8):
            time, end = at(10 * step), at(10 * step + 10)
            node.sql(f"INSERT INTO {table} SELECT g, '{time}', 1 FROM generate_series(1, {meters}) g")
            node.sql(f"CALL seal('{table}', '{time}')")
            for meter in range(20 * step, 20 * step + 20):
                node.sql(f"UPDATE homes SET town = 1 WHERE id = {meter + 1}")
                errors.add(ask(reader, f"SELECT count(*) FROM v WHERE window_end = '{end}'").error)

    with node.connect() as reader:
        within_memory(small.nodes, load_and_move)
        moved = f"SELECT count(*) FROM v WHERE window_end = '{at(70)}' AND town = 1"
        assert eventually(lambda: ask(reader, moved).rows) == [("160",)]
    assert errors == {None}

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

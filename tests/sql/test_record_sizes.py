"""SQL stores no larger records than loads do, and those that an earlier release stored stay usable."""

import json
from collections.abc import Callable

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.erasure import release_0_5_0, upgrade
from harness.meters import Meters, at
from harness.postgres import ask

OPEN = ", allowed_lateness = 'forever'"
MIB = 1 << 20
UPSERT = "ON CONFLICT (meter, ts) DO UPDATE SET note = excluded.note"


def test_no_statement_makes_a_record_of_over_a_mebibyte(shared_cluster: Cluster) -> None:
    table = Meters(shared_cluster[0], OPEN, view=False, partitions=1).table
    insert = f"INSERT INTO {table} VALUES ({{}}, '{at(1)}', 1, repeat('x', {{}})) {{}}".format
    with shared_cluster[0].connect() as client:
        assert not ask(client, insert(1, MIB, "")).error
        for statement in [insert(2, MIB + 1, ""), insert(2, MIB + 1, "ON CONFLICT DO NOTHING"),
                          insert(1, MIB + 1, UPSERT), insert(2, MIB + 1, UPSERT),
                          f"INSERT INTO {table} (meter, ts, note) VALUES (2, '{at(1)}', '{'x' * (MIB + 1)}')",
                          f"UPDATE {table} SET extra = '[1]'"]:
            assert ask(client, statement).error == "54000", statement
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            client.cursor().executemany(f"INSERT INTO {table} VALUES (%s, %s, %s, %s)".encode(),
                                        [(meter, at(1), 1, "x" * (MIB + 1)) for meter in (3, 4)])
    assert shared_cluster[0].sql(f"SELECT meter, length(note), extra FROM {table}") == [(1, MIB, None)]


def test_larger_records_of_0_5_0_can_be_changed(make_cluster: Callable[..., Cluster]) -> None:
    cluster = release_0_5_0(make_cluster())
    table = Meters(cluster[0], OPEN, view=False).table
    cluster[0].sql(f"""INSERT INTO {table} SELECT meter, '{at(1)}', 1, repeat('x', size) || repeat('y', size)
                       FROM (VALUES (1, 1), (2, {MIB}), (3, {8 * MIB})) AS sizes(meter, size)""")
    upgrade(cluster)
    with cluster[0].connect() as client:
        assert ask(client, f"UPDATE {table} SET kw = 2").error == "54000"  # The last is too large to send.
        assert ask(client, f"UPDATE {table} SET kw = 3 WHERE kw = 1 AND meter < 3").message == "UPDATE 2"
        assert ask(client, f"DELETE FROM {table}").message == "DELETE 3"


def test_a_loaded_record_that_grew_by_its_spaces_can_be_changed_and_copied(shared_cluster: Cluster) -> None:
    meters, archive = (Meters(shared_cluster[0], OPEN, view=False, partitions=1) for _ in range(2))
    line = json.dumps({"meter": 1, "ts": at(1), "extra": [1] * 400_000}, separators=(",", ":"))
    eventually(lambda: meters.post(line, "application/json").status == 200)
    meters.node.sql(f"UPDATE {meters.table} SET note = 'checked'")
    meters.node.sql(f"INSERT INTO {archive.table} TABLE {meters.table}")
    assert meters.node.sql(f"SELECT note FROM {archive.table}") == [("checked",)]


@pytest.mark.parametrize("form", ["csv", "text"])
@pytest.mark.parametrize("fields", [{"extra": [1] * 400_000}, {"extra": [""] * 340_000},
                                    {"note": '"\t' * 500_000}], ids=["spaces", "quotes", "escapes"])
def test_the_export_of_a_large_record_loads_again(shared_cluster: Cluster, form: str,
                                                  fields: dict[str, object]) -> None:
    meters, archive = (Meters(shared_cluster[0], OPEN, view=False, partitions=1) for _ in range(2))
    line = json.dumps({"meter": 1, "ts": at(1), **fields}, separators=(",", ":"))
    eventually(lambda: meters.post(line, "application/json").json().get("saved") or meters.count())
    with meters.node.connect() as client:
        with client.cursor().copy(f"COPY {meters.table} TO STDOUT (FORMAT {form})".encode()) as copy:
            exported = b"".join(copy)
        with client.cursor().copy(f"COPY {archive.table} FROM STDIN (FORMAT {form})".encode()) as copy:
            copy.write(exported)
    assert len(exported) > MIB
    if form == "csv":
        assert archive.post(b"meter,ts,kw,note,extra\n" + exported, "text/csv").json()["duplicate"] == 1
    assert meters.node.sql(f"TABLE {archive.table}") == meters.node.sql(f"TABLE {meters.table}")

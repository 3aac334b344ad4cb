"""Every way in and out does without a column that has been dropped, and running loads go on."""

import json
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path

import psycopg
import pytest

from harness.cluster import PROGRAM, Cluster, eventually
from harness.erasure import previous_release
from harness.meters import Meters, StrictMeters, at, ndjson, reading
from harness.parquet import MEDIA_TYPE
from harness.programs import PREVIOUS

OPEN = ", open_column = 'extra'"


def alter(meters: Meters, change: str) -> None:
    meters.node.sql(f"ALTER TABLE {meters.table} {change}")


def stored(meters: Meters, columns: str) -> list[tuple[object, ...]]:
    return meters.node.sql(f"SELECT {columns} FROM {meters.table} ORDER BY meter")


@pytest.mark.parametrize("options", ["", OPEN])
def test_a_resend_is_a_duplicate_with_the_field_or_without(shared_cluster: Cluster, options: str) -> None:
    meters = Meters(shared_cluster[0], options, view=False)
    meters.save(reading(1, 0, kw=5, note="one"), reading(2, 0, kw=6, note="two"))
    file = meters.node.http("/v1/sql", f"COPY {meters.table} TO STDOUT (FORMAT parquet)").body
    alter(meters, "DROP COLUMN kw")
    without = {"meter": 2, "ts": at(0), "note": "two"}
    for reply in (meters.send(reading(1, 0, kw="no number", note="one"), without),
                  meters.post(f"meter,KW,ts,note\n1,5,{at(0)},one\n2,7,{at(0)},two\n", "text/csv"),
                  meters.post(f"meter,load,ts,note\n1,5,{at(0)},one\n2,7,{at(0)},two\n", "text/csv",
                              column="kw=load"),
                  meters.post(file, MEDIA_TYPE)):
        assert reply.status == 200 and reply.json()["duplicate"] == 2, reply.json()
    with meters.node.connect() as session:
        with session.cursor().copy(f"COPY {meters.table} FROM STDIN (FORMAT parquet)") as copy:
            copy.write(file)
    meters.save(reading(3, 0, kw=7, note="three"))
    assert stored(meters, "note, extra") == [("one", None), ("two", None), ("three", None)]
    assert meters.aside() == []
    meters.send(reading(1, 0, kw=5, note="other"))
    assert meters.aside() == [("conflict",)]


def test_so_is_one_from_when_the_field_was_in_the_open_column(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], OPEN, view=False)
    records = reading(1, 0, volts=230), reading(2, 0, volts=230, amps=1)
    meters.save(*records)
    alter(meters, "ADD COLUMN volts int")
    alter(meters, "DROP COLUMN volts")
    assert meters.send(*records).json()["duplicate"] == 2


def test_a_late_record_that_is_sent_again_is_set_aside_once(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0])
    meters.node.sql(f"CALL seal('{meters.table}', '{at(60)}')")
    meters.send(reading(1, 0, note="secret"))
    alter(meters, "DROP COLUMN note")
    meters.send(reading(1, 0, note="secret"))
    [row] = meters.aside("*")
    assert "secret" not in row and "late" in row


def test_no_way_out_has_it(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    meters.save(reading(1, 0, note="secret"))
    alter(meters, "DROP COLUMN note")
    table = meters.table
    answers = [meters.node.http("/v1/sql", query).body for query in (
        f"TABLE {table}", f"COPY {table} TO STDOUT (FORMAT parquet)", f"EXPLAIN TABLE {table}",
        f"SELECT * FROM information_schema.columns WHERE table_name IN ('{table}', '{table}_aside')")]
    with meters.node.connect() as session:
        with session.cursor().copy(f"COPY {table} TO STDOUT (FORMAT csv, HEADER)") as copy:
            answers.append(b"".join(copy))
    for answer in answers:
        assert b"extra" in answer and b"note" not in answer and b"secret" not in answer, answer


def test_the_other_columns_keep_their_numbers_and_comments(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    table, sql = meters.table, meters.node.sql
    sql(f"COMMENT ON COLUMN {table}.kw IS 'Load'; COMMENT ON COLUMN {table}.note IS 'Remark'")
    alter(meters, "DROP COLUMN kw")
    numbers = sql(f"SELECT attnum, attname FROM pg_attribute WHERE attrelid = '{table}'::regclass ORDER BY 1")
    assert numbers == [(1, "meter"), (2, "ts"), (4, "note"), (5, "extra")]
    assert sql(f"""SELECT objsubid, description FROM pg_description JOIN pg_class c ON c.oid = objoid
                   WHERE relname = '{table}'""") == [(4, "Remark")]


@pytest.mark.parametrize("syntax", ["json", "csv"])
@pytest.mark.parametrize("change, expected", [
    ("DROP COLUMN kw", [("one",), ("two",)]),
    ("DROP COLUMN note, ADD COLUMN note text", [(None,), ("two",)])])
def test_a_pipe_goes_on(shared_cluster: Cluster, syntax: str, change: str, expected: object) -> None:
    meters = Meters(shared_cluster[0], view=False)
    lines = {"json": [ndjson([reading(1, 0, note="one")]), ndjson([reading(2, 0, note="two")])],
             "csv": [f"meter,ts,kw,note\n1,{at(0)},1,one\n", f"2,{at(0)},1,two\n"]}[syntax]
    command = [str(PROGRAM), "feed", meters.table, "--cluster", meters.node.address]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as feed:
        assert feed.stdin
        feed.stdin.write(lines[0].encode())
        eventually(meters.count)
        alter(meters, change)
        feed.communicate(lines[1].encode())
    assert feed.returncode == 0 and stored(meters, "note") == expected


@pytest.mark.parametrize("fields", ["", ",note"])
def test_a_pipe_stops_rather_than_ignore_a_field_that_has_a_column_again(shared_cluster: Cluster,
                                                                         fields: str) -> None:
    meters = Meters(shared_cluster[0], view=False)
    alter(meters, "DROP COLUMN note")
    command = [str(PROGRAM), "feed", meters.table, "--cluster", meters.node.address]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0) as feed:
        assert feed.stdin
        feed.stdin.write(f"meter,ts{fields}\n1,{at(0)}{fields}\n".encode())
        eventually(meters.count)
        alter(meters, "ADD COLUMN note text")
        _, errors = feed.communicate(f"2,{at(0)}{fields}\n".encode())
    assert (b"send it again" in errors, meters.count()) == ((True, 1) if fields else (False, 2))


def test_a_running_copy_keeps_its_positions_and_the_next_has_the_new_ones(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], view=False)
    with meters.node.connect() as session:
        with session.cursor().copy(f"COPY {meters.table} FROM STDIN") as copy:
            copy.write_row((1, at(0), 5, "one", None))
            alter(meters, "DROP COLUMN kw")
            copy.write_row((2, at(0), 6, "two", None))
        with session.cursor().copy(f"COPY {meters.table} FROM STDIN") as copy:
            copy.write_row((3, at(0), "three", None))
        session.cursor().executemany(f"INSERT INTO {meters.table} VALUES (%s, %s, %s)".encode(),
                                     [(4, at(0), "four"), (5, at(0), "five")])
    # A long list of values has a reader of its own.
    meters.node.sql(f"INSERT INTO {meters.table} VALUES " + ", ".join([f"(6, '{at(0)}', 'six', NULL)"] * 200))
    assert stored(meters, "note") == [(word,) for word in "one two three four five six".split()]


def test_a_node_that_missed_the_drop_does_not_ask_for_the_column(cluster: Cluster) -> None:
    cluster[0].sql("""CREATE TABLE t (id int, ts timestamptz, gone int NOT NULL, kept int,
                      PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 6)""")
    cluster[2].sql("SELECT count(*) FROM t")
    cluster[2].pause()
    cluster[0].sql("ALTER TABLE t DROP COLUMN gone")
    threading.Timer(0.3, cluster[2].resume).start()
    body = json.dumps({"id": 1, "ts": at(0), "kept": 7}) + "\n"
    assert cluster[2].http("/v1/tables/t/records", body).status in (200, 429, 503)
    eventually(lambda: cluster[2].http("/v1/tables/t/records", body).status == 200)
    cluster[2].sql(f"INSERT INTO t VALUES (2, '{at(0)}', 8)")
    assert cluster[0].sql("SELECT id, kept FROM t ORDER BY 1") == [(1, 7), (2, 8)]


def test_it_waits_for_the_upgrade_and_then_refuses_old_senders(make_cluster: Callable[..., Cluster]) -> None:
    cluster = previous_release(make_cluster())
    meters = Meters(cluster[0], view=False)
    meters.save(reading(1, 0))
    meters.node.sql(f"CREATE VIEW notes AS SELECT meter, note FROM {meters.table}")
    for node in cluster.nodes:
        node.program = None
    cluster.restart()
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="--finalize"):
        alter(meters, "DROP COLUMN kw")
    eventually(lambda: cluster.run("upgrade", "--finalize", "--yes", check=False).returncode == 0)
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        alter(meters, "DROP COLUMN note")
    alter(meters, "DROP COLUMN kw")
    file = cluster.directory / "in.json"
    file.write_text(ndjson([{"meter": 2, "ts": at(0)}]))
    cluster.program = PREVIOUS
    assert "0.6.0" in cluster.run("feed", meters.table, file, check=False).stderr
    assert meters.node.sql("TABLE notes") == [(1, None)]


def test_backups_erasure_and_the_schema_command_go_on(cluster: Cluster, make_cluster: Callable[..., Cluster],
                                                      tmp_path: Path) -> None:
    meters = Meters(cluster[0])
    table = meters.table
    meters.save(reading(1, 0, note="secret"), reading(2, 0, note="secret"))
    meters.node.sql(f"""
        CREATE TABLE sites (id int, gone text, name text); INSERT INTO sites VALUES (1, 'secret', 'north');
        CREATE VIEW aliased AS SELECT a, e, name FROM {table} AS x (a, b, c, d, e) JOIN sites ON id = a;
        CREATE VIEW trail AS SELECT meter, aside_reason FROM {table}_aside;
        ALTER TABLE {table} DROP COLUMN note; ALTER TABLE sites DROP COLUMN gone;
        CREATE VIEW whole AS SELECT * FROM {table} JOIN sites ON id = meter;
        CREATE MATERIALIZED VIEW records AS SELECT * FROM {table};
        ALTER TABLE {table} ADD COLUMN note int; ALTER TABLE sites ADD COLUMN gone int""")
    meters.node.sql(f"""CALL erase('{table}', '{{"meter": 2}}')""")
    meters.node.sql(f"VACUUM {table}")
    cluster.run("backup", tmp_path / "backup")
    script = cluster.run("schema")
    assert not script.stderr and "\0" not in script.stdout

    restored, rebuilt = make_cluster(), make_cluster()
    restored.form()
    restored.run("restore", tmp_path / "backup")
    rebuilt.form()
    subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", rebuilt[0].dsn], input=script.stdout, text=True,
                   check=True)
    rebuilt[0].sql("INSERT INTO sites VALUES (1, 'north')")
    for other in restored, rebuilt:
        other[0].sql(f"INSERT INTO {table} VALUES (1, '{at(0)}', 1)")
        for name in table, "sites", "aliased", "trail", "whole", "records", meters.view:
            rows = other[0].sql(f"TABLE {name}")
            assert rows == cluster[0].sql(f"TABLE {name}") and len(rows) == (name != "trail")
            assert "secret" not in str(rows)

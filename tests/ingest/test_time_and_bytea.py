"""The types time and bytea pass every way in and out. Drivers, Parquet and Kafka have tests of their own."""

import csv
import io
import json
from collections.abc import Callable
from datetime import datetime, time
from itertools import combinations, product
from pathlib import Path
from typing import Any

import pytest

from harness import lakes, parquet
from harness.cluster import Cluster, Node, eventually, millrace
from harness.meters import at, ndjson, next_with, subscribe
from harness.parquet import MEDIA_TYPE, peers
from harness.programs import PREVIOUS

ROWS = [(b"", time(0), None), (b"\0", time(23, 59, 59, 999999), bytes(range(256))),
        (b'\\x,"\n\xff', time(6, 30), b" ")]
RECORDS: list[dict[str, Any]] = [
    {"id": "\\x" + key.hex(), "ts": at(0), "due": str(due), "frame": frame and "\\x" + frame.hex()}
    for key, due, frame in ROWS]


def create(node: Node, table: str, more: str = "") -> None:
    node.sql(f"""CREATE TABLE {table} (id bytea, ts timestamptz, due time DEFAULT '24:00', frame bytea {more},
                                       PRIMARY KEY (id, ts)) WITH (event_time = 'ts', partitions = 3)""")


def stored(node: Node, table: str) -> list[tuple[Any, ...]]:
    return node.sql(f"SELECT id, due, frame FROM {table} ORDER BY id")


def post(node: Node, table: str, body: str | bytes, content_type: str, query: str = "") -> Any:
    return node.http(f"/v1/tables/{table}/records?{query}", body, {"Content-Type": content_type}).json()


def test_whatever_is_exported_loads_as_the_same_records(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    create(node, "frames")
    assert post(node, "frames", ndjson(RECORDS), "application/x-ndjson")["saved"] == 3
    assert stored(node, "frames") == ROWS
    reply = node.http("/v1/sql", "SELECT * FROM frames ORDER BY id").json()
    assert [column["type"] for column in reply["columns"]][2:] == ["time without time zone", "bytea"]
    assert reply["rows"] == [list(record.values()) for record in RECORDS]

    text = io.StringIO()
    csv.writer(text).writerows([list(RECORDS[0]), *reply["rows"]])
    assert post(node, "frames", text.getvalue(), "text/csv")["duplicate"] == 3
    assert "3 duplicate" in shared_cluster.run("feed", "frames", input=text.getvalue()).stdout
    for number, options in enumerate(["text", "csv", "binary", "parquet", "csv, DELIMITER ':'"]):
        create(node, f"copy_{number}")
        with node.connect() as session:
            with session.cursor().copy(f"COPY frames TO STDOUT (FORMAT {options})".encode()) as copy:
                data = b"".join(copy)
            with session.cursor().copy(f"COPY copy_{number} FROM STDIN (FORMAT {options})".encode()) as copy:
                copy.write(data)
        assert stored(node, f"copy_{number}") == ROWS, options


def test_a_load_guesses_no_time(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    create(node, "unclear")
    for due in 120000, "1200", "10:00-11:00", "2026-02-02 10:00Z", "25:00":
        reply = post(node, "unclear", json.dumps({**RECORDS[0], "due": due}), "application/json")
        assert reply["error"]["code"] in ("22007", "22008"), due


@pytest.mark.skipif(not parquet.IS_AVAILABLE, reason="see docs/internals/testing.md")
def test_the_column_decides_what_parquets_binary_is(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    create(node, "typed", ", note text, label text")
    types = {"id": "binary(4)", "ts": "string()", "due": "time32('ms')", "frame": "string()",
             "note": "binary()", "label": "time64('ns')"}
    rows = [(b"\\x41", at(0), 1500, "\\x41", b"\\x41", 1_000_001_400),
            (b"\xff\0ab", at(0), 86_400_001, None, None, None)]
    assert post(node, "typed", peers("by_pyarrow", types, rows), MEDIA_TYPE, "on_error=aside")["saved"] == 1
    assert node.sql("SELECT id, due, frame, note, label FROM typed") == [
        (b"\\x41", time(0, 0, 1, 500000), b"A", "\\x41", "00:00:01.000001")]
    [(raw,)] = node.sql("SELECT aside_raw FROM typed_aside")
    assert json.loads(raw).items() >= {"id": "\\xff006162", "due": "24:00:00.001"}.items()


@pytest.mark.skipif(not parquet.IS_AVAILABLE, reason="see docs/internals/testing.md")
def test_a_lake_has_them_with_their_types(shared_cluster: Cluster, tmp_path: Path) -> None:
    node = shared_cluster[0]
    create(node, "laked")
    post(node, "laked", ndjson(RECORDS), "application/x-ndjson")
    node.sql(f"""CREATE PUBLICATION laked FOR TABLE laked
                 WITH (connector = 'parquet', location = '{tmp_path}', period = '1 minute')""")
    node.sql(f"CALL seal('laked', '{at(60)}')")
    eventually(lambda: lakes.status(node, "laked", "sent_through") == (datetime.fromisoformat(at(60)),))
    assert lakes.read(tmp_path, "SELECT id, due, frame FROM {} ORDER BY id") == ROWS
    node.sql("DROP PUBLICATION laked")


def test_subscribers_get_them_and_filter_by_them(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    create(node, "watched")
    node.sql("""CREATE MATERIALIZED VIEW latest AS
                SELECT window_end, id, max(due) AS due, last(frame) AS frame
                FROM TUMBLE(watched, ts, '10 seconds') GROUP BY 1, 2""")
    post(node, "watched", ndjson(RECORDS), "application/x-ndjson")
    node.sql(f"CALL seal('watched', '{at(10)}')")
    condition = "due > '06:00' AND id <> '\\x00'"
    with subscribe(node, view="latest", since=at(0), where=condition) as messages:
        assert next_with(messages, status="final")["rows"] == [
            {"window_end": at(10), **{name: RECORDS[2][name] for name in ("id", "due", "frame")}}]


def test_rows_are_picked_in_the_order_of_bytes_that_may_be_zero(shared_cluster: Cluster) -> None:
    """Each window has a pair of values, of which one often begins with the other."""
    node = shared_cluster[0]
    create(node, "picked", ", n int")
    values = [bytes(some) for size in range(3) for some in product([0, 1, 2, 255], repeat=size)]
    pairs = list(combinations(sorted(values), 2))
    picks = """min(frame), max(frame), min_by(n, frame), max_by(n, frame), first(n), last(n),
               min_by(frame, due) AS tie_of_min, max_by(frame, due) AS tie_of_max
               FROM TUMBLE(picked, ts, '1 second') GROUP BY window_start"""
    node.sql(f"CREATE MATERIALIZED VIEW picks AS SELECT window_start, {picks}")
    records = [{"id": "\\x" + value.hex(), "ts": at(second), "frame": "\\x" + value.hex(), "n": n}
               for second, pair in enumerate(pairs) for value, n in zip(pair, (2, 1))]
    post(node, "picked", ndjson(records), "application/x-ndjson")
    node.sql(f"CALL seal('picked', '{at(len(pairs))}')")
    expected = [(low, high, 2, 1, 2, 1, high, high) for low, high in pairs]
    for query in "TABLE picks", f"SELECT window_start, {picks}":
        assert [row[1:9] for row in node.sql(f"{query} ORDER BY 1")] == expected, query


def test_views_that_differ_in_their_bytes_share_panes(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    create(node, "shared")
    frames = [bytes([0, number, 0])[:1 + number % 3] + bytes([255 - number]) for number in range(60)]
    node.sql(";".join(f"""CREATE MATERIALIZED VIEW shared_{number} AS SELECT window_start, count(*)
                          FROM TUMBLE(shared, ts, '1 minute') WHERE frame <= '\\x{frame.hex()}' GROUP BY 1"""
                      for number, frame in enumerate(frames)))
    post(node, "shared", ndjson([{"id": "\\x" + frame.hex(), "ts": at(0), "frame": "\\x" + frame.hex()}
                                 for frame in frames]), "application/x-ndjson")
    for number, frame in enumerate(frames):
        assert node.sql(f"SELECT count FROM shared_{number}") == [(sum(each <= frame for each in frames),)]
    sets = "SELECT DISTINCT pane_set FROM millrace.views WHERE view_name LIKE 'shared%'"
    eventually(lambda: {("",), ("none",)}.isdisjoint(node.sql(sets)))
    assert len(node.sql(sets)) == 1


@pytest.mark.slow
def test_they_are_keys_of_dimensions_and_roll_ups(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    create(node, "joined")
    node.sql("""
        CREATE TABLE devices (id bytea, since timestamptz, secret bytea, PRIMARY KEY (id, since))
          WITH (valid_from = 'since', colocate_with = 'joined');
        CREATE TABLE slots (due time, since timestamptz, ends time, PRIMARY KEY (due, since))
          WITH (valid_from = 'since');
        CREATE MATERIALIZED VIEW kept WITH (retention = 'forever') AS
          SELECT window_end, secret, ends, max(frame) AS frame, min(j.due) AS due
          FROM TUMBLE(joined, ts, '10 seconds') j
          JOIN AS_OF(devices, j.ts) d USING (id) JOIN AS_OF(slots, j.ts) s ON s.due = j.due
          GROUP BY 1, 2, 3""")
    post(node, "joined", ndjson(RECORDS), "application/x-ndjson")
    node.sql(f"""INSERT INTO devices SELECT id, '2020-01-01Z', id || '\\x00' FROM joined;
                 INSERT INTO slots SELECT due, '2020-01-01Z', due - interval '1 day' FROM joined;
                 CALL seal('joined', '{at(60)}')""")
    read = "SELECT secret, ends, frame, due FROM kept ORDER BY 1"
    expected = [(key + b"\0", due, frame, due) for key, due, frame in ROWS]
    assert node.sql(read) == expected
    node.sql("ALTER TABLE joined SET (retention = '1 second')")
    eventually(lambda: stored(node, "joined") == [])
    assert node.sql(read) == expected


def test_a_new_column_takes_its_field_from_the_open_column(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql("""CREATE TABLE widened (id bytea, ts timestamptz, extra jsonb, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 2, open_column = 'extra')""")
    post(node, "widened", ndjson(RECORDS), "application/x-ndjson")
    node.sql("ALTER TABLE widened ADD COLUMN due time, ADD COLUMN frame bytea")
    assert post(node, "widened", ndjson(RECORDS), "application/x-ndjson")["duplicate"] == 3


def test_an_erasure_finds_a_key_of_bytes_however_it_was_written(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    create(node, "erased")
    invalid = "".join(f"{key},{at(0)},1,2,3\n" for key in ("\\x6a6b", "\\x6A6B", "jk", "other"))
    valid = f"id,ts,due,frame\njk,{at(0)},,\nkept,{at(0)},,\n"
    post(node, "erased", valid + invalid, "text/csv", "on_error=aside")
    node.sql("""CALL erase('erased', '{"id": "\\\\x6a6b"}', doubtful_rows => 'erase')""")
    assert node.sql("SELECT id FROM erased") == [(b"kept",)]
    assert node.sql("SELECT split_part(aside_raw, ',', 1) FROM erased_aside") == [("other",)]


def test_a_backup_and_a_printed_schema_keep_them(make_cluster: Callable[..., Cluster]) -> None:
    cluster, restored = make_cluster(), make_cluster()
    cluster.form()
    node = cluster[0]
    create(node, "frames")
    post(node, "frames", ndjson(RECORDS), "application/x-ndjson")
    node.sql("""CREATE TABLE bands (starts time PRIMARY KEY, mark bytea DEFAULT '\\x00ff');
                INSERT INTO bands VALUES ('06:00');
                CREATE MATERIALIZED VIEW early AS SELECT * FROM frames WHERE due < time '07:00'""")
    schema = cluster.run("schema").stdout
    assert "due time without time zone DEFAULT '24:00'" in schema and "mark bytea DEFAULT '\\x00ff'" in schema
    cluster.run("backup", cluster.directory / "backup")
    restored.form()
    restored.run("restore", cluster.directory / "backup")
    assert restored.run("schema").stdout == schema
    assert stored(restored[0], "frames") == ROWS
    assert restored[0].sql("TABLE bands") == [(time(6), b"\0\xff")]
    eventually(lambda: stored(restored[0], "early") == [ROWS[0], ROWS[2]])


def test_a_command_of_the_previous_release_is_refused_only_such_tables(shared_cluster: Cluster) -> None:
    """It would crash on a time, and store the text of a bytea as its bytes."""
    node = shared_cluster[0]
    create(node, "too_new")
    node.sql("CREATE TABLE plain (id text, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = 'ts')")
    outcomes = [millrace("feed", "--cluster", node.address, table, input=f"id,ts\n\\x00,{at(0)}\n",
                         check=False, program=PREVIOUS) for table in ("plain", "too_new")]
    assert "1 saved" in outcomes[0].stdout
    assert "a program of release 0.5.1 cannot send" in outcomes[1].stderr
    assert stored(node, "too_new") == []


def test_a_command_of_the_previous_release_is_told_what_it_cannot_read(shared_cluster: Cluster,
                                                                       tmp_path: Path) -> None:
    """It would take a time for damaged data."""
    node = shared_cluster[0]
    create(node, "unread")
    node.sql("""CREATE TABLE hours (starts time PRIMARY KEY);
                CREATE MATERIALIZED VIEW dues AS SELECT id, ts, due FROM unread;
                CREATE MATERIALIZED VIEW bytes AS SELECT id, ts FROM unread""")
    post(node, "unread", ndjson(RECORDS), "application/x-ndjson")
    node.sql(f"CALL seal('unread', '{at(1)}')")

    def said(*arguments: object) -> str:
        done = millrace(*arguments, "--cluster", node.address, check=False, program=PREVIOUS)
        return done.stdout + done.stderr

    assert RECORDS[2]["id"] in said("watch", "bytes", "--from", at(0), "--finals", 1, "--emit", "final")
    assert "has a column of the type time" in said("watch", "dues", "--from", at(0), "--finals", 1)
    for refusal in said("backup", tmp_path), said("unlock"):
        assert "needs the program of release" in refusal

"""A field of the open column that has become a column is read as its load would have read it."""

from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.files import files_under
from harness.meters import Meters, StrictMeters

NINE = "2026-02-02T09:00:00Z"
GERMAN = {"decimal": "comma", "zone": "Europe/Berlin", "date_order": "dmy", "null": "n.v.",
          "on_error": "aside"}
HEADER = "meter;ts;kwh;seen;phases;hops;other\n"


def row(meter: int, kwh: str = "1.250", seen: str = "03.02.2026 10:00") -> str:
    return f"{meter};{NINE};{kwh};{seen};[1,2];n.v.;x\n"


def add_columns(meters: Meters) -> None:
    for column in ("kwh numeric(12,3)", "seen timestamptz", "phases jsonb", "hops int"):
        meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN {column}")


def outcomes(meters: Meters, *rows: str) -> list[str]:
    reply = meters.post(HEADER + "".join(rows), "text/csv", **GERMAN).json()
    assert reply["unacknowledged"] == [], reply
    reasons = {aside["row"]: aside["reason"] for aside in reply["aside"]}
    return [reasons.get(number + 1, "stored") for number in range(len(rows))]


@pytest.mark.parametrize("place", ["memory", "disk"])
def test_a_resend_is_compared_by_its_conventions(shared_cluster: Cluster, place: str) -> None:
    meters = Meters(shared_cluster[0], ", open_column = 'extra'", view=False, partitions=1)
    assert outcomes(meters, row(1)) == ["stored"]
    add_columns(meters)
    if place == "disk":
        files = files_under(shared_cluster.directory, "**/*.component")
        meters.post("meter,ts\n" + "".join(f"{meter},{NINE}\n" for meter in range(100, 9100)), "text/csv")
        meters.node.sql(f"CALL seal('{meters.table}', '2026-02-03')")
        eventually(lambda: len(files_under(shared_cluster.directory, "**/*.component") - files) >= 3)
    assert outcomes(meters, row(1), row(1, kwh="1,25"), row(1, seen="03.02.2026 11:00"),
                    row(1, seen="02.03.2026 10:00")) == ["stored"] + ["conflict"] * 3


def test_a_number_is_the_same_however_it_was_spelt(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], ", open_column = 'extra'", view=False)

    def duplicates(*numbers: str) -> int:
        body = "".join(f'{{"meter": {meter}, "ts": "{NINE}", "f": {f}}}\n' for meter, f in enumerate(numbers))
        return int(meters.post(body, "application/x-ndjson").json()["duplicate"])

    assert duplicates("1e3", "-0.0") == 0
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN f text")
    assert (duplicates("1e3", "-0.0"), duplicates("1e2", "1")) == (2, 0)


def test_a_late_record_is_shown_once_and_restated_with_its_fields_moved(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", open_column = 'extra'", view=False)
    meters.node.sql(f"CALL seal('{meters.table}', '2026-02-03')")
    assert outcomes(meters, row(1), row(2), row(3, kwh="many")) == ["late"] * 3
    add_columns(meters)
    assert outcomes(meters, row(1)) == ["late"]
    assert meters.aside("meter, aside_raw") == [(1, None), (2, None), (3, None)]

    meters.node.sql(f"CALL restate('{meters.table}', '2026-02-02', '2026-02-03')")
    rest = ("2026-02-03 09:00:00+00", [1, 2], None)
    saved = f"SELECT kwh, seen::text, phases, hops, extra FROM {meters.table} ORDER BY meter"
    assert meters.node.sql(saved) == [(Decimal(1250), *rest, {"other": "x"})] * 2 + [
        (None, *rest, {"other": "x", "kwh": "many"})]
    assert meters.aside() == []


def restated_number(meters: Meters, number: str, column_type: str, **options: str) -> tuple[object, int]:
    """What a late record's number is restated as, and whether the record is then a duplicate."""
    body = f'{{"meter": 1, "ts": "{NINE}", "f": {number}}}'
    meters.node.sql(f"CALL seal('{meters.table}', '2026-02-03')")
    meters.post(body, "application/x-ndjson", **options)
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN f {column_type}")
    meters.node.sql(f"CALL restate('{meters.table}', '2026-02-02', '2026-02-03')")
    [(saved,)] = meters.node.sql(f"SELECT f FROM {meters.table}")
    return saved, meters.post(body, "application/x-ndjson", **options).json()["duplicate"]


def test_a_null_word_with_an_exponent_is_not_restated_as_a_value(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], ", open_column = 'extra'", view=False)
    assert restated_number(meters, "9.9E37", "float8", null="9.9E37") == (None, 1)


def test_a_number_with_an_exponent_is_restated_into_text_as_it_was_spelt(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", open_column = 'extra'", view=False)
    assert restated_number(meters, "1e3", "text") == ("1e3", 1)


def test_each_late_record_keeps_its_own_spellings(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", open_column = 'extra'", view=False)
    spellings = ["1e3", "1000", "1E+3", "-0.0", "10e2"]
    sent = [(meter, spellings[meter % 5], spellings[meter % 3]) for meter in range(200) if meter % 7]
    body = "".join(f'{{"meter": {meter}, "ts": "{NINE if meter % 7 else "never"}", '
                   f'"f": {spellings[meter % 5]}, "g": {spellings[meter % 3]}}}\n' for meter in range(200))

    def send() -> int:
        return int(meters.post(body, "application/x-ndjson", on_error="aside").json()["duplicate"])

    meters.node.sql(f"CALL seal('{meters.table}', '2026-02-03')")
    send()
    for column in "fg":
        meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN {column} text")
    send()
    assert len(meters.aside()) == 200
    meters.node.sql(f"CALL restate('{meters.table}', '2026-02-02', '2026-02-03')")
    assert meters.node.sql(f"SELECT meter, f, g FROM {meters.table} ORDER BY 1") == sent
    assert send() == len(sent)


def test_an_empty_open_column_is_not_null(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", open_column = 'extra'", view=False)
    bodies = [f'{{"meter": 1, "ts": "{NINE}"{rest}}}' for rest in ("", ', "extra": {}')]
    replies = [meters.post(body, "application/x-ndjson", on_error="aside").json() for body in bodies]
    assert (replies[0]["saved"], replies[1]["duplicate"]) == (1, 0)


def test_a_field_is_not_read_by_the_only_convention_that_fits(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", open_column = 'extra'", view=False)
    meters.post(f"meter,ts,f\n1,{NINE},1.250\n", "text/csv")
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN f int")
    reply = meters.post(f"meter,ts,f\n1,{NINE},1250\n", "text/csv", on_error="aside").json()
    assert [aside["reason"] for aside in reply["aside"]] == ["conflict"]


@pytest.mark.parametrize("added_before", [True, False])
def test_a_late_record_keeps_its_meaning_through_a_restore(
        make_cluster: Callable[..., Cluster], cluster: Cluster, tmp_path: Path, added_before: bool) -> None:
    meters = StrictMeters(cluster[0], ", open_column = 'extra'", view=False)
    meters.node.sql(f"CALL seal('{meters.table}', '2026-02-03')")
    assert outcomes(meters, row(1)) == ["late"]
    if added_before:
        add_columns(meters)
    cluster.run("backup", tmp_path / "backup")
    restored = make_cluster()
    restored.form()
    restored.run("restore", tmp_path / "backup")
    meters.node = restored[0]
    if not added_before:
        add_columns(meters)
    meters.node.sql(f"CALL restate('{meters.table}', '2026-02-02', '2026-02-03')")
    assert meters.node.sql(f"SELECT kwh, extra ->> 'kwh' FROM {meters.table}") == [(Decimal(1250), None)]


def test_a_restore_keeps_which_column_was_open_for_a_late_record(
        make_cluster: Callable[..., Cluster], cluster: Cluster, tmp_path: Path) -> None:
    meters = Meters(cluster[0], ", allowed_lateness = '0'", view=False)
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN doc jsonb")
    meters.node.sql(f"CALL seal('{meters.table}', '2026-02-03')")
    meters.send({"meter": 1, "ts": NINE, "doc": {"w": 5}}, {"meter": 2, "ts": NINE, "doc": {"w": 5}})
    meters.node.sql(f"ALTER TABLE {meters.table} SET (open_column = 'doc')")
    cluster.run("backup", tmp_path / "backup")
    restored = make_cluster()
    restored.form()
    restored.run("restore", tmp_path / "backup")
    restored[0].sql(f"ALTER TABLE {meters.table} ADD COLUMN w int")
    restored[0].sql(f"CALL restate('{meters.table}', '2026-02-02', '2026-02-03')")
    assert restored[0].sql(f"SELECT w, doc FROM {meters.table}") == [(None, {"w": 5})] * 2


def test_a_resend_is_a_duplicate_after_the_open_column_is_reset(shared_cluster: Cluster) -> None:
    meters = StrictMeters(shared_cluster[0], ", open_column = 'extra'", view=False)
    meters.save({"meter": 1, "ts": NINE, "x": 1})
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN x int")
    meters.node.sql(f"ALTER TABLE {meters.table} RESET (open_column)")
    assert meters.send({"meter": 1, "ts": NINE, "x": 1}).json()["duplicate"] == 1
    assert meters.send({"meter": 1, "ts": NINE, "x": 2}).json()["aside"][0]["reason"] == "conflict"


def test_a_closed_column_is_still_restated_from_and_is_never_exchanged(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], ", open_column = 'extra', allowed_lateness = '0'", view=False)
    alter = f"ALTER TABLE {meters.table}"
    meters.node.sql(f"CALL seal('{meters.table}', '2026-02-03')")
    meters.send({"meter": 1, "ts": NINE, "x": 1, "y": 2})
    for change in "ADD COLUMN x int, ADD COLUMN doc jsonb", "RESET (open_column)":
        meters.node.sql(f"{alter} {change}")
        with pytest.raises(psycopg.errors.InvalidTableDefinition, match='can only be "extra"'):
            meters.node.sql(f"{alter} SET (open_column = 'doc')")
    meters.node.sql(f"CREATE VIEW {meters.view} AS SELECT extra->>'y' FROM {meters.table}")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        meters.node.sql(f"{alter} ADD COLUMN y int")
    meters.node.sql(f"CALL restate('{meters.table}', '2026-02-02', '2026-02-03')")
    assert meters.node.sql(f"SELECT x, extra FROM {meters.table}") == [(1, {"y": 2})]
    meters.node.sql(f"{alter} SET (open_column = 'extra')")
    meters.save({"meter": 2, "ts": "2026-02-04Z", "z": 3})


def test_a_late_record_is_not_taken_apart_by_a_later_open_column(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], ", allowed_lateness = '0'", view=False)
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN doc jsonb")
    meters.node.sql(f"CALL seal('{meters.table}', '2026-02-03')")
    meters.send({"meter": 1, "ts": NINE, "extra": {"a": 1}, "doc": {"kw": 4, "w": 5}})
    meters.node.sql(f"ALTER TABLE {meters.table} SET (open_column = 'doc')")
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN w int")
    meters.node.sql(f"CALL restate('{meters.table}', '2026-02-02', '2026-02-03')")
    assert meters.node.sql(f"SELECT kw, w, doc FROM {meters.table}") == [(None, None, {"kw": 4, "w": 5})]

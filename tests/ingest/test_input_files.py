"""Files are read right or refused, whichever way they come in."""

import subprocess
from collections.abc import Callable
from decimal import Decimal
from urllib.parse import urlencode

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.files import files_under
from harness.meters import Meters, StrictMeters

# Sends a file with the options given, and returns the error if there is one.
Load = Callable[..., str | None]

NINE = "2026-02-02T09:00:00Z"


@pytest.fixture
def meters(shared_cluster: Cluster) -> Meters:
    return Meters(shared_cluster[0], ", open_column = 'extra'", view=False)


@pytest.fixture(params=["feed", "http"])
def load(request: pytest.FixtureRequest, shared_cluster: Cluster, meters: Meters) -> Load:
    def feed(data: bytes, *options: tuple[str, str]) -> str | None:
        file = shared_cluster.directory / f"{meters.table}.csv"
        file.write_bytes(data)
        flags = (f"--{name.replace('_', '-')}={value}" for name, value in options)
        done = shared_cluster.run("feed", meters.table, file, *flags, check=False)
        return done.stderr if done.returncode else None

    def post(data: bytes, *options: tuple[str, str]) -> str | None:
        reply = meters.node.http(meters.path() + urlencode(options), data)
        return reply.json()["error"]["message"] if reply.status >= 400 else None

    send = feed if request.param == "feed" else post
    return lambda text, *options: send(text.encode() if isinstance(text, str) else text, *options)


STRAY_QUOTE = f'meter,ts,note\n1,{NINE},ok\n2,{NINE},"cover loose\n3,{NINE},ok\n'


def test_what_would_be_misread_is_refused(load: Load, meters: Meters) -> None:
    cases: list[tuple[str, list[tuple[str, str]], str]] = [
        (STRAY_QUOTE, [("on_error", "aside")], "line 3"),
        (f"meter,ts,kw,note\n1,{NINE},870,\n2,{NINE},1,250,\n", [], "line 3: the row has 5 fields"),
        (f"meter,ts,volts,volts\n2,{NINE},229,231\n", [], '"volts" twice'),
        (f'{{"meter": 2, "ts": "{NINE}", "volts": 229, "volts": 231}}', [], '"volts" is given twice'),
        (f"meter,ts,kw2,{NINE},0.4", [], "--data-binary"),
        ("meter,ts\n2,1770022800\n", [("epoch", "ms")], "epoch unit"),
    ]
    for text, options, words in cases:
        assert words in str(load(text, *options)), text
    assert meters.node.sql(f"SELECT * FROM {meters.table} WHERE meter > 1") == []


def test_copy_does_not_set_good_rows_aside_behind_a_stray_quote(meters: Meters) -> None:
    with meters.node.connect() as connection, pytest.raises(psycopg.errors.BadCopyFileFormat, match="line 3"):
        connection.execute("SET millrace.on_error = aside")
        with connection.cursor().copy(f"COPY {meters.table} (meter, ts, note) FROM STDIN CSV HEADER") as copy:
            copy.write(STRAY_QUOTE)


def test_a_heading_finds_its_column_in_any_case(load: Load, meters: Meters) -> None:
    meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN zählerstand numeric(12,3)")
    text = f"METER;TS;ZÄHLERSTAND\n1;{NINE};5120.5\n"
    assert load(subprocess.check_output(["pzstd", "-c"], input=text.encode())) is None
    assert meters.node.sql(f"SELECT zählerstand, extra FROM {meters.table}") == [(Decimal("5120.5"), None)]


EXPORT = """Zählpunkt-Export
Zähler;Datum;Uhrzeit;Leistung (kW);Status
7;25.10.2026;01:30;1.250,5;W
7;25.10.2026;02:30;0,4;W
7;25.10.2026;02:30;0,5;W
7;25.10.2026;03:30;n.v.;F
"""


def test_an_export_loads_once_each_error_has_been_heeded(load: Load, meters: Meters) -> None:
    options = [("zone", "Europe/Berlin")]
    for needed in [[("skip_lines", "1")], [("column", "meter=Zähler")],
                   [("column", "ts=Datum"), ("column", "ts=Uhrzeit"), ("column", "kw=Leistung (kW)")],
                   [("date_order", "dmy")], [("decimal", "comma")], [("repeated_hour", "in_order")],
                   [("null", "n.v.")]]:
        assert needed[0][0] in str(load(EXPORT, *options)).replace("-", "_")
        options += needed
    for _ in range(2):
        assert load(EXPORT, *options, ("ignore", "status")) is None
        saved = f"SELECT ts::text, kw::float8 FROM {meters.table} WHERE extra IS NULL ORDER BY ts"
        assert meters.node.sql(saved) == [("2026-10-24 23:30:00+00", 1250.5), ("2026-10-25 00:30:00+00", 0.4),
                                          ("2026-10-25 01:30:00+00", 0.5), ("2026-10-25 02:30:00+00", None)]


def test_copy_keeps_both_readings_of_an_hour_that_comes_twice(meters: Meters) -> None:
    with meters.node.connect() as connection:
        connection.execute("SET TIME ZONE 'Europe/Berlin'")
        command = f"COPY {meters.table} (ts, meter, kw) FROM STDIN (FORMAT csv, repeated_hour in_order)"
        with connection.cursor().copy(command) as copy:
            copy.write("".join(f"2026-10-25 {hour}:30,{meter},{kw}\n"
                               for kw, hour in enumerate((1, 2, 2)) for meter in (7, 8)))
    assert meters.count() == 6


@pytest.mark.parametrize("place", ["memory", "disk"])
def test_a_resend_is_a_duplicate_however_its_values_are_held(cluster: Cluster, place: str) -> None:
    meters = StrictMeters(cluster[0], ", open_column = 'extra'", view=False, partitions=1)

    def outcomes(*records: dict[str, object]) -> list[str]:
        reply = meters.send(*(record | {"ts": NINE} for record in records), epoch="ms").json()
        reasons = {aside["row"]: aside["reason"] for aside in reply["aside"]}
        return [reasons.get(row + 1, "stored") for row in range(len(records))]

    for column in ("kwh numeric", "volts float8", "span interval"):
        meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN {column}")
    spelt: dict[str, object] = {"meter": 1, "kwh": "1.5", "volts": 0, "span": "1 day", "a": [1, "1"]}
    moved: dict[str, object]
    moved = {"meter": 2, "Hops": 3, "seen": 1770022800000, "tags": ["x"], "gone": None, "b": 1}
    csv = f"meter,ts,hops\n3,{NINE},3\n"
    assert outcomes(spelt, moved) == ["stored"] * 2 and meters.post(csv, "text/csv").status == 200
    for column in ("hops int", "seen timestamptz", "tags jsonb", "gone text"):
        meters.node.sql(f"ALTER TABLE {meters.table} ADD COLUMN {column}")
    if place == "disk":
        meters.post("meter,ts\n" + "".join(f"{meter},{NINE}\n" for meter in range(100, 9100)), "text/csv")
        meters.node.sql(f"CALL seal('{meters.table}', '2026-02-03')")
        eventually(lambda: all(files_under(node.data, "**/*.component") for node in cluster.nodes))

    assert meters.post(csv, "text/csv").json()["duplicate"] == 1
    respelt = spelt | {"kwh": "1.50", "volts": -0.0, "span": "24 hours", "a": [1.0, "1"]}
    assert outcomes(respelt, moved) == ["stored"] * 2
    assert outcomes(spelt | {"a": [1, "1.0"]}, spelt | {"a": [10, "1"]}, spelt | {"hops": 3},
                    moved | {"Hops": 4}, moved | {"Hops": None}, moved | {"gone": "x"},
                    moved | {"b": 2}) == ["conflict"] * 7

"""Avro, Protobuf and framed JSON, transforms, and what becomes of messages that do not fit."""

import json
from collections.abc import Iterator
from contextlib import closing
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.broker import Broker
from harness.changing_broker import varint
from harness.cluster import Cluster, eventually
from harness.meters import START, at, reading
from harness.registry import Registry, framed
from harness.topics import Topic, readers_started

MILLIS = {"type": "long", "logicalType": "timestamp-millis"}
DECIMAL = {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 3}
INTERVALS = """SELECT key::bigint AS meter, (i->>'end')::timestamptz AS ts, (i->>'kwh')::numeric AS kw
               FROM message, jsonb_array_elements(value->'intervals') i"""


@pytest.fixture
def topic(shared_cluster: Cluster) -> Iterator[Topic]:
    with closing(Broker()) as broker:
        made = Topic(shared_cluster[0], broker, 1, ", allowed_lateness = 'forever'")
        yield made
        made.node.sql(f"DROP TABLE {made.table} CASCADE")


@pytest.fixture
def registry() -> Iterator[Registry]:
    with closing(Registry()) as made:
        yield made


def record(name: str = "Reading", **fields: object) -> dict[str, object]:
    return {"type": "record", "name": name, "fields": [{"name": n, "type": t} for n, t in fields.items()]}


def subscribe(topic: Topic, registry: Registry | None = None, **options: str) -> None:
    if registry:
        options = {"format": "avro", "schema_registry": f"http://{registry.address}/", **options}
    topic.subscribe(", readers = 1" + "".join(f", {name} = $${value}$$" for name, value in options.items()))


def send(topic: Topic, *values: object, **more: Any) -> None:
    topic.broker.send(topic.table, [v if isinstance(v, bytes) else json.dumps(v).encode() for v in values],
                      **more)


def rows(topic: Topic, messages: int, columns: str = "meter, kw") -> list[tuple[Any, ...]]:
    eventually(lambda: topic.committed() == messages)
    return topic.node.sql(f"SELECT {columns} FROM {topic.table} ORDER BY meter, ts")


def causes(topic: Topic) -> list[str]:
    return sorted(cause for (cause,) in topic.aside("aside_cause"))


def test_avro_has_its_logical_types(topic: Topic, registry: Registry) -> None:
    more = record("More", day={"type": "int", "logicalType": "date"}, on="boolean", raw="bytes", f="float",
                  clock={"type": "int", "logicalType": "time-millis"}, d={"type": "array", "items": "double"},
                  phase={"type": "enum", "name": "Phase", "symbols": ["A", "B"]}, again="Phase",
                  tags={"type": "map", "values": "int"}, next=["null", "More"])
    encode = registry.avro(record(meter="long", ts=MILLIS, kw=DECIMAL, note=["null", "string"], extra=more))
    plain: dict[str, Any] = {
        "on": True, "f": 0.1, "phase": "B", "again": "A", "tags": {"é\n": -3}, "next": None}
    send(topic, encode({"meter": 2**62 + 1, "ts": START, "kw": Decimal("-1.250"), "note": 'a "b"', "extra": {
        **plain, "day": date(1969, 7, 20), "raw": b"\0\xff", "clock": time(1, 2, 3, 4000),
        "d": [1.5, float("nan")]}}))
    subscribe(topic, registry)
    assert rows(topic, 1, "*") == [(2**62 + 1, START, Decimal("-1.25"), 'a "b"', {
        **plain, "day": "1969-07-20", "raw": r"\x00ff", "clock": "01:02:03.004", "d": [1.5, "NaN"]})]


def test_an_avro_schema_evolves_and_refers_to_others(shared_cluster: Cluster, topic: Topic,
                                                     registry: Registry) -> None:
    old = registry.avro(record(meter="int", ts=MILLIS, kw="float"))
    before = readers_started(shared_cluster)
    subscribe(topic, registry)
    send(topic, old({"meter": 1, "ts": START, "kw": 0.5}))
    rows(topic, 1)
    place = record("grid.Place", feeder="int")
    registry.register(json.dumps(place), "grid.Place")
    fields: dict[str, Any] = {"volts": ["null", "int"], "ts": MILLIS, "meter": "long"}
    number = registry.register(json.dumps(record(**fields, extra="grid.Place")), references=("grid.Place",))
    new = registry.avro(record(**fields, extra=place), number)
    send(topic, *(new({"meter": meter, "ts": START, "volts": volts, "extra": {"feeder": 7}})
                  for meter, volts in [(2, None), (3, 230)]), old({"meter": 4, "ts": START, "kw": 1}))
    assert rows(topic, 4, "meter, extra") == [(1, None), (2, {"feeder": 7}), (4, None)]
    [cause] = causes(topic)
    assert cause.startswith("offset 2: ") and '"volts"' in cause
    topic.node.sql(f"ALTER TABLE {topic.table} ADD COLUMN volts int")
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} REFRESH PUBLICATION")
    eventually(lambda: topic.count() == 4)
    assert rows(topic, 4, "volts") == [(None,), (None,), (230,), (None,)]
    eventually(lambda: topic.readers("duplicate") == [(1,)] or readers_started(shared_cluster) > before + 1)
    assert topic.readers("last_loss") == [(None,)]


def test_protobuf_has_imports_nested_types_and_zeros(topic: Topic, registry: Registry,
                                                     tmp_path: Path) -> None:
    files = {
        "confluent/type/decimal.proto": """syntax = "proto3"; package confluent.type;
            message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }""",
        "grid/more.proto": """syntax = "proto3"; package grid; import "google/protobuf/wrappers.proto";
            message More { enum Phase { A = 0; B = 1; } Phase phase = 1; map<int32, string> tags = 2;
                           repeated sint32 steps = 3; optional bool on = 4; uint64 big = 5;
                           google.protobuf.DoubleValue volts = 6; }""",
        "reading.proto": """syntax = "proto3"; import "google/protobuf/timestamp.proto";
            import "grid/more.proto"; import "confluent/type/decimal.proto";
            message Short { int64 meter = 1; string ts = 2; double kw = 3; }
            message Outer { message Other {} message Reading { int64 meter = 1;
              google.protobuf.Timestamp ts = 2; confluent.type.Decimal kw = 3; grid.More extra = 4; } }"""}
    short = registry.protobuf(tmp_path, files, "Short")
    nested = registry.protobuf(tmp_path, files, "Outer.Reading", (1, 1))
    send(topic, short(f'ts: "{at(0)}"'), short(f'meter: 5 ts: "{at(0)}"')[:-1], nested(rf"""
        meter: {2**62 + 1} ts {{ seconds: {int(START.timestamp())} nanos: 1999 }}
        kw {{ value: "\xfb\x1e" scale: 3 }}
        extra {{ phase: B tags {{ key: 2 value: "b" }} tags {{ key: 1 }} steps: [-1, 2] big: {2**64 - 1}
                 volts {{ value: 229.5 }} }}"""))
    subscribe(topic, registry, format="protobuf")
    assert rows(topic, 3, "meter, ts, kw, extra") == [(0, START, 0, None), (
        2**62 + 1, START + timedelta(microseconds=1), Decimal("-1.25"),
        {"phase": "B", "tags": {"1": "", "2": "b"}, "steps": [-1, 2], "big": 2**64 - 1, "volts": 229.5})]
    assert causes(topic) == ["offset 1: the message does not fit its schema: it is not a Short"]


def test_framed_json_needs_no_registry(topic: Topic) -> None:
    send(topic, framed(7, json.dumps(reading(1, 0)).encode()), reading(2, 0))
    subscribe(topic, format="json")
    assert rows(topic, 2) == [(1, 1), (2, 1)]


def test_a_registry_that_fails_is_waited_for(shared_cluster: Cluster, topic: Topic,
                                             registry: Registry) -> None:
    send(topic, registry.avro(record(meter="int", ts=MILLIS))({"meter": 1, "ts": START}))
    registry.login = "ana:other"
    subscribe(topic, registry, schema_registry=f"http://ana:hidden%2F@{registry.address}")
    eventually(lambda: "waiting for the schema registry: it answers 401" in str(topic.readers("error")))
    for failure, shown in [((503, ""), "503"), ((404, "{}"), "404"), ((200, "<html>"), "not a registry")]:
        registry.failure = failure
        eventually(lambda: shown in str(topic.readers("error")))
    assert topic.committed() < 1 and "hidden" not in str(topic.readers("*"))
    registry.login, registry.failure = "ana:hidden/", None
    assert rows(topic, 1) == [(1, None)] and topic.aside() == []
    assert not any(b"hidden" in node.log.read_bytes() for node in shared_cluster.nodes)


def test_a_message_that_cannot_be_decoded_is_set_aside_whole(topic: Topic, registry: Registry) -> None:
    good = registry.avro(record(meter="int", ts=MILLIS))({"meter": 1, "ts": START})
    bad = [b"{}", framed(99, b""), framed(registry.register('"nothing"'), b""), good[:-1], good + b"\0"]
    send(topic, *bad, good)
    subscribe(topic, registry)
    assert rows(topic, 6) == [(1, None)]
    assert {*topic.aside("aside_raw")} == {(r"\x" + each.hex(),) for each in bad}
    for cause, words in zip(causes(topic), ["zero byte", "no schema 99", "cannot be used", "ends too soon",
                                            "left over"], strict=True):
        assert words in cause


def test_a_schema_that_the_registry_cannot_have_stops_no_reader(topic: Topic, registry: Registry) -> None:
    good = registry.avro(record(meter="int", ts=MILLIS))({"meter": 1, "ts": START})
    send(topic, framed(2**31, b""), framed(registry.register('"int"', references=("gone",)), b"\0"), good)
    subscribe(topic, registry)
    assert rows(topic, 3) == [(1, None)]
    assert "no schema 2147483648" in causes(topic)[0] and "/subjects/gone/" in causes(topic)[1]


def test_a_transform_guesses_no_time_that_a_load_would_refuse(topic: Topic) -> None:
    day = START.date() - timedelta(days=2)
    unclear = [f"{day} 10:00 UTC+1", f"{day} 10:00:00 GMT+05:30", f"{day} 10:00 - 10:15", f"{day} 10:00 IST",
               "03/04/2026 10:00", "03.04.2026 10:00"]
    send(topic, *({"intervals": [{"end": end}]} for end in [*unclear, at(0)]), key=b"1")
    subscribe(topic, zone="Asia/Kolkata", transform=INTERVALS)
    assert rows(topic, 7, "ts") == [(START,)]
    assert topic.aside("aside_reason") == [("invalid",)] * 6


def test_a_transform_makes_no_record_that_is_too_long(topic: Topic) -> None:
    send(topic, 2_000_000, 1)
    subscribe(topic, transform="""
        SELECT value::int AS meter, timestamp AS ts, repeat('x', value::int) AS note FROM message""")
    assert rows(topic, 2) == [(1, None)]
    assert causes(topic) == ["offset 0: the transform makes a record of over 1 MiB of it"]


def test_a_transform_unnests_the_intervals_of_an_avro_message(topic: Topic, registry: Registry) -> None:
    encode = registry.avro(record(intervals={"type": "array", "items": record("I", end=MILLIS, kwh=DECIMAL)}))
    for key, count in (b"7", 2), (b"seven", 2), (b"8", 0), (None, 1), (b"9", 1):
        send(topic, encode({"intervals": [{"end": START + timedelta(minutes=n), "kwh": Decimal(f"{n}.500")}
                                          for n in range(count)]}), key=key)
    subscribe(topic, registry, zone="Europe/Berlin", transform=INTERVALS)
    assert rows(topic, 5) == [(7, 0.5), (7, 1.5), (9, 0.5)]
    assert causes(topic) == ['offset 1: invalid input syntax for type bigint: "seven"',
                             'offset 3: null value in column "meter" violates not-null constraint']
    assert {*topic.aside("aside_raw::jsonb->>'key', aside_raw::jsonb#>>'{value,intervals,0,kwh}'")} == {
        ("seven", "0.500"), (None, "0.500")}


def test_a_transform_has_envelopes_other_names_and_all_of_the_message(topic: Topic) -> None:
    for meter, kind in enumerate([b"test", b"real"]):
        send(topic, {"schema": {}, "payload": {"meterId": meter, "activePower": 2}},
             headers=[("kind", b"first"), ("kind", kind), ("none", None)],
             timestamp=int(START.timestamp()) * 1000)
    subscribe(topic, transform="""
        SELECT (p->>'activePower')::int * 2 AS kw, timestamp AS ts, (p->'meterId')::bigint AS meter,
               concat(key, topic, '/', partition, '/', "offset") AS note, headers AS extra
        FROM (SELECT *, value->'payload' AS p FROM message) m WHERE headers->>'kind' = 'real'""")
    assert rows(topic, 2, "*") == [(1, START, 4, f"{topic.table}/0/1", {"kind": "real", "none": None})]


@pytest.mark.parametrize("key_format", ["integer", "json", "avro"])
def test_a_key_has_a_format_of_its_own(topic: Topic, registry: Registry, key_format: str) -> None:
    keys = {"integer": (-7).to_bytes(8, signed=True), "json": b'"-7"', "avro": registry.avro("long")(-7)}
    send(topic, {"intervals": [{"end": at(0)}]}, key=keys[key_format])
    subscribe(topic, registry, format="json", key_format=key_format, transform=INTERVALS)
    assert rows(topic, 1) == [(-7, None)]


def test_a_transform_waits_for_a_zone_and_guesses_no_repeated_hour(topic: Topic) -> None:
    local = START.astimezone(timezone(timedelta(hours=9))).replace(tzinfo=None)
    send(topic, *({"intervals": [{"end": end}]} for end in [str(local), "1951-09-09 00:30"]), key=b"1")
    subscribe(topic, transform=INTERVALS)
    eventually(lambda: "waiting for a zone" in str(topic.readers("error")))
    topic.node.sql(f"ALTER TABLE {topic.table} SET (zone = 'Asia/Tokyo')")
    assert rows(topic, 2, "ts") == [(START,)]
    assert topic.aside("aside_reason") == [("invalid",)]


def test_a_message_of_which_a_transform_makes_too_much_is_set_aside(topic: Topic) -> None:
    send(topic, [*range(3000)], [5])
    subscribe(topic, transform="""
        SELECT a::int + b::int + c::int AS meter, timestamp AS ts FROM message,
        jsonb_array_elements(value) a (x), jsonb_array_elements(value) b (y),
        jsonb_array_elements(value) c""")
    assert rows(topic, 2) == [(15, None)]
    assert causes(topic) == ["offset 0: the transform makes too many rows of it"]


@pytest.mark.parametrize("rest, message", [
    (", now()::text AS note FROM message", "now"),
    (", 'today'::date::text AS note FROM message", "today"),
    (", current_user AS note FROM message", "current_user in a transform"),
    ("FROM message, {table}", 'only "message"'),
    ("FROM message, pg_class", 'only "message"'),
    (", (SELECT max(key) FROM message) AS note FROM message", "does more than"),
    (", row_number() OVER () AS kw FROM message", "does more than"),
    ("FROM message LIMIT 1", "does more than"),
    ("FROM message GROUP BY 2", "does more than"),
    (", 1 AS volts FROM message", '"volts" does not exist'),
    (", key AS kw FROM message", "numeric"),
    (", $1 AS note FROM message", "parameter"),
    ("FROM message; SELECT 1", "one SELECT"),
])
def test_a_transform_that_could_vary_or_does_not_fit_is_refused(topic: Topic, rest: str,
                                                                message: str) -> None:
    with pytest.raises(psycopg.Error, match=message):
        subscribe(topic, transform="SELECT 1 AS meter, timestamp AS ts " + rest.format(table=topic.table))


def test_a_topic_that_is_set_aside_is_told_of_and_loaded_once_it_fits(shared_cluster: Cluster,
                                                                      topic: Topic) -> None:
    def signs() -> tuple[bool, bool, int]:
        return (f"Subscription {topic.table} is setting most" in shared_cluster.run("status").stdout,
                topic.readers("warning") != [(None,)],
                sum(node.metric("millrace_kafka_readers_setting_aside") for node in shared_cluster.nodes))

    def send_both() -> None:
        for key in b"1", b"2":
            send(topic, {"intervals": [{"end": at(0), "kwh": 3}]}, key=key)

    def is_told_of() -> bool:
        send_both()  # A reader that an election has started knows only of what comes since.
        return signs() == (True, True, 1)

    send_both()
    subscribe(topic)
    assert rows(topic, 2) == []
    eventually(is_told_of)
    with pytest.raises(psycopg.Error, match='column named "meter"'):
        topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} SET (transform = 'SELECT 1 AS kw FROM message')")
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} SET (transform = $${INTERVALS}$$)")
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} REFRESH PUBLICATION")
    eventually(lambda: topic.count() == 2 and signs() == (False, False, 0))


def test_a_disabled_subscription_reads_nothing_and_then_carries_on(shared_cluster: Cluster,
                                                                   topic: Topic) -> None:
    send(topic, reading(1, 0))
    subscribe(topic)
    rows(topic, 1)
    topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} DISABLE")
    eventually(lambda: topic.readers("state, node") == [("disabled", None)])
    send(topic, reading(2, 0))
    assert topic.count() == 1
    with topic.counting(shared_cluster, "saved, duplicate", (1, 0)):
        topic.node.sql(f"ALTER SUBSCRIPTION {topic.table} ENABLE")
    assert rows(topic, 2) == [(1, 1), (2, 1)]
    assert topic.readers("last_loss") == [(None,)]


@pytest.mark.parametrize("transform", [
    "", "SELECT 1 AS meter, (value->>'ts')::timestamptz AS ts, (value->'kw')::int AS kw FROM message"],
    ids=["plain", "transformed"])
def test_the_highest_version_wins(shared_cluster: Cluster, topic: Topic, transform: str) -> None:
    topic.node.sql(f"DROP TABLE {topic.table} CASCADE")
    topic.node.sql(f"""CREATE TABLE {topic.table} (meter int, ts timestamptz, kw int NOT NULL,
                       PRIMARY KEY (meter, ts)) WITH (event_time = 'ts', version_column = 'kw')""")
    send(topic, reading(1, 0, 1))
    with topic.counting(shared_cluster, "saved, duplicate, set_aside", (2, 1, 0)):
        subscribe(topic, transform=transform)
        rows(topic, 1)
        send(topic, reading(1, 0, 3), reading(1, 0, 2))
        assert rows(topic, 3) == [(1, 3)]
    eventually(lambda: topic.node.sql(f"""SELECT 1 FROM millrace.audit_log WHERE action = 'CORRECT'
                                          AND object = '{topic.table}' AND detail LIKE 'subscription %'"""))


@pytest.mark.parametrize("note, saved", [
    ("value#>>'{site,town}'", [0, 1, 2, 3, 4]), ("value->'site'->>'street'", [0, 2, 3, 4]),
    ("i->>'checked'", [0, 1, 3, 4]), ("i::text", [0, 1, 3, 4]), ("value->'tags'->>'b'", [0, 1, 2, 3]),
    ("value->'site'->>(i->>'part')", [0, 2, 3, 4]), ("value::text", [0]),
    ("value#>>'{items,0,part}'", [0, 1, 2, 3, 4]), ("value->'items'->-1->>'part'", [0, 1, 2, 3, 4]),
    ("value#>>'{items,0,checked}'", [0, 1, 3, 4]), ("value->'items'->>0", [0, 1, 3, 4])])
def test_a_bad_avro_value_does_harm_only_if_the_transform_uses_it(topic: Topic, registry: Registry, note: str,
                                                                  saved: list[int]) -> None:
    items = {"type": "array", "items": record("Item", ts=MILLIS, part="string", checked=MILLIS)}
    encode = registry.avro(record(site=record("Site", street="string", town="string"), items=items,
                                  tags={"type": "map", "values": "string"}, meter="long"))

    def message(meter: int, **tags: str) -> bytes:
        item = {"ts": START, "part": "street", "checked": datetime.fromtimestamp(0, timezone.utc)}
        return encode({"site": {"street": "Ring", "town": "Ulm"}, "items": [item], "tags": tags,
                       "meter": meter})

    send(topic, message(0), message(1).replace(b"Ring", "Süd ".encode("latin-1")),
         message(2).replace(b"street\0", b"street" + b"\xfe" * 8 + b"\x7f"),
         message(3, a="\0"), message(4, name="").replace(b"name", b"\xff" * 4))
    subscribe(topic, registry, transform=f"""SELECT (value->>'meter')::bigint AS meter, {note} AS note,
        (i->>'ts')::timestamptz AS ts FROM message, jsonb_array_elements(value->'items') items(i)""")
    assert rows(topic, 5, "meter") == [(meter,) for meter in saved]
    assert len(causes(topic)) == 5 - len(saved)


def test_a_bad_protobuf_value_does_harm_only_if_the_transform_uses_it(topic: Topic, registry: Registry,
                                                                      tmp_path: Path) -> None:
    encode = registry.protobuf(tmp_path, {"reading.proto": """syntax = "proto3";
        import "google/protobuf/timestamp.proto";
        message Reading { int64 meter = 1; google.protobuf.Timestamp checked = 2; string street = 3;
                          map<string, string> tags = 4; }"""}, "Reading")
    send(topic, encode(f"meter: 1 checked {{ seconds: {2**50} }}"), encode(r'meter: 2 street: "\0"'),
         encode(r'meter: 3 tags { key: "a" value: "\0" }'), encode("meter: 4 checked { nanos: -1 }"),
         encode('meter: 5 street: "Ring"').replace(b"Ring", "Süd ".encode("latin-1")),
         encode('meter: 6 tags { key: "a" value: "Ring" }').replace(b"Ring", "Süd ".encode("latin-1")))
    subscribe(topic, registry, format="protobuf", transform=f"""SELECT (value->>'meter')::bigint AS meter,
        '{at(0)}'::timestamptz AS ts, value->'tags' AS extra FROM message""")
    assert rows(topic, 6, "meter") == [(1,), (2,), (4,), (5,)]
    assert len(causes(topic)) == 2


def test_values_keys_and_references_are_read_by_the_schemas_of_their_context(topic: Topic,
                                                                             registry: Registry) -> None:
    def pair(name: str, first: str, second: str) -> str:
        return json.dumps(record(name, **{first: "long", second: "long"}))

    outer = json.dumps(record("Reading", amounts="Amounts"))
    registry.register(pair("Amounts", "exported", "imported"), "Amounts")
    number = registry.register(outer, references=("Amounts",))
    registry.register_in_context(pair("Amounts", "imported", "exported"), "Amounts", 9)
    registry.register_in_context(outer, f"{topic.table}-value", number, ("Amounts",))
    # The default context has the amounts under this id.
    registry.register_in_context(pair("Key", "meter", "site"), f"{topic.table}-key", 1)
    send(topic, framed(number, varint(90) + varint(2)), key=framed(1, varint(7) + varint(8)))
    subscribe(topic, registry, key_format="avro", transform=f"""
        SELECT (key::jsonb->>'meter')::bigint AS meter,
        '{at(0)}'::timestamptz AS ts, (value#>>'{{amounts,imported}}')::numeric AS kw FROM message""")
    assert rows(topic, 1) == [(7, 90)]


def test_an_id_that_no_subject_places_waits_until_the_url_names_its_context(topic: Topic,
                                                                            registry: Registry) -> None:
    encode = registry.avro(record(meter="long", ts=MILLIS, kw="long"))
    registry.register_in_context(json.dumps(record(kw="long", ts=MILLIS, meter="long")), "Reading", 1)
    send(topic, encode({"meter": 7, "ts": START, "kw": 90}))
    subscribe(topic, registry)
    eventually(lambda: "/contexts/NAME" in str(topic.readers("error")))
    assert topic.committed() < 1
    topic.node.sql(f"DROP SUBSCRIPTION {topic.table}")
    subscribe(topic, registry, schema_registry=f"http://{registry.address}/contexts/:.:")
    assert rows(topic, 1) == [(7, 90)]


def test_a_bad_avro_value_within_a_filtered_object_is_not_dropped(topic: Topic, registry: Registry) -> None:
    encode = registry.avro(record(meter="long", ts=MILLIS, site=record("Site", street="string")))
    good, bad = (encode({"meter": meter, "ts": START, "site": {"street": "Ring Nord"}}) for meter in (1, 2))
    send(topic, good, bad.replace(b"Nord", "Süd ".encode("latin-1")))
    subscribe(topic, registry, transform="""SELECT (value->>'meter')::bigint AS meter,
        (value->>'ts')::timestamptz AS ts FROM message WHERE value->>'site' LIKE '%Ring%'""")
    saved = rows(topic, 2, "meter")
    assert (1,) in saved
    assert (2,) in saved or causes(topic)


def test_an_invalid_message_is_erased_by_its_key(topic: Topic, registry: Registry) -> None:
    encode = registry.avro(record(meter="long", ts="string", kw="long"))
    subscribe(topic, registry)
    send(topic, *(encode({"meter": meter, "ts": "soon", "kw": kw}) for meter, kw in [(4711, 1), (9, 4711)]))
    assert rows(topic, 2) == []
    assert sorted(topic.aside("meter")) == [(9,), (4711,)]
    assert not any("meter" in cause for cause in causes(topic))
    topic.node.sql(f"""CALL erase('{topic.table}', '{{"meter": 4711}}')""")
    assert topic.aside("meter") == [(9,)]

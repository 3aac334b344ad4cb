"""Random records give the same rows as JSON, as Avro and as Protobuf."""

import json
import random
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import UUID

import pytest

from harness.broker import Broker
from harness.cluster import Cluster, eventually
from harness.meters import START, at
from harness.registry import Registry

RECORDS = 200
Record = dict[str, Any]


@dataclass
class Kind:
    sql: str
    draw: Callable[[random.Random], Any]
    avro: object
    protobuf: str
    as_json: Callable[[Any], object] = lambda value: value
    as_avro: Callable[[Any], object] = lambda value: value
    as_protobuf: Callable[[Any], str] | None = None  # In its text format, where that is not the JSON.


def protobuf_bytes(value: bytes) -> str:
    return '"' + "".join(f"\\{byte:03o}" for byte in value) + '"'


def protobuf_decimal(value: Decimal) -> str:
    return f"{{ value: {protobuf_bytes(int(value.scaleb(3)).to_bytes(9, signed=True))} scale: 3 }}"


def integer(bits: int) -> Callable[[random.Random], int]:
    return lambda rng: rng.choice([0, -2**bits, 2**bits - 1, rng.randrange(-2**bits, 2**bits)])


KINDS = {
    "flag": Kind("boolean", lambda rng: rng.random() < 0.5, "boolean", "bool"),
    "small": Kind("smallint", integer(15), "int", "sint32"),
    "whole": Kind("integer", integer(31), "int", "int32"),
    "big": Kind("bigint", integer(63), "long", "sfixed64"),
    "single": Kind("real", lambda rng: rng.randrange(-999, 999) / 8, "float", "float"),
    "wide": Kind("double precision", lambda rng: rng.uniform(-1, 1) * 10.0 ** rng.randrange(-30, 30),
                 "double", "double"),
    "exact": Kind("numeric(20, 3)", lambda rng: Decimal(integer(63)(rng)).scaleb(-3),
                  {"type": "bytes", "logicalType": "decimal", "precision": 20, "scale": 3},
                  "confluent.type.Decimal", str, as_protobuf=protobuf_decimal),
    "note": Kind("text", lambda rng: "".join(rng.choices('a "\\\n€😀', k=rng.randrange(5))),
                 "string", "string"),
    "uid": Kind("uuid", lambda rng: UUID(int=rng.getrandbits(128)), "string", "string", str, str),
    "day": Kind("date", lambda rng: date.fromordinal(rng.randrange(1, 3_000_000)),
                {"type": "int", "logicalType": "date"}, "string", str),
    "seen": Kind("timestamptz", lambda rng: START - timedelta(microseconds=rng.randrange(2**52)),
                 {"type": "long", "logicalType": "timestamp-micros"}, "google.protobuf.Timestamp", str,
                 as_protobuf=lambda time: f"""{{ seconds: {int(time.replace(microsecond=0).timestamp())}
                                                 nanos: {time.microsecond * 1000 + 999} }}"""),
    "span": Kind("interval", lambda rng: timedelta(microseconds=rng.randrange(2**36)), "string",
                 "google.protobuf.Duration", str, str,
                 lambda span: f"{{ seconds: {span.seconds} nanos: {span.microseconds * 1000 + 999} }}"),
    "clock": Kind("time", lambda rng: (START + timedelta(rng.random())).time(),
                  {"type": "long", "logicalType": "time-micros"}, "string", str),
    "coarse": Kind("time", lambda rng: (START + timedelta(milliseconds=rng.randrange(86_400_000))).time(),
                   {"type": "int", "logicalType": "time-millis"}, "string", str),
    "raw": Kind("bytea", lambda rng: rng.choice([b"\\x41", rng.randbytes(rng.randrange(5))]),
                "bytes", "bytes", lambda raw: "\\x" + raw.hex(), as_protobuf=protobuf_bytes),
    "more": Kind("jsonb", lambda rng: {"n": rng.randrange(3)},
                 {"type": "record", "name": "More", "fields": [{"name": "n", "type": "int"}]}, "More",
                 as_protobuf=lambda more: f"{{ n: {more['n']} }}"),
}


def as_json(record: Record) -> bytes:
    return json.dumps({name: KINDS[name].as_json(value) if name in KINDS and value is not None else value
                       for name, value in record.items()}).encode()


def as_avro(record: Record, registry: Registry) -> bytes:
    """A field is omitted by a schema that lacks it."""
    given = {name: KINDS[name] for name in record if name in KINDS}
    types: Record = {"id": "int", "ts": "string"}
    types |= {name: ["null", kind.avro] for name, kind in given.items()}
    encode = registry.avro({"type": "record", "name": "Record",
                            "fields": [{"name": name, "type": each} for name, each in types.items()]})
    return encode(record | {name: kind.as_avro(record[name]) for name, kind in given.items()
                            if record[name] is not None})


def protobuf_encoder(registry: Registry, directory: Path, nullable: list[str]) -> Callable[[Record], bytes]:
    """Only a Value can be null."""
    fields = "".join(
        f"optional {'google.protobuf.Value' if name in nullable else kind.protobuf} {name} = {n};"
        for n, (name, kind) in enumerate(KINDS.items(), 3))
    imports = "".join(f'import "google/protobuf/{name}.proto";'
                      for name in ("timestamp", "duration", "struct"))
    encode = registry.protobuf(directory, {
        "confluent/type/decimal.proto": """syntax = "proto3"; package confluent.type;
            message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }""",
        "record.proto": f"""syntax = "proto3"; import "confluent/type/decimal.proto"; {imports}
            message Record {{ int32 id = 1; string ts = 2; {fields} }} message More {{ int32 n = 1; }}"""},
        "Record")

    def text_of(name: str, value: object) -> str:
        kind = KINDS.get(name, KINDS["whole"])
        if value is None:
            return "{ null_value: NULL_VALUE }"
        return kind.as_protobuf(value) if kind.as_protobuf else json.dumps(kind.as_json(value),
                                                                           ensure_ascii=False)

    return lambda record: encode(" ".join(f"{name}: {text_of(name, each)}" for name, each in record.items()))


@pytest.mark.parametrize("encoding", ["json", "avro", "protobuf"])
def test_random_records_are_stored_as_they_were_meant(shared_cluster: Cluster, tmp_path: Path,
                                                      encoding: str) -> None:
    node, table, rng = shared_cluster[0], f"from_{encoding}", random.Random(1)
    defaults = {name: kind.draw(rng) for name, kind in KINDS.items()}
    texts = defaults | {"more": json.dumps(defaults["more"]), "raw": KINDS["raw"].as_json(defaults["raw"])}
    columns = "".join(f"{name} {KINDS[name].sql} DEFAULT $${text}$$, " for name, text in texts.items())
    node.sql(f"""CREATE TABLE {table} (id int, ts timestamptz, {columns} PRIMARY KEY (id, ts))
                 WITH (event_time = 'ts', partitions = 1)""")
    null_sets: list[list[str]] = [[], [*KINDS][::2], [*KINDS][1::2]]
    records: list[Record] = [
        {"id": number, "ts": at(0), **{name: None if name in null_sets[number % 3] else kind.draw(rng)
                                       for name, kind in KINDS.items() if rng.random() < 0.8}}
        for number in range(RECORDS)]

    with closing(Broker()) as broker, closing(Registry()) as registry:
        if encoding == "protobuf":
            encoders = [protobuf_encoder(registry, tmp_path, nulls) for nulls in null_sets]
            messages = [encoders[record["id"] % 3](record) for record in records]
        else:
            messages = [as_json(each) if encoding == "json" else as_avro(each, registry) for each in records]
        broker.create_topic(table, 1)
        broker.send(table, messages)
        node.sql(f"""CREATE SUBSCRIPTION {table} CONNECTION 'bootstrap.servers={broker.address}'
                     PUBLICATION {table} WITH (table = '{table}', format = '{encoding}',
                                               schema_registry = 'http://{registry.address}')""")
        handled = f"SELECT (SELECT count(*) FROM {table}) + (SELECT count(*) FROM {table}_aside)"
        eventually(lambda: node.sql(handled) == [(RECORDS,)])
        node.sql(f"DROP SUBSCRIPTION {table}")
    assert node.sql(f"SELECT aside_cause FROM {table}_aside") == []
    assert node.sql(f"SELECT {', '.join(KINDS)} FROM {table} ORDER BY id") == [
        tuple(record.get(name, defaults[name]) for name in KINDS) for record in records]

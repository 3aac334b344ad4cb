"""ClickHouse's jobs. It runs in this process, so it pays for no network."""
import time
from pathlib import Path

import numpy as np

from .chdb import Sql, database
from .workload import COLUMNS, EXTREME, NULLABLE, WATCHED, Workload, total_load

# The narrowest types that hold the values. ts counts milliseconds.
TYPES = {"meter_id": "Int64", "ts": "Int64", "transformer_id": "Int32", "feeder_id": "Int16",
         "substation_id": "Int16", "district_id": "Int8", "tariff": "Int8", "load_kw": "Int32",
         "voltage": "Int16", "status": "Int8"}
BATCH_ROWS = 1_000_000


def type_of(column: str) -> str:
    return f"Nullable({TYPES[column]})" if column in NULLABLE else TYPES[column]


SCHEMA = ", ".join(f"{column} {type_of(column)}" for column in COLUMNS)


def varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + varint(value // 128)


def native_block(records: np.ndarray) -> bytes:
    parts = [varint(len(COLUMNS)), varint(len(records))]
    for column in COLUMNS:
        parts += [varint(len(text)) + text.encode() for text in (column, type_of(column))]
        values = records[column] // 1000 if column == "ts" else records[column]
        if column in NULLABLE:
            parts.append((values < 0).tobytes())
        parts.append(np.maximum(values, 0).astype(TYPES[column].lower()).tobytes())
    return b"".join(parts)


def load(sql: Sql, records: np.ndarray, work: Path) -> dict[str, float]:
    """Inserts flat out, from files in ClickHouse's own format. The CPU counts until merges have ended."""
    files = {first: work / f"{first}.native" for first in range(0, len(records), BATCH_ROWS)}
    for first, file in files.items():
        file.write_bytes(native_block(records[first:first + BATCH_ROWS]))
    before = time.process_time()
    for file in files.values():
        sql(f"INSERT INTO readings SELECT * FROM file('{file}', Native, '{SCHEMA}') SETTINGS max_threads = 1")
    idle_looks = 0
    while idle_looks < 3:
        time.sleep(0.5)
        idle_looks = idle_looks + 1 if sql("SELECT count() FROM system.merges") == "0" else 0
    used = time.process_time() - before
    for file in files.values():
        file.unlink()
    return {"records": len(records), "records_per_cpu_second": len(records) / used}


def merged_bytes(sql: Sql) -> int:
    sql("OPTIMIZE TABLE readings FINAL")
    return int(sql("SELECT sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'readings'"))


def stored(workload: Workload, work: Path) -> dict[str, float]:
    """Stores one copy of every record, without syncs and without queries."""
    with database(work) as sql:
        sql(f"CREATE TABLE readings ({SCHEMA}) ENGINE = MergeTree ORDER BY (meter_id, ts) "
            "SETTINGS old_parts_lifetime = 5")
        result = load(sql, workload.records, work)
        assert int(sql("SELECT sum(load_kw) FROM readings")) == total_load(workload.records)
        return result | {"bytes_per_record": merged_bytes(sql) / len(workload.records)}


def state(aggregate: str) -> str:
    return aggregate.replace("(*)", "()").replace("(", "State(", 1)


def create_panes(sql: Sql, name: str, seconds: int, keys: str, states: list[str], where: str) -> None:
    columns = ", ".join(f"{expression} AS a{number}" for number, expression in enumerate(states))
    # A sorting key cannot be NULL.
    selected = keys.replace("tariff", "ifNull(tariff, 9) AS tariff_code")
    keys = keys.replace("tariff", "tariff_code")
    sql(f"CREATE MATERIALIZED VIEW {name} ENGINE = AggregatingMergeTree ORDER BY (pane, {keys}) AS "
        f"SELECT toUInt32(intDiv(ts, {seconds}000)) AS pane, {selected}, {columns} "
        f"FROM readings WHERE {where} GROUP BY pane, {keys}")


def shared_views(workload: Workload, work: Path) -> dict[str, float]:
    """Keeps the panes that all 600 queries need. It stores no records, and assembles no window."""
    power = ["sum(load_kw)", "count(load_kw)", "min(load_kw)", "max(load_kw)"]
    voltage = [aggregate.replace("load_kw", "voltage") for aggregate in power]
    every = [state(aggregate) for aggregate in [*power, *voltage, "count(*)"]]
    with database(work) as sql:
        sql(f"CREATE TABLE readings ({SCHEMA}) ENGINE = Null")
        # A feeder's substation and district can be looked up when the panes are read.
        create_panes(sql, "feeders", 10, "feeder_id, status", every, "1")
        create_panes(sql, "tariffs", 10, "district_id, tariff", every, "1")
        create_panes(sql, "transformers", 60, "transformer_id", every[:1], WATCHED)
        sql("CREATE MATERIALIZED VIEW extremes ENGINE = MergeTree ORDER BY ts AS "
            f"SELECT * FROM readings WHERE {EXTREME}")
        result = load(sql, workload.records, work)
        watts = int(sql("SELECT sumMerge(a0) FROM feeders"))
        assert watts == total_load(workload.records)
        return result


def views_as_written(workload: Workload, work: Path) -> dict[str, float]:
    """One view of panes for each query, on the first few million records."""
    with database(work) as sql:
        sql(f"CREATE TABLE readings ({SCHEMA}) ENGINE = Null")
        for number, query in enumerate(workload.queries):
            states = [state(aggregate) for aggregate in query.aggregates]
            create_panes(sql, f"q{number}", query.slide_seconds, query.keys, states, query.where)
        count = 3 * BATCH_ROWS
        result = load(sql, workload.records[:count], work)
        assert int(sql("SELECT sumMerge(a0) FROM q0")) == total_load(workload.records[:count])
        return result

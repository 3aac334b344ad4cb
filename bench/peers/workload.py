"""The grid's records and queries, in the form that suits the peers best: integers throughout."""
import dataclasses
import re
import subprocess
from pathlib import Path

import numpy as np

# As `millrace gen --format binary` writes them. Loads are watts, voltages tenths of a volt, and NULL is -1.
COLUMNS = ["meter_id", "ts", "transformer_id", "feeder_id", "substation_id", "district_id", "tariff",
           "load_kw", "voltage", "status"]
NULLABLE = {"tariff", "load_kw", "voltage"}
RECORD = np.dtype([(name, "<i8" if name in ("meter_id", "ts") else "<i4") for name in COLUMNS])

# Folding by hand: the rare readings that any alarm on single readings or meters can be answered from.
EXTREME = "(voltage < 1900 OR load_kw > 55000)"
# The districts whose transformers are watched.
WATCHED = "district_id % 4 = 0"


@dataclasses.dataclass
class Query:
    keys: str
    aggregates: list[str]
    slide_seconds: int
    size_seconds: int
    where: str
    having: str


@dataclasses.dataclass
class Workload:
    file: Path
    records: np.ndarray
    queries: list[Query]


def total_load(records: np.ndarray) -> int:
    """For checking that a peer did its work."""
    return int(np.maximum(records["load_kw"], 0).sum(dtype=np.int64))


def parse_query(sql: str) -> Query:
    sql = re.sub(r"(\d)\.(\d)", r"\1\2", sql).replace("'ok'", "0").replace("'outage'", "3")
    parts = re.search(r"SELECT (.*) FROM \w+\((.*?)\)(?: WHERE (.*))? GROUP BY window_start, window_end, "
                      r"(\w+)(?: HAVING (.*))?;", sql)
    assert parts, sql
    seconds = [int(number) for number in re.findall(r"'(\d+) seconds'", parts[2])]
    return Query(keys=parts[4], aggregates=re.findall(r"(\w+\([\w*]+\)) AS", parts[1]),
                 slide_seconds=seconds[0], size_seconds=seconds[-1], where=parts[3] or "1 = 1",
                 having=parts[5] or "")


def generate(millrace: Path, file: Path, arguments: list[str]) -> Workload:
    """The peers have no record identity and no guard against wrong clocks, so they are spared both."""
    with file.open("wb") as out:
        subprocess.run([millrace, "gen", "--format", "binary", "--clean", *arguments], stdout=out, check=True)
    sql = subprocess.check_output([millrace, "gen", "--format", "sql"], text=True)
    return Workload(file, np.memmap(file, RECORD, "r"), [parse_query(line) for line in sql.splitlines()[1:]])

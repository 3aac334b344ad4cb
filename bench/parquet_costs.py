#!/usr/bin/python3
"""Compares the processor time of Parquet with that of CSV, for each way in and out.

It starts three nodes, and counts them and the command. It needs the tests' conda-forge environment:

    PYTHONPATH=tests bench/parquet_costs.py [--scale 0.2] [SHAPE...]
"""

import argparse
import resource
import subprocess
import tempfile
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from harness.cluster import Cluster
from harness.parquet import MEDIA_TYPE, peers

ROUNDS = 3
KEY = "i % 100000 AS meter, timestamptz '2026-02-02 00:00:00Z' + INTERVAL (i // 100000) SECOND AS ts"
KW = "(hash(i) % 100000 / 1000)"
STATUS = "['ok', 'ok', 'ok', 'estimated'][(1 + hash(i + 1) % 4)::int]"
WIDE = [("bigint", "(hash(i + {}) % 100000)::bigint"), ("float8", "hash(i + {}) % 100000 / 100"),
        ("int", "CASE WHEN hash(i + {}) % 3 > 0 THEN (i % 50)::int END"),
        ("text", "'kind ' || hash(i + {}) % 200")]


@dataclass
class Shape:
    rows: int
    columns: str  # Of the table, after its key.
    values: str  # In DuckDB's SQL, of the number i.
    files: int = 1  # Each has the same rows.
    row_group: int = 1 << 20
    table_options: str = ""


NARROW = "kw numeric(9,3), status text", f"{KEY}, {KW}::decimal(9,3) AS kw, {STATUS} AS status"
SHAPES = {
    "narrow": Shape(4_000_000, *NARROW),
    "small": Shape(100, *NARROW, files=300),
    "small_groups": Shape(1_000_000, *NARROW, row_group=100),
    "data_frame": Shape(2_000_000, NARROW[0], f"""i % 100000 AS meter, {KW} AS kw, {STATUS} AS status,
                        timestamp '2026-02-02' + INTERVAL (i // 100000) HOUR AS ts""",
                        table_options=", zone = 'Europe/Berlin'"),
    "wide": Shape(200_000, ", ".join(f"c{n} {WIDE[n % 4][0]}" for n in range(100)),
                  ", ".join([KEY, *(f"{WIDE[n % 4][1].format(n)} AS c{n}" for n in range(100))])),
    "texts": Shape(1_000_000, "url text, token text",
                   f"""{KEY}, 'https://example.com/' || md5((i % 50000)::text) AS url,
                       sha256(i::text) AS token"""),
    "other_types": Shape(1_000_000, "serial text, token uuid, kw numeric, doc jsonb",
                         f"""{KEY}, i AS serial, md5(i::text)::uuid::text AS token, {KW} AS kw,
                             '{{"a": ' || i % 9 || '}}' AS doc"""),
    "open_column": Shape(1_000_000, "extra jsonb", NARROW[1], table_options=", open_column = 'extra'"),
}


def cpu_seconds(cluster: Cluster) -> float:
    """Of the nodes, and of the commands that have ended."""
    nanoseconds = sum(int(path.read_text().split()[0]) for node in cluster.nodes if node.process
                      for path in Path(f"/proc/{node.process.pid}/task").glob("*/schedstat"))
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return nanoseconds / 1e9 + children.ru_utime + children.ru_stime


def measure(cluster: Cluster, name: str, shape: Shape, scale: float) -> None:
    node, rows = cluster[0], shape.rows if shape.files > 1 else int(shape.rows * scale)
    files = {kind: cluster.directory / f"input.{kind}" for kind in ("csv", "parquet")}
    peers("write_both", f"SELECT {shape.values} FROM range({rows}) t (i)", str(files["csv"]),
          str(files["parquet"]), shape.row_group)
    names = files["csv"].open().readline().strip()

    def psql(statements: list[str]) -> None:
        subprocess.run(["psql", node.dsn, "-Xq", "-v", "ON_ERROR_STOP=1"], input="\n".join(statements),
                       text=True, check=True, stdout=subprocess.DEVNULL)

    def post(path: str, body: bytes, accept: str = "*/*") -> None:
        for _ in range(shape.files):
            assert node.http(path, body, {"Accept": accept}).status == 200

    copies = {"csv": f"t ({names}) FROM {files['csv']} (FORMAT csv, HEADER)",
              "parquet": f"t FROM {files['parquet']} (FORMAT parquet)"}
    ways: dict[str, Callable[[str], object]] = {
        "feed": lambda kind: cluster.run("feed", "t", *[files[kind]] * shape.files),
        "COPY in": lambda kind: psql([f"\\copy {copies[kind]}"] * shape.files),
        "HTTP in": lambda kind: post("/v1/tables/t/records", files[kind].read_bytes()),
        "COPY out": lambda kind: psql([f"COPY t TO STDOUT (FORMAT {kind});"] * shape.files),
        "HTTP out": lambda kind: post("/v1/sql", b"TABLE t", MEDIA_TYPE if kind == "parquet" else "*/*")}
    if "open_column" in shape.table_options:
        del ways["COPY in"]  # COPY's CSV fills no open column.
    for way, run in ways.items():
        costs: dict[str, list[float]] = {kind: [] for kind in files}
        for kind in list(files) * ROUNDS:
            if "out" not in way:
                node.sql("DROP TABLE IF EXISTS t")
                node.sql(f"""CREATE TABLE t (meter bigint, ts timestamptz, {shape.columns},
                                             PRIMARY KEY (meter, ts))
                             WITH (event_time = 'ts', partitions = 8 {shape.table_options})""")
                node.sql("SELECT count(*) FROM t")
            before = cpu_seconds(cluster)
            run(kind)
            costs[kind].append((cpu_seconds(cluster) - before) / rows / shape.files * 1e9)
        text, parquet = median(costs["csv"]), median(costs["parquet"])
        print(f"{name:14}{way:10}{text:10.0f}{parquet:10.0f}{parquet / text:8.2f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", default=list(SHAPES))
    parser.add_argument("--scale", type=float, default=1)
    options = parser.parse_args()
    print(f"{'ns a record':24}{'text':>10}{'Parquet':>10}{'ratio':>8}   (HTTP's text out is JSON)")
    with tempfile.TemporaryDirectory() as directory, \
            closing(Cluster(Path(directory), 3, ["--memory", "2GiB"])) as cluster:
        cluster.form()
        for name in options.shapes:
            measure(cluster, name, SHAPES[name], options.scale)


if __name__ == "__main__":
    main()

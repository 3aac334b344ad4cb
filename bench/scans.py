#!/usr/bin/python3
"""Runs the queries of scans.sql on Millrace and on DuckDB, over the same week of records."""
import argparse
import os
import re
import statistics
import subprocess
import time
from pathlib import Path

import scans_load
from local_nodes import Millrace, Run, running

HERE = Path(__file__).resolve().parent
DUCKDB_HOUR = "make_timestamp(epoch_us(ts) // 3600000000 * 3600000000)"  # Faster there than date_trunc.
HEADER = """Millions of the table's rows per CPU-second, then elapsed ms.

| query | Millrace | DuckDB | ratio | Millrace warm | cold | DuckDB warm | cold |
|---|---|---|---|---|---|---|---|"""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millrace", type=Path, default=HERE.parent / "build/release/bin/millrace")
    parser.add_argument("--duckdb", type=Path, default=Path("duckdb"), help="its command-line program")
    parser.add_argument("--duckdb-threads", type=int, default=24, help="a query takes 8 on each of 3 nodes")
    parser.add_argument("--work", type=Path, required=True, help="keeps the records for later runs")
    parser.add_argument("--meters", type=int, default=3000, help="each reports every 20 s")
    parser.add_argument("--seconds", type=int, default=7 * 86400, help="of event time, up to a week")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--only", default="", help="a pattern for the names of queries")
    parser.add_argument("--clickhouse", action="store_true", help="also find the records' size in ClickHouse")
    parser.add_argument("--base-port", type=int, default=27400)
    return parser.parse_args()


def forget_cached(folder: Path) -> None:
    for path in folder.rglob("*"):
        if path.is_file():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def peak_megabytes(parent: int) -> int:
    """Of the largest node."""
    nodes = subprocess.check_output(["pgrep", "-P", str(parent)], text=True).split()
    statuses = "".join(Path(f"/proc/{node}/status").read_text() for node in nodes)
    return max(map(int, re.findall(r"VmHWM:\s*(\d+)", statuses))) // 1000


def run_duckdb(options: argparse.Namespace, query: str, times: int) -> list[Run]:
    query = query.replace("date_trunc('hour', ts)", DUCKDB_HOUR)
    command = [options.duckdb, "-readonly", "-list", "-separator", ",", "-noheader", "-nullvalue", "",
               options.work / "sorted.duckdb"]
    script = f"{scans_load.DUCKDB_SETUP} SET threads = {options.duckdb_threads};\n.timer on\n"
    script += f"{query}\n" * times
    timed = re.findall(r"(?s)(.*?)Run Time \(s\): real (\S+) user (\S+) sys (\S+)",
                       subprocess.check_output(command, input=script, text=True))
    return [Run(float(user) + float(system), float(real), text.strip()) for text, real, user, system in timed]


def load(options: argparse.Namespace, millrace: Millrace) -> None:
    with running(millrace, options.work / "millrace"):
        millrace.sql(scans_load.table_sql(options.millrace) + scans_load.DISTRICTS)
        scans_load.load(options.millrace, f"127.0.0.1:{millrace.port}", options.duckdb,
                        options.work / "sorted.duckdb", options.meters, options.seconds)
        millrace.sql("CALL seal('readings', '2026-01-09')")
        millrace.await_merges()


def print_sizes(options: argparse.Namespace, records: int) -> None:
    components = list((options.work / "millrace").rglob("*.component"))
    database = options.work / "sorted.duckdb"
    sizes = {"Millrace": sum(path.stat().st_size for path in components) // 3,
             "DuckDB": database.stat().st_size}
    if options.clickhouse:
        sizes["ClickHouse"] = scans_load.clickhouse_bytes(options.duckdb, database)
    print(f"{records:,} records, {len(components) // 3:,} components a node. Bytes a record:",
          ", ".join(f"{name} {size / records:.2f}" for name, size in sizes.items()))


def same(ours: str, theirs: str) -> bool:
    """Apart from how time zones and trailing zeros are printed."""
    plain = [re.sub(r"\+00|\.0+\b|(?<=\.\d)0+\b|(?<=\.\d\d)0+\b", "", answer) for answer in (ours, theirs)]
    return plain[0] == plain[1]


def compare(options: argparse.Namespace, millrace: Millrace, records: int, name: str, query: str) -> float:
    """Prints one line of the table, and returns the ratio. The first run of each is cold."""
    forget_cached(options.work)
    cold, warming = millrace.run(query), millrace.run(query)
    repeats = min(50, 1 + int(0.2 / warming.seconds))  # Measuring takes a few milliseconds of CPU itself.
    both = ([cold] + [millrace.run(query, repeats) for _ in range(options.runs)],
            run_duckdb(options, query, options.runs + 1))
    assert same(both[0][0].answer, both[1][0].answer), (name, both[0][0], both[1][0])
    ours, theirs = (records / 1e6 / statistics.median(run.cpu_seconds for run in runs[1:]) for runs in both)
    times = [f"{statistics.median(run.seconds for run in runs[1:]) * 1000:.0f} | {runs[0].seconds * 1000:.0f}"
             for runs in both]
    print(f"| {name} | {ours:,.0f} | {theirs:,.0f} | {ours / theirs:.2f} | {' | '.join(times)} |", flush=True)
    return ours / theirs


def main() -> None:
    options = parse_arguments()
    millrace = Millrace(options)
    options.work.mkdir(parents=True, exist_ok=True)
    if not (options.work / "sorted.duckdb").exists():
        load(options, millrace)
    forget_cached(options.work)
    started = time.monotonic()
    with running(millrace, options.work / "millrace") as parent:
        millrace.sql("SELECT max(ts) FROM readings WHERE ts < '2026-01-01 00:01'")
        print(f"Every partition answered {time.monotonic() - started:.1f} s after a cold start.")
        millrace.await_merges()
        records = int(millrace.sql("SELECT count(*) FROM readings"))
        print_sizes(options, records)
        meter = millrace.sql("SELECT max(meter_id) FROM readings WHERE district_id = 3")
        script = (HERE / "scans.sql").read_text().replace("METER", meter)
        print(HEADER)
        ratios = [compare(options, millrace, records, name, query)
                  for name, query in re.findall(r"(?s)-- (.*?)\n(.*?;)", script)
                  if re.search(options.only, name)]
        print(f"\nGeometric mean of the ratios: {statistics.geometric_mean(ratios):.2f}.",
              f"A node's peak memory: {peak_megabytes(parent)} MB.")


if __name__ == "__main__":
    main()

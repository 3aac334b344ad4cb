#!/usr/bin/python3
"""Asks the questions of week.sql of one partition of the utility's week.

That is 1.4 billion records, and 16 GB on three nodes.
With --files, it asks them of all the week's files instead, with few records in each, on 80 nodes.
"""
import argparse
import re
import statistics
import subprocess
import zlib
from dataclasses import dataclass
from pathlib import Path

import scans_load
from scans import HERE, Millrace, forget_cached, running

METERS, PARTITIONS, MACHINES, WEEK_HOURS = 30_000_000, 640, 80, 168
CORES, DISK_BYTES_PER_SECOND = 2, 500e6  # Of a small machine.
FILE_HOURS, FILE_RECORDS_MIN = 2, 9000
PAUSE_MERGES = "CALL pause_merges('6 hours')"  # Files with few records would not be left alone.
# True for every record, but no summary can tell.
FROM_RECORDS = "FROM (SELECT * FROM readings WHERE ts = ts) readings"
HEADER = f"""The last column is an extrapolation, not a measurement.
It is the greater of the processor's and the disk's time, if each of {MACHINES} machines
had {CORES} cores and read {DISK_BYTES_PER_SECOND / 1e6:.0f} MB/s.

| question | answer's checksum | CPU ms | warm ms | cold ms | MB from disk | the week, cold, s |
|---|---|--:|--:|--:|--:|--:|"""


@dataclass
class Cost:
    answer: str
    cpu_seconds: float
    warm_seconds: float
    cold_seconds: float
    disk_bytes: int


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millrace", type=Path, default=HERE.parent / "build/release/bin/millrace",
                        help="for the nodes; this build always makes the records")
    parser.add_argument("--work", type=Path, required=True, help="keeps the records for later runs")
    parser.add_argument("--hours", type=int, default=WEEK_HOURS, help="of event time")
    parser.add_argument("--files", type=int, nargs="?", const=MACHINES, metavar="NODES")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", default="", help="a pattern for the names of questions")
    parser.add_argument("--base-port", type=int, default=27400)
    return parser.parse_args()


def load_one_partition(millrace: Millrace, hours: int) -> None:
    generator = HERE.parent / "build/release/bin/millrace"
    feed: scans_load.Command = [millrace.program, "feed", "readings", f"--cluster=127.0.0.1:{millrace.port}"]
    scans_load.deal(scans_load.csv_chunks(generator, METERS, hours * 3600, one_in=PARTITIONS),
                    [[[*feed, "--name", f"feed{number}"] for number in range(3)]])


def load_thin_files(millrace: Millrace, hours: int, partitions: int) -> None:
    for hour in range(0, hours, FILE_HOURS):
        start = f"timestamptz '{scans_load.START.isoformat()}Z' + interval '{hour} hours'"
        millrace.sql(f"""INSERT INTO readings SELECT i, {start}, i / 20, i % 20000, i % 3000, i % 60,
                           'standard', i % 1000 * 0.001, 230, 'ok'
                         FROM generate_series(1, {partitions * FILE_RECORDS_MIN}) i;
                         CALL seal('readings', {start} + interval '1 hour')""")


def disk_bytes(parent: int) -> int:
    nodes = subprocess.check_output(["pgrep", "-P", str(parent)], text=True).split()
    counters = "".join(Path(f"/proc/{node}/io").read_text() for node in nodes)
    return sum(map(int, re.findall(r"(?m)^read_bytes: (\d+)", counters)))


def measure(options: argparse.Namespace, millrace: Millrace, parent: int, query: str) -> Cost:
    forget_cached(options.work)
    before = disk_bytes(parent)
    cold = millrace.run(query)
    read = disk_bytes(parent) - before
    repeats = min(50, 1 + int(0.5 / millrace.run(query).seconds))
    warm = [millrace.run(query, repeats) for _ in range(options.runs)]
    assert cold.answer == millrace.sql(query.replace("FROM readings", FROM_RECORDS)), query
    return Cost(cold.answer, statistics.median(run.cpu_seconds for run in warm),
                statistics.median(run.seconds for run in warm), cold.seconds, read)


def questions(millrace: Millrace) -> list[tuple[str, str]]:
    early = f"FROM readings WHERE ts < '{scans_load.START.date()} 00:01Z'"
    meters = millrace.sql(f"SELECT meter_id {early} GROUP BY 1 ORDER BY meter_id % 997, 1 LIMIT 1000").split()
    feeder = millrace.sql(f"SELECT max(feeder_id) {early} AND meter_id = {meters[0]}")
    script = (HERE / "week.sql").read_text().replace("METERS", ", ".join(meters))
    return re.findall(r"(?s)-- (.*?)\n(.*?;)", script.replace("METER", meters[0]).replace("FEEDER", feeder))


def load(options: argparse.Namespace, millrace: Millrace) -> None:
    partitions = options.files * PARTITIONS // MACHINES if options.files else 1
    with running(millrace, options.work / "millrace"):
        table = scans_load.table_sql(options.millrace)
        millrace.sql(table.replace("WITH (", f"WITH (partitions = {partitions}, ") + scans_load.DISTRICTS)
        if options.files:
            millrace.sql(PAUSE_MERGES)
            load_thin_files(millrace, options.hours, partitions)
        else:
            load_one_partition(millrace, options.hours)
        millrace.sql("CALL seal('readings', '2026-01-09')")
        millrace.await_merges()


def main() -> None:
    options = parse_arguments()
    millrace = Millrace(options, nodes=options.files or 3)
    if not (options.work / "millrace").exists():
        load(options, millrace)
    with running(millrace, options.work / "millrace") as parent:
        if options.files:
            millrace.sql(PAUSE_MERGES)
        millrace.await_merges()
        sizes = "SELECT records, bytes, components FROM millrace.tables WHERE table_name = 'readings'"
        print("{} records, {} bytes in {} components.".format(*millrace.sql(sizes).split(",")))
        print(HEADER)
        share = PARTITIONS / MACHINES * WEEK_HOURS / options.hours  # A machine's, in units of what is here.
        for name, query in questions(millrace):
            if not re.search(options.only, name):
                continue
            cost = measure(options, millrace, parent, query)
            week = share * max(cost.cpu_seconds / CORES, cost.disk_bytes / DISK_BYTES_PER_SECOND)
            print(f"| {name} | {zlib.crc32(cost.answer.encode()):08x} | {cost.cpu_seconds * 1000:.1f} "
                  f"| {cost.warm_seconds * 1000:.0f} | {cost.cold_seconds * 1000:.0f} "
                  f"| {cost.disk_bytes / 1e6:.1f} | {'' if options.files else f'{week:.2f}'} |", flush=True)


if __name__ == "__main__":
    main()

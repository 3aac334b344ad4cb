#!/usr/bin/env python3
"""Asks Millrace and DuckDB the same questions, and compares their answers and their processor time.

It needs a Python that has DuckDB's module, such as the one that `.ci/run` installs from conda-forge.
"""
import argparse
import math
import re
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import duckdb

from local_nodes import Millrace, running
from questions import functions, tables

HERE = Path(__file__).resolve().parent
SUITES = {"orders": [tables.ORDERS, tables.PRODUCTS], "functions": [tables.SAMPLES]}
HEADER = "Milliseconds of processor time.\n\n| question | Millrace | DuckDB | ratio |\n|---|--:|--:|--:|"
SECONDS_MIN = 0.2  # A quicker question is repeated, since measuring takes some time itself.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=SUITES)
    parser.add_argument("--work", type=Path, required=True, help="keeps the records for later runs")
    parser.add_argument("--millrace", type=Path, default=HERE.parent / "build/release/bin/millrace")
    parser.add_argument("--scale", type=float, default=1, help="of the number of records that are loaded")
    parser.add_argument("--duckdb-threads", type=int, default=4)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", default="", help="a pattern for the names of questions")
    parser.add_argument("--base-port", type=int, default=27400)
    return parser.parse_args()


def questions_of(suite: str) -> Iterator[tuple[str, str, str]]:
    """A name, Millrace's query and DuckDB's."""
    if suite == "functions":
        return functions.questions()
    script = (HERE / "questions" / f"{suite}.sql").read_text()
    return ((name, query, query) for name, query in re.findall(r"(?s)-- (.*?)\n(.*?);", script))


def load(options: argparse.Namespace, millrace: Millrace, duck: Any, table: tables.Table) -> None:
    """DuckDB keeps the rows in the order of the key. Millrace gets them in the order of time."""
    rows, file = table.select(options.scale), options.work / "rows.csv"
    duck.execute(f"{table.definition().replace('timestamptz', 'timestamp')})")
    duck.execute(f"INSERT INTO {table.name} {rows} ORDER BY 1, 2; CHECKPOINT")
    is_stream = "event_time" in table.options
    duck.execute(f"COPY (FROM {table.name} ORDER BY {'ts' if is_stream else 1}) TO '{file}' (HEADER false)")
    millrace.sql(f"{table.definition()}, {table.options}; SET TimeZone = 'UTC';\n"
                 f"\\copy {table.name} FROM '{file}' (FORMAT csv)\n")
    file.unlink()
    if is_stream:
        millrace.sql(f"CALL seal('{table.name}', '2026-02-01 00:00Z')")


def agree(ours: str, theirs: list[tuple[Any, ...]]) -> bool:
    def same(text: str, value: Any) -> bool:
        if value is None or isinstance(value, (str, int)):
            return text == ("" if value is None else str(value))
        return math.isclose(float(text), float(value), rel_tol=1e-9)

    rows = [line.split(",") for line in ours.splitlines()]
    return len(rows) == len(theirs) and all(all(map(same, a, b)) for a, b in zip(rows, theirs))


def duckdb_seconds(duck: Any, query: str, times: int) -> float:
    before = time.process_time()
    for _ in range(times):
        duck.execute(query).fetchall()
    return (time.process_time() - before) / times


def compare(options: argparse.Namespace, millrace: Millrace, duck: Any,
            ours: str, theirs: str) -> list[float]:
    """Each one's least processor time."""
    first, answer = millrace.run(ours + ";"), duck.execute(theirs).fetchall()
    # The functions' meanings differ in details, so the tests compare those with PostgreSQL instead.
    assert options.suite == "functions" or agree(first.answer, answer), (ours, first.answer, answer)
    times = min(20, 1 + int(SECONDS_MIN / first.seconds))
    runs = [(millrace.run(ours + ";", times).cpu_seconds, duckdb_seconds(duck, theirs, times))
            for _ in range(options.runs)]
    return [min(seconds) for seconds in zip(*runs)]


def main() -> None:
    options = parse_arguments()
    options.work.mkdir(parents=True, exist_ok=True)
    millrace = Millrace(options)
    duck = duckdb.connect(options.work / "peer.duckdb", config={"threads": options.duckdb_threads})
    duck.execute(tables.MACROS)
    ratios = []
    with running(millrace, options.work / "millrace"):
        for table in SUITES[options.suite]:
            if (table.name,) not in duck.execute("SHOW TABLES").fetchall():
                load(options, millrace, duck, table)
        millrace.await_merges()
        print(HEADER)
        for name, ours, theirs in questions_of(options.suite):
            if not re.search(options.only, name):
                continue
            try:
                here, there = compare(options, millrace, duck, ours, theirs)
            except (subprocess.CalledProcessError, duckdb.Error) as refusal:
                refuser = "DuckDB" if isinstance(refusal, duckdb.Error) else "Millrace"
                print(f"| {name} | refused by {refuser} |")
                continue
            ratios.append(here / there)
            print(f"| {name} | {here * 1000:.1f} | {there * 1000:.1f} | {ratios[-1]:.2f} |", flush=True)
    print(f"\nThe ratios' geometric mean is {statistics.geometric_mean(ratios):.2f}, and",
          f"{sum(ratio > 4 for ratio in ratios)} of {len(ratios)} are over 4.")


if __name__ == "__main__":
    main()

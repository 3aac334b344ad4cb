#!/usr/bin/python3
"""Times awkward jobs through each way in and out, and prints Markdown tables of server CPU for each record.

It starts three nodes at a time. With no arguments it runs everything, in about 20 minutes.
"""

import argparse
import os
import re
import sys
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from harness.cluster import Cluster  # noqa: E402
from wide import loads, reads, streams  # noqa: E402


def print_table(title: str, columns: Iterable[str], rows: Iterable[str], only: str,
                measure: Callable[[str, str], float | None]) -> None:
    """Measures the cells whose "row, column" matches `only`."""
    print(f"\n| {title} | {' | '.join(columns)} |\n|---|{'--:|' * len(list(columns))}")
    for row in rows:
        cells = [measure(row, column) if re.search(only, f"{row}, {column}") else None for column in columns]
        if any(cells):
            print(f"| {row} | {' | '.join(f'{cell:,.0f}' if cell else '' for cell in cells)} |", flush=True)
    print(f"\nThe host's load was {os.getloadavg()[1]:.0f}, on {os.cpu_count()} cores.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", nargs="+", choices=["streams", "loads", "reads"],
                        default=["streams", "loads", "reads"])
    parser.add_argument("--only", default="", help='a pattern for "row, column", such as "Text key, csv"')
    parser.add_argument("--records", type=int, default=2_000_000, help="in a load")
    parser.add_argument("--base-port", type=int, default=27400, help="for the streams")
    options = parser.parse_args()
    if "streams" in options.tables:
        print_table("stream, ns a record", streams.WAYS, streams.JOBS, options.only,
                    lambda job, way: streams.measure(job, way, options.base_port))
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), arguments=["--memory", "4GiB"])
        try:
            cluster.form()
            if "loads" in options.tables:
                print_table("load, ns a record", loads.WAYS, loads.JOBS, options.only,
                            loads.Loads(cluster, options.records).measure)
            if "reads" in options.tables:
                print_table("read, ns a row", reads.WAYS, reads.JOBS, options.only,
                            reads.Reads(cluster, options.records).measure)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
